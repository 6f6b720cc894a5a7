package dest

import (
	"context"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// A View reads a received package's contents and changes nothing. It is safe
// for concurrent use.
type View struct {
	*shape
	tree *tree.Tree
}

func (s *shape) view(path string) *View { return &View{s, tree.New(path, s.listing)} }

// Inspect opens the file or folder at path, whatever it is called now, as the
// package that l describes, to be read from the device. If entries are missing, or are of another kind,
// size or link target, the error lists them and is of class [fault.Integrity].
func Inspect(ctx context.Context, path string, l *listing.Listing) (*View, error) {
	top, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, tree.Failure("examine", path, err)
	}
	v := (&shape{listing: l, layout: l.Layout()}).view(top)
	found, err := v.examine(ctx, v.tree)
	if err != nil {
		return nil, err
	}
	var problems tree.Problems
	for i, f := range found {
		if f != alike && found.reachable(l, i) {
			problems.Add(v.tree.Path(i), f.describe(&l.Entries[i]))
		}
	}
	if err := problems.Err(printable.Text(path) + " is not what was sent"); err != nil {
		return nil, fault.Integrity.Wrap(err)
	}
	return v, v.uncache(ctx, v.tree, found)
}

// LooksWhole reports whether every entry of l is at path, with its kind, size and link target.
func LooksWhole(ctx context.Context, path string, l *listing.Listing) bool {
	v := (&shape{listing: l}).view(path)
	found, err := v.examine(ctx, v.tree)
	return err == nil && found.complete()
}

// ReadAt fills p with the contents from off on.
func (v *View) ReadAt(p []byte, off int64) error {
	return v.eachWantedSpan(p, off, func(i int, part []byte, fileOff int64) error {
		if err := v.tree.ReadAt(i, part, fileOff); err != nil {
			return tree.Failure("read", v.tree.Path(i), err)
		}
		return nil
	})
}

// Conflicts returns an error, never nil, that names the files in the ranges
// whose bytes are wrong. Of the files that share a range, one at least differs.
func (v *View) Conflicts(bad []Range) error {
	certain := make(map[int]bool)
	for _, r := range bad {
		spans := slices.Collect(v.layout.Spans(r))
		for _, s := range spans {
			if v.only.Has(s.Entry) {
				certain[s.Entry] = certain[s.Entry] || len(spans) == 1
			}
		}
	}
	var problems tree.Problems
	for i, sure := range certain {
		if sure {
			problems.Add(v.tree.Path(i), "has other content")
		} else {
			problems.Add(v.tree.Path(i), "it or a file that is checked with it has other content")
		}
	}
	heading := printable.Text(v.tree.Path(0)) + " differs from what was sent"
	if err := problems.Err(heading); err != nil {
		return err
	}
	return fault.Local.Errorf("%s", heading)
}

// Extra returns the paths in the tree that the package does not have, leaving
// out junk such as .DS_Store and whatever lies inside an extra folder.
func (v *View) Extra(ctx context.Context) ([]string, error) {
	return v.extra(ctx, func(int) bool { return true })
}

func (v *View) extra(ctx context.Context, lookIn func(folder int) bool) (extra []string, err error) {
	defer v.tree.Release()
	children := v.children()
	byName := func(child int32, name string) int { return strings.Compare(v.listing.Entries[child].Name, name) }
	err = v.eachFolder(ctx, func(i int) error {
		if !lookIn(i) {
			return nil
		}
		names, err := v.tree.Names(i, 0)
		for _, name := range names {
			if _, listed := slices.BinarySearchFunc(children[int32(i)], name, byName); !listed && !listing.IsJunk(name) {
				extra = append(extra, filepath.Join(v.tree.Path(i), name))
			}
		}
		return tree.Failure("read", v.tree.Path(i), err)
	})
	slices.Sort(extra)
	return extra, err
}

// children returns the entries in each folder, in the order of their names.
func (s *shape) children() map[int32][]int32 {
	children := make(map[int32][]int32)
	for i := 1; i < len(s.listing.Entries); i++ {
		parent := s.listing.Entries[i].Parent
		children[parent] = append(children[parent], int32(i))
	}
	return children
}

// Close closes the files that v keeps open.
func (v *View) Close() error {
	v.tree.Release()
	return nil
}
