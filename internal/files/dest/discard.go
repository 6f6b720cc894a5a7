package dest

import (
	"context"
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

// areaIDAt returns as much of an area's id as its path shows.
func areaIDAt(path string) (id digest.Hash, _ error) {
	var start []byte
	if _, err := fmt.Sscanf(filepath.Base(path), areaName, &start); err != nil {
		return id, fault.Local.Errorf("%s holds no partial data of baton's", printable.Text(path))
	}
	copy(id[:], start)
	return id, nil
}

func openAreaAt(path string, v volume) (*area, error) {
	id, err := areaIDAt(path)
	if err != nil {
		return nil, err
	}
	return openArea(filepath.Dir(path), id, v, &warner{})
}

// discardNext discards the download that has begun beside the plan at path, if any: see [besidePlans].
func discardNext(path string) error {
	id, err := areaIDAt(path)
	if err != nil {
		return err
	}
	id = nextArea(id)
	next := filepath.Join(filepath.Dir(path), fmt.Sprintf(areaName, id[:8]))
	if _, err := os.Lstat(next); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return DiscardAt(next)
}

// DiscardAt is [Dest.Discard] for the [Dest.PartialPath] of an earlier run, and needs no listing. It first finishes an
// update that was stopped among its moves. It fails if a process is receiving there.
func DiscardAt(path string) error {
	if err := discardNext(path); err != nil {
		return err
	}
	a, err := openAreaAt(path, disk{})
	if err != nil {
		return err
	}
	defer a.close()
	if err := a.finishUpdate(context.Background(), &warner{}, func(string) {}); err != nil {
		return err
	}
	// The merges of earlier releases took moved folders back, with all that was in them.
	if seal, err := a.own.Lstat(sealedMark); err == nil && seal.Size() == 0 {
		return fault.Local.Errorf("%s is left by an earlier version's merge, and may hold files of your own: look through it, and delete it yourself", printable.Text(path))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return tree.Failure("examine", a.path(sealedMark), err)
	}
	return a.remove()
}
