// Package sample writes seeded random packages, and compares trees.
package sample

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

const (
	filesPerFolder = 1000
	// A file this large is synced, so that writing it back does not slow what is timed next.
	syncedBytes = 64 << 20
)

// File writes size bytes, which do not compress, to path.
func File(path string, size int64, seed uint64) error { return write(path, size, source(seed)) }

// Tree makes the folder dir with that many files, of uneven sizes that add up
// to totalBytes. They lie in subfolders, beside an empty one.
func Tree(dir string, files int, totalBytes int64, seed uint64) error {
	if err := os.MkdirAll(filepath.Join(dir, "empty"), 0o755); err != nil {
		return err
	}
	bytes := source(seed)
	random := rand.New(bytes)
	ends := []int64{totalBytes}
	for range files - 1 {
		ends = append(ends, random.Int64N(totalBytes+1))
	}
	slices.Sort(ends)
	folders := max(min(files, 3), files/filesPerFolder)
	var start int64
	for i, end := range ends[:files] {
		path := filepath.Join(dir, fmt.Sprintf("reel-%d", i%folders), fmt.Sprintf("frame-%07d.dpx", i))
		if err := write(path, end-start, bytes); err != nil {
			return err
		}
		start = end
	}
	return nil
}

func source(seed uint64) *rand.ChaCha8 {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	return rand.NewChaCha8(key)
}

func write(path string, size int64, bytes io.Reader) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, bytes, size)
	if err == nil && size >= syncedBytes {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
