package dest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// HalfMerged reports whether the [Dest.PartialPath] of an earlier run holds the rest of a merge that was stopped.
func HalfMerged(path string) bool {
	_, err := os.Lstat(filepath.Join(path, sealedMark))
	return err == nil
}

// DiscardAt is [Dest.Discard] for the [Dest.PartialPath] of an earlier run, and needs
// no listing. It fails if a process is receiving there.
func DiscardAt(path string) error {
	var start []byte
	if _, err := fmt.Sscanf(filepath.Base(path), areaName, &start); err != nil {
		return fault.Local.Errorf("%s holds no partial data of baton's", printable.Text(path))
	}
	var id digest.Hash
	copy(id[:], start)
	a, err := openArea(filepath.Dir(path), id, disk{}, &warner{})
	if err != nil {
		return err
	}
	defer a.close()
	// The merges of earlier releases took moved folders back, with all that was in them.
	if seal, err := a.own.Lstat(sealedMark); err == nil && seal.Size() == 0 {
		return fault.Local.Errorf("%s is left by an earlier version's merge, and may hold files of your own: look through it, and delete it yourself", printable.Text(path))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return tree.Failure("examine", a.path(sealedMark), err)
	}
	return a.remove()
}
