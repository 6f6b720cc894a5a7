package disk

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
)

// Probe writes and syncs a file of so many bytes in dir, and removes it.
func Probe(dir string, bytes int64) error {
	file, err := os.CreateTemp(dir, ".probe-*")
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, bytes) // which no file system can compress
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(file.Name()))
}
