package dest

import (
	"fmt"
	"path/filepath"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// DiscardAt is [Dest.Discard] for the [Dest.PartialPath] of an earlier run, and needs
// no listing. It fails if a process is receiving there.
func DiscardAt(path string) error {
	var start []byte
	if _, err := fmt.Sscanf(filepath.Base(path), areaName, &start); err != nil {
		return fault.Local.Errorf("%s holds no partial data of baton's", printable.Text(path))
	}
	var id digest.Hash
	copy(id[:], start)
	a, err := openArea(filepath.Dir(path), id, disk{}, &warner{})
	if err != nil {
		return err
	}
	return a.remove()
}
