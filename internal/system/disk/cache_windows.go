package disk

import (
	"os"

	"golang.org/x/sys/windows"
)

// uncache opens the file without buffering, for which Windows writes out and
// drops what it has cached.
func uncache(f *os.File, _ int64) error {
	unbuffered, err := open(f.Name(), windows.GENERIC_READ, windows.FILE_FLAG_NO_BUFFERING)
	if err != nil {
		return err
	}
	return unbuffered.Close()
}
