package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
)

// ErrNoInodes is why a disk with free space may be called full.
var ErrNoInodes = errors.New("the disk has free space, but no free inode for another file")

// Probe writes and syncs a file of so many bytes in dir, and removes it.
func Probe(dir string, bytes int64) error {
	file, err := os.CreateTemp(dir, ".probe-*")
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, bytes) // random bytes, which no file system can compress
	return errors.Join(err, Sync(file), file.Close(), os.Remove(file.Name()))
}
