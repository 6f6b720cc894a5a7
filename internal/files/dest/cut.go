package dest

// An update turns an earlier version of a package into this one. This file finds and removes the entries that the
// sender has cut, that is, left out of the new version.

import (
	"context"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// Cut returns the entries of an earlier version that are under the final name with their kind, size and symlink
// target, and that are no part of this package. It reads no file.
func (d *Dest) Cut(ctx context.Context, earlier *listing.Listing) (cut []int, _ error) {
	same := earlier.Counterparts(d.listing)
	if !slices.Contains(same, -1) || d.listing.Entries[0].Kind != listing.Folder {
		return nil, nil
	}
	found, _, err := d.examine(ctx, d.final.tree, nil)
	if err != nil || found[0] != alike {
		return nil, err
	}
	// A drive may treat a cut name and a new name as the same. So only what the drive lists beside the package
	// counts as cut.
	extra, err := d.final.extra(ctx, found.isAlike, listing.Selection{})
	if err != nil || len(extra) == 0 {
		return nil, err
	}
	old := d.Earlier(earlier)
	present, _, err := old.examine(ctx, old.tree, nil)
	isCut := make([]bool, len(same))
	for i := range present {
		if same[i] < 0 && present[i] == alike {
			_, beside := slices.BinarySearch(extra, old.tree.Path(i))
			if isCut[i] = beside || isCut[earlier.Entries[i].Parent]; isCut[i] {
				cut = append(cut, i)
			}
		}
	}
	return cut, err
}

// Earlier returns a view of what is under the final name, as if that were an earlier version. The caller must verify what it reads.
func (d *Dest) Earlier(earlier *listing.Listing) *View {
	return (&shape{listing: earlier, layout: earlier.Layout()}).view(d.final.tree.Path(0))
}

// RefuseCut returns the error for cut entries that may be neither removed nor left.
func (d *Dest) RefuseCut(earlier *listing.Listing, cut []int) error {
	return &InTheWay{Extra: len(cut), error: fault.Local.Errorf("%s holds files that the sender has removed from this version, such as %s",
		printable.Text(d.final.tree.Path(0)), printable.Text(earlier.Path(cut[0])))}
}

// RemoveCut runs after the commit. It deletes the cut symlinks, the cut files for which unchanged holds, and the
// cut folders that are then empty. What it can't delete stays, and [Dest.Extra] names it.
func (d *Dest) RemoveCut(ctx context.Context, earlier *listing.Listing, unchanged func(files *View, i int) bool) error {
	cut, err := d.Cut(ctx, earlier)
	if err != nil || !d.committed {
		return err
	}
	old, emptied := d.Earlier(earlier), map[string]bool{}
	for _, i := range slices.Backward(cut) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		name := filepath.FromSlash(earlier.Path(i))
		before, err := d.area.dir.Lstat(name)
		e := &earlier.Entries[i]
		mayGo := err == nil && tree.KindOf(before.Mode()) == e.Kind && (e.Kind != listing.File || before.Size() == e.Size && unchanged(old, i))
		old.tree.Release() // Windows deletes no file that is open
		if after, err := d.area.dir.Lstat(name); mayGo && err == nil && after.ModTime().Equal(before.ModTime()) && d.area.dir.Remove(name) == nil {
			delete(emptied, name)
			emptied[filepath.Dir(name)] = true
		}
	}
	for folder := range emptied {
		if err := d.volume.syncFolder(d.area.dir, folder); err != nil {
			return tree.Failure("sync", filepath.Join(d.area.dirPath, folder), err)
		}
	}
	return nil
}

// Replaced reports whether the commit has put entry i in the place of something else. known is false if it had nothing to compare.
func (d *Dest) Replaced(i int) (replaced, known bool) {
	replaced = d.present[i] >= otherContent
	return replaced, d.published && (replaced || d.present[i] == alike)
}
