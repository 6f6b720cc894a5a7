package dest

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// Obsolete is what an earlier version has left under a package's name, and the package lacks.
type Obsolete struct {
	*View
	dest   *Dest
	found  findings
	prints []fingerprint
	goes   []bool
	same   []int // for each entry, its counterpart in the package
}

// FindObsolete looks for the entries of an earlier version of the same name. It returns nil if the package has them all.
func (d *Dest) FindObsolete(ctx context.Context, earlier *listing.Listing) (_ *Obsolete, err error) {
	same := earlier.Counterparts(d.listing)
	if earlier.Name != d.listing.Name || !slices.Contains(same, -1) {
		return nil, nil //nolint:nilnil // nothing is no error
	}
	o := &Obsolete{View: Glance(d.Path(), earlier), dest: d, prints: make([]fingerprint, len(same)), goes: make([]bool, len(same)), same: same}
	if o.found, err = o.examine(ctx, o.tree, o.prints); err != nil {
		return nil, err
	}
	for i := range same {
		o.goes[i] = same[i] < 0 && o.found[i] == alike
	}
	return o, nil
}

// Untouched reports whether a file of the earlier version is there with the size and the time that it was given.
func (o *Obsolete) Untouched(i int) bool {
	info, err := o.tree.Lstat(i)
	return err == nil && o.found[i] == alike && info.ModTime().UnixNano() == o.listing.Entries[i].ModTime
}

// Spare keeps the files that the user has changed. delivered is asked about those that have bytes.
func (o *Obsolete) Spare(ctx context.Context, delivered func(i int) bool) error {
	defer o.tree.Release()
	for i, e := range o.listing.Entries {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		o.goes[i] = o.goes[i] && (e.Size == 0 || delivered(i))
	}
	return nil
}

// Refuse is for a caller with no consent to remove anything. Its error is an [*InTheWay], unless no file would go.
func (o *Obsolete) Refuse() error {
	var problems tree.Problems
	for i, e := range o.listing.Entries {
		if o.goes[i] && e.Kind != listing.Folder {
			problems.Add(o.tree.Path(i), "is no part of this version")
		}
	}
	if err := problems.Err("these are in the way, and nothing was changed"); err != nil {
		return &InTheWay{error: err}
	}
	return nil
}

// Clear comes before the commit. It empties the folders where the package has a file or link, unless one holds anything that must stay.
func (o *Obsolete) Clear(ctx context.Context) error {
	defer o.tree.Release()
	entries := o.listing.Entries
	blocks, going := make([]bool, len(entries)), make([]int, len(entries)) // going counts what goes from each folder
	for i, e := range entries {
		replaced := e.Kind == listing.Folder && o.same[i] >= 0 && o.dest.listing.Entries[o.same[i]].Kind != e.Kind
		if blocks[i] = replaced || i > 0 && blocks[e.Parent]; blocks[i] && o.goes[i] {
			going[e.Parent]++
		}
	}
	for i, e := range entries {
		if blocks[i] && e.Kind == listing.Folder && o.found[i] == alike {
			if inside, err := o.tree.Names(i, 0); err != nil || len(inside) > going[i] {
				return nil //nolint:nilerr // the commit names the folder
			}
		}
	}
	return o.remove(ctx, func(i int) bool { return blocks[i] })
}

// Remove deletes the rest, durably, once the package is committed.
func (o *Obsolete) Remove(ctx context.Context) error {
	return o.remove(ctx, func(int) bool { return true })
}

// remove leaves what has changed since it was found, and every folder that is not empty.
func (o *Obsolete) remove(ctx context.Context, chosen func(i int) bool) error {
	defer o.tree.Release()
	twins, emptied := o.dest.twins(), map[int32]bool{}
	for i, e := range slices.Backward(o.listing.Entries) {
		if !o.goes[i] || !chosen(i) {
			continue
		} else if err := context.Cause(ctx); err != nil {
			return err
		}
		o.goes[i] = false
		found, now, err := o.look(o.tree, i)
		if err != nil || found != alike || e.Kind == listing.File && now != o.prints[i] || o.isAnyOf(i, twins[folded(o.listing.Inner(i))]) {
			continue
		}
		if e.Kind == listing.Folder {
			if inside, err := o.tree.Names(i, 1); err != nil || len(inside) > 0 {
				continue
			}
			delete(emptied, int32(i))
			o.tree.Release() // Windows removes no folder that is open
		}
		err = o.tree.InFolder(e.Parent, func(folder *os.Root) error { return folder.Remove(e.Name) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return tree.Failure("remove", o.tree.Path(i), err)
		}
		emptied[e.Parent] = true
	}
	for folder := range emptied {
		if err := o.tree.At(int(folder), o.dest.volume.syncFolder); err != nil {
			return tree.Failure("sync", o.tree.Path(int(folder)), err)
		}
	}
	return nil
}

// folded is the same for all paths that some file system takes for one.
func folded(path string) string { return strings.ToLower(strings.ToUpper(norm.NFD.String(path))) }

// twins returns the package's entries by their folded paths.
func (d *Dest) twins() map[string][]int {
	twins := map[string][]int{}
	for i := range d.listing.Entries {
		path := folded(d.listing.Inner(i))
		twins[path] = append(twins[path], i)
	}
	return twins
}

// isAnyOf reports whether entry i is one of these of the package's, as on a file system that ignores case.
func (o *Obsolete) isAnyOf(i int, entries []int) bool {
	return slices.ContainsFunc(entries, func(entry int) bool {
		old, errOld := o.tree.Lstat(i)
		now, errNow := o.dest.final.tree.Lstat(entry)
		return errOld != nil || errNow != nil || os.SameFile(old, now)
	})
}
