package dest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
	system "baton/internal/system/disk"
)

// compareBytes is how much of two files is compared at a time.
const compareBytes = 256 << 10

// plan finds what stands under the final name now, down to the bytes, and
// fails if any of it is in the way.
func (d *Dest) plan(ctx context.Context, staged *tree.Tree) (findings, error) {
	defer staged.Release()
	defer d.final.tree.Release()
	found, err := d.examine(ctx, d.final.tree, nil)
	if err != nil {
		return nil, err
	}
	if err := d.uncache(ctx, d.final.tree, found); err != nil {
		return nil, err
	}
	err = d.eachLeaf(ctx, func(i int) error {
		if found[i] != alike || d.listing.Entries[i].Size == 0 || d.moved(i) {
			return nil
		} else if d.kept != nil { // or else it would be kept
			found[i] = otherContent
			return nil
		}
		equal, err := d.equalContent(ctx, staged, i)
		if !equal {
			found[i] = otherContent
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return found, d.refuseConflicts(ctx, found, false)
}

// moved reports whether an earlier run gave entry i its final name.
func (d *Dest) moved(i int) bool { return d.stage == nil && !d.area.has(d.stagedName(i)) }

func (d *Dest) equalContent(ctx context.Context, staged *tree.Tree, i int) (bool, error) {
	size := d.listing.Entries[i].Size
	ours, theirs := make([]byte, min(size, compareBytes)), make([]byte, min(size, compareBytes))
	for off := int64(0); off < size; off += compareBytes {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		n := min(size-off, compareBytes)
		err := d.final.tree.ReadAt(i, theirs[:n], off)
		if d.consent.replaces(i) && system.Lost(err) {
			return false, nil
		}
		if err = cmp.Or(err, staged.ReadAt(i, ours[:n], off)); err != nil {
			return false, tree.Failure("compare", d.final.tree.Path(i), err)
		}
		if !bytes.Equal(ours[:n], theirs[:n]) {
			return false, nil
		}
	}
	return true, nil
}

// publish moves whatever the final tree lacks into it. Where the final name is
// free, that is one rename.
func (d *Dest) publish(ctx context.Context, plan findings) error {
	for i, found := range plan {
		if found == unwanted || found == alike || !plan.reachable(d.listing, i) || d.moved(i) {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := d.move(i, found); err != nil {
			return tree.Failure("create", d.final.tree.Path(i), err)
		}
	}
	if plan[0] == alike { // some of the files are not the ones that were synced
		if err := d.sync(ctx, d.final.tree, false); err != nil {
			return err
		}
	}
	if err := d.area.syncDir(); err != nil {
		return err
	}
	return d.area.clear(readyMark, sealedMark)
}

func (d *Dest) move(i int, found finding) error {
	from, to := d.area.inner(d.stagedName(i)), filepath.FromSlash(d.listing.Path(i))
	if found != absent {
		if found != isEmptyFolder && d.listing.Entries[i].Kind != listing.Folder {
			return d.volume.replace(d.area.dir, from, to)
		}
		if err := d.area.dir.Remove(to); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.volume.renameNew(d.area.dir, from, to)
}

// resumePublishing ends what a run was doing when it was killed, or failed, after the seal.
func (d *Dest) resumePublishing(ctx context.Context) error {
	if err := d.takeBack(ctx); err != nil {
		return err
	}
	plan, err := d.plan(ctx, tree.New(d.area.path(d.stagedName(0)), d.listing))
	if err != nil {
		return err
	}
	return d.publish(ctx, plan)
}
