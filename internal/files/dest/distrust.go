package dest

// A sync that fails says so once. The system then keeps the bytes and names in
// its cache as if they were stored, and nothing tells a later run. So whatever
// this run did not write itself counts only after the steps in this file.

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// uncache has the files that were found alike in t read from the device.
func (s *shape) uncache(ctx context.Context, t *tree.Tree, found findings) error {
	defer t.Release()
	return s.eachLeaf(ctx, func(i int) error {
		if found[i] != alike || s.listing.Entries[i].Size == 0 {
			return nil
		}
		return tree.Failure("read", t.Path(i), t.At(i, func(parent tree.Parent, name string) error {
			return withFile(parent, name, tree.ReadOnly, system.Uncache)
		}))
	})
}

// reopenFile has a staged file read from the device. It also sets the length
// again: XFS stores that only with a write that succeeds, and a lost tail of
// zeros would pass the check.
func (s *stage) reopenFile(folder *os.Root, name string, size int64) error {
	return withFile(folder, name, os.O_RDWR, func(f *os.File) error {
		if err := system.Uncache(f); err != nil {
			return err
		}
		return s.volume.resize(f, size)
	})
}

func movingName(i int) string { return filepath.Join(movingFolder, strconv.Itoa(i)) }

// rewriteName moves entry i out of its folder and back, so that the next sync
// writes its name. It also brings back one that a kill has left outside.
func (s *stage) rewriteName(i int) error {
	inside, outside := s.area.inner(filepath.Join(treeName, s.listing.Path(i))), s.area.inner(movingName(i))
	for _, move := range [][2]string{{inside, outside}, {outside, inside}} {
		if err := s.volume.replace(s.area.dir, move[0], move[1]); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// takeBack undoes the moves of a run that never saw them synced, so that they
// are made again. The area is sealed.
func (d *Dest) takeBack(ctx context.Context) error {
	found, err := d.examine(ctx, d.final.tree, nil)
	if err != nil {
		return err
	}
	for i := range found {
		staged := d.stagedName(i)
		if found[i] != alike || d.area.has(staged) || !d.area.has(filepath.Dir(staged)) {
			continue
		}
		if err := d.volume.renameNew(d.area.dir, filepath.FromSlash(d.listing.Path(i)), d.area.inner(staged)); err != nil {
			return tree.Failure("move", d.final.tree.Path(i), err)
		}
	}
	return nil
}

// sealIfMoved seals the area of a run that gave the package a free name, and
// ended before it saw that synced.
func (d *Dest) sealIfMoved(ctx context.Context) error {
	if !d.area.has(readyMark) || !d.area.has(treeName) || d.area.has(d.stagedName(0)) || d.area.has(movingName(0)) {
		return nil
	}
	found, err := d.examine(ctx, d.final.tree, nil)
	if err != nil || !found.complete() {
		return err
	}
	return d.area.mark(sealedMark)
}
