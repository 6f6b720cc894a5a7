package disk

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// BlockBytes returns the unit in which stat counts space. Bsize is only the best size for a transfer.
func BlockBytes(stat *unix.Statfs_t) int64 { return int64(cmp.Or(stat.Frsize, stat.Bsize)) } //nolint:unconvert // the type differs by processor
