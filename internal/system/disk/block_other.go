//go:build unix && !linux

package disk

import "golang.org/x/sys/unix"

// BlockBytes returns the unit in which stat counts space.
func BlockBytes(stat *unix.Statfs_t) int64 { return int64(stat.Bsize) }
