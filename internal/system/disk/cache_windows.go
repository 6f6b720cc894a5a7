package disk

import (
	"os"

	"golang.org/x/sys/windows"
)

// closeUncached opens the file without buffering, for which Windows writes out and
// drops what it has cached. It does so only if no buffered handle is open.
func closeUncached(f *os.File, _ int64) error {
	if err := f.Close(); err != nil {
		return err
	}
	unbuffered, err := open(f.Name(), windows.GENERIC_READ, windows.FILE_FLAG_NO_BUFFERING)
	if err != nil {
		return err
	}
	return unbuffered.Close()
}
