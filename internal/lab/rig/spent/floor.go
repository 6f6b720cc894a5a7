package spent

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"baton/internal/core/crypt"
	"baton/internal/core/geometry"
	"baton/internal/core/merkle"
	"baton/internal/system/disk"
)

const (
	pieceBytes = 1 << 20
	// mostFloorBytes take a disk some seconds.
	mostFloorBytes = 2e9
	coreTrial      = 500 * time.Millisecond
)

// A Floor is what a machine can do at best, in bytes a second.
type Floor struct {
	Machine, Cores int
	Write, Read    float64 // one file in order, to the device and from it
	Core           float64 // what one core encrypts and hashes
}

// MeasureFloor tries this machine's cores, and the disk of dir with a file like a package of so many bytes.
func MeasureFloor(machine int, dir string, bytes int64) (f Floor, err error) {
	f = Floor{Machine: machine, Cores: runtime.NumCPU()}
	plain, sealed := make([]byte, pieceBytes), make([]byte, pieceBytes+geometry.Overhead)
	_, _ = rand.Read(plain) // it never fails
	began, pieces := time.Now(), 0
	for ; time.Since(began) < coreTrial; pieces++ {
		crypt.Key{}.Seal(sealed, plain, pieces)
		merkle.Piece(sealed)
	}
	rate := func() float64 { return float64(pieces) * pieceBytes / time.Since(began).Seconds() }
	f.Core = rate()

	file, err := os.Create(filepath.Join(dir, "floor"))
	if err != nil {
		return f, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	began, pieces = time.Now(), int(min(bytes, mostFloorBytes)/pieceBytes)+1
	for piece := range int64(pieces) {
		if _, err := file.Write(plain); err != nil {
			return f, err
		}
		disk.StartWriteback(file, piece*pieceBytes, pieceBytes)
	}
	err = file.Sync()
	if f.Write = rate(); err != nil {
		return f, err
	}
	if err := disk.UncachePath(file.Name()); err != nil {
		return f, err
	}
	began = time.Now()
	for piece := range int64(pieces) {
		if _, err := file.ReadAt(plain, piece*pieceBytes); err != nil {
			return f, err
		}
	}
	f.Read = rate()
	return f, nil
}

// Uncache makes the next read of the files at path come from their disk.
func Uncache(path string) error {
	return filepath.WalkDir(path, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		return disk.UncachePath(path)
	})
}
