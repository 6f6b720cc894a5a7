package account

import (
	"bytes"
	"context"
	"path/filepath"

	"baton/internal/remote/quorum"
	"baton/internal/system/disk"
)

// Catalog tries once to list the user's deliveries. The home keeps a long list, so that the
// nodes need send only the parts that differ from it. That is a cache: losing it costs only time.
func (a *Account) Catalog(ctx context.Context) (quorum.Catalog, error) {
	path := filepath.Join(a.Home.WorkPath("finished", a.Home.CacheKey()), "catalog.1")
	last, _ := disk.ReadFile(path)
	catalog, err := a.Records.CatalogSince(ctx, quorum.ParseCatalog(last))
	if data := catalog.Bytes(); err == nil && len(catalog.IDs) >= quorum.LongCatalog && !bytes.Equal(data, last) {
		_ = disk.WriteFile(path, data, 0o600) // the first list of statuses makes the folder
	}
	return catalog, err
}
