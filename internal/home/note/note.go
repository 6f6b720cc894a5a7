// Package note stores small values in a home, each after its checksum.
package note

import (
	"path/filepath"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/home"
	"baton/internal/system/disk"
)

// Write stores a value, after its checksum, in a file of one of the home's work folders.
func Write[T any](h *home.Home, kind, key, file string, value T) error {
	dir, err := h.WorkDir(kind, key)
	if err != nil {
		return err
	}
	data := codec.Encode(value)
	sum := digest.Sum(file, data)
	return h.Disk.WriteFile(filepath.Join(dir, file), append(sum[:], data...), 0o600)
}

// Read returns what [Write] has stored. It reports false if that is missing or damaged.
func Read[T any](h *home.Home, kind, key, file string) (value T, kept bool) {
	data, err := disk.ReadFile(filepath.Join(h.WorkPath(kind, key), file))
	if err != nil || len(data) < digest.Size || digest.Hash(data) != digest.Sum(file, data[digest.Size:]) {
		return value, false
	}
	value, err = codec.Decode[T](data[digest.Size:])
	return value, err == nil
}
