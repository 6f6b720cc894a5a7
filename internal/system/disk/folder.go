package disk

import (
	"errors"
	"os"
)

// SyncDir makes the names in dir survive a power cut.
func SyncDir(dir string) error { return SyncAfter(dir, func() error { return nil }) }

// SyncAfter makes a change to the names in dir, and makes it survive a power cut. It opens dir first, because Linux
// does not report a failed write to a handle that was opened after another handle was told of it.
func SyncAfter(dir string, change func() error) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	if err = change(); err == nil {
		err = SyncFolder(folder)
	}
	return errors.Join(err, folder.Close())
}
