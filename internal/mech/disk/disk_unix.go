//go:build unix

package disk

import (
	"errors"
	"os"
)

// SyncDir makes the names in dir survive a power cut.
func SyncDir(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
