package dest

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// Glance returns a view of whatever is at path, as if it were the package that l
// describes. Nothing is checked, so the caller must verify what it reads.
func Glance(path string, l *listing.Listing) *View {
	return (&shape{listing: l, layout: l.Layout()}).view(path)
}

// ReadFile fills p from the file that is entry i.
func (v *View) ReadFile(i int, p []byte, off int64) error { return v.tree.ReadAt(i, p, off) }

// Path returns the package's final name.
func (d *Dest) Path() string { return d.final.tree.Path(0) }

// MayKeep reports whether entry i is a wanted file that has bytes, and is under the final name with the right size.
func (d *Dest) MayKeep(i int) bool { return d.present[i] == alike && d.listing.Entries[i].Size > 0 }

// Keeps reports whether entry i stays in place.
func (d *Dest) Keeps(i int) bool {
	return d.kept != nil && d.kept.only.Has(i) && d.listing.Entries[i].Kind == listing.File
}

// Keep follows an [Open] with [Options.Update]. sound says which of the files that [Dest.MayKeep] the caller
// has read through ReadAt and found right. Those stay in place, so they need neither room nor a copy.
func (d *Dest) Keep(ctx context.Context, sound func(i int) bool) error {
	if !d.Existing() { // nothing was there
		return nil
	}
	stays := make([]bool, len(d.present))
	for i := range stays {
		if stays[i] = d.MayKeep(i) && sound(i); d.MayKeep(i) && !stays[i] {
			d.present[i] = otherContent
		}
	}
	if err := d.refuseConflicts(ctx, d.present, false); err != nil {
		return err
	}
	kept := d.only.Narrow(d.listing, func(i int) bool {
		return stays[i] || d.listing.Entries[i].Kind == listing.Folder && d.present[i] == alike
	})
	d.kept = &Dest{shape: &shape{d.listing, d.layout, kept}, volume: d.volume, area: d.area, warn: d.warn, prints: slices.Clone(d.prints)}
	d.kept.final = &View{d.kept.shape, d.final.tree}
	d.shape = &shape{d.listing, d.layout, d.only.Narrow(d.listing, func(i int) bool { return !stays[i] })}
	if d.present.complete() {
		return nil
	}
	return d.startStage(ctx)
}

// finishEqual restamps and syncs the files that have stayed in place.
func (d *Dest) finishEqual(ctx context.Context) error {
	if d.kept == nil && !d.restamps {
		return nil
	}
	stayed := listing.Selection{}.Narrow(d.listing, func(i int) bool {
		return d.kept != nil && d.kept.only.Has(i) || d.present[i] == alike && d.listing.Entries[i].Kind != listing.Link
	})
	equal := &Dest{shape: &shape{d.listing, d.layout, stayed}, volume: d.volume, area: d.area, final: d.final}
	if d.restamps {
		defer d.final.tree.Release()
		if err := equal.eachLeaf(ctx, d.restamp); err != nil {
			return err
		}
	}
	return equal.sync(ctx, d.final.tree, false)
}

// restamp gives a file that stays the time that the package has for it, and its owner's rights to write and run it.
func (d *Dest) restamp(i int) error {
	e := &d.listing.Entries[i]
	stamp := func(folder *os.Root, name string) error {
		info, err := folder.Lstat(name)
		if err != nil {
			return tree.Failure("examine", d.final.tree.Path(i), err)
		}
		if modTime := time.Unix(0, e.ModTime); !info.ModTime().Equal(modTime) && d.volume.chtimes(folder, name, modTime) != nil {
			d.warn.once("this file, and maybe others, keeps its earlier time", d.final.tree.Path(i))
		}
		has, mode := info.Mode().Perm(), fs.FileMode(e.Mode)
		if readers := has & 0o444; (has^mode)&0o300 != 0 && d.volume.chmod(folder, name, readers|mode&(has&0o022|0o200|readers>>2)) != nil {
			d.warn.once(lostModes, d.area.dirPath)
		}
		return nil
	}
	if i == 0 {
		return stamp(d.area.dir, filepath.FromSlash(d.listing.Name))
	}
	return d.final.tree.InFolder(e.Parent, func(folder *os.Root) error { return stamp(folder, e.Name) })
}

// Replaced reports whether the commit has put entry i in the place of something else.
func (d *Dest) Replaced(i int) bool { return d.present[i] >= otherContent }
