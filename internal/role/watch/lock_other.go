//go:build !linux

package watch

import (
	"path/filepath"

	"baton/internal/system/disk"
)

func lockFolder(dir string) (unlock func(), _ error) {
	return disk.Lock(filepath.Join(dir, lockName), "baton watch")
}

func isLocal(string) bool { return false }
