package save

// This file keeps a package out of a folder that has another version of it, since the page can't update one.

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

const otherVersionHint = "the page never overwrites or removes a file, so each version needs a folder of its own: choose another folder"

// checkNotInside refuses the package's own folder as the place for it, which would leave a half copy around a whole one.
func checkNotInside(folder Folder, l *listing.Listing) error {
	names, err := folder.List("")
	if err != nil || !l.MayBeIn(folder.Name(), func(name string) bool { return slices.Contains(names, name) }) {
		return tree.Failure("look into", folder.Name(), err)
	}
	return fault.WithHint(fault.Local.Errorf("%s is the delivery's own folder, or that of another version", printable.Text(l.Name)),
		"to go on with a download, choose the folder that it is in; otherwise choose an empty folder")
}

// findForeign notes what the package's folders hold that the package lacks. It reports whether they hold anything.
func findForeign(ctx context.Context, folder Folder, l *listing.Listing, found []finding, problems *tree.Problems) (inUse bool, _ error) {
	if l.Entries[0].Kind != listing.Folder || found[0] != present {
		return found[0] == present, nil
	}
	inside := make([][]string, len(l.Entries))
	for _, entry := range l.Entries[1:] {
		inside[entry.Parent] = append(inside[entry.Parent], entry.Name) // in order
	}
	err := eachEntry(ctx, l, func(i int) error {
		if l.Entries[i].Kind != listing.Folder || found[i] != present {
			return nil
		}
		names, err := folder.List(l.Path(i))
		names = slices.DeleteFunc(names, func(name string) bool { return listing.IsJunk(name) || strings.HasSuffix(name, draftSuffix) })
		if i == 0 {
			inUse = len(names) > 0
		}
		for _, name := range names {
			if _, has := slices.BinarySearch(inside[i], name); !has && !hasAlike(inside[i], name) {
				problems.Add(path.Join(l.Path(i), name), "this delivery has no such file")
			}
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return tree.Failure("look into", l.Path(i), err)
	})
	return inUse, err
}

// hasAlike allows for file systems that list a name in another normal form than they were given.
func hasAlike(sorted []string, name string) bool {
	return slices.ContainsFunc([]norm.Form{norm.NFC, norm.NFD}, func(form norm.Form) bool {
		_, has := slices.BinarySearch(sorted, form.String(name))
		return has
	})
}

// checkUnmarked judges a folder that has no notice of this delivery, and so is no unfinished download of it. If
// the package has other versions, what is there must be all of this one.
func (t *Tree) checkUnmarked(ctx context.Context, oneOfSeveral bool) error {
	var problems tree.Problems
	inUse, err := findForeign(ctx, t.folder, t.listing, t.found, &problems)
	if err != nil {
		return err
	}
	if t.onlyChecks = inUse && oneOfSeveral; t.onlyChecks {
		for i, found := range t.found {
			if found != present {
				problems.Add(t.listing.Path(i), "it is missing, or is not this version's")
			}
		}
	}
	if err := problems.Err("another version or other files are in the way"); err != nil {
		return fault.WithHint(err, otherVersionHint)
	}
	return nil
}
