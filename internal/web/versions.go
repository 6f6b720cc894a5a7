package web

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/objectstore"
)

// changes are [baton.Changes] as a transfer's row shows them.
type changes struct {
	Added    someFiles `json:"added"`
	Changed  someFiles `json:"changed"`
	Removed  someFiles `json:"removed"`
	Kept     someFiles `json:"kept"` // what is in the folder, and not in the version
	InFolder bool      `json:"in_folder,omitempty"`

	changed []string // all of them, inside the package
}

type someFiles struct {
	Count int      `json:"count"`
	First []string `json:"first,omitempty"`
}

func changesOf(got baton.Receipt) *changes {
	c := got.Changes
	if c == nil {
		return nil
	}
	some := func(paths []string) (files someFiles) {
		for _, path := range paths[:min(len(paths), shownNames)] {
			files.First = append(files.First, printable.Text(strings.TrimPrefix(strings.TrimPrefix(path, got.Path+string(filepath.Separator)), got.Path+"/")))
		}
		files.Count = len(paths)
		return files
	}
	return &changes{some(c.Added), some(c.Changed), some(c.Removed), some(got.Extra), c.InFolder, c.Changed}
}

// earlierPlace returns the folder that has the user's copy of an earlier version, or nil. A whole copy comes before a
// part, and then a later version before an older one. If all copies are gone or renamed, it is where the first was.
func (s *server) earlierPlace(status baton.Status) *place {
	type copyIn struct{ folder, name string }
	var wholes, parts []copyIn
	for _, earlier := range slices.Backward(status.Versions) {
		if earlier.Version >= status.Version {
			continue
		}
		name := s.client().Label(earlier.Delivery).Name
		whole, part := s.client().ReceivedInto(earlier.Delivery)
		for _, folder := range whole {
			wholes = append(wholes, copyIn{folder, name})
		}
		for _, folder := range part {
			parts = append(parts, copyIn{folder, name})
		}
	}
	all := slices.Concat(wholes, parts)
	if len(all) == 0 {
		return nil
	}
	at := slices.IndexFunc(all, func(c copyIn) bool { return !lacks(c.folder, c.name) })
	return new(placeOf(all[max(at, 0)].folder))
}

// lacks reports whether a folder has answered that it has nothing at a path, which is written with slashes.
func lacks(folder, path string) bool {
	if objectstore.IsAddress(folder) { // only the receive looks there
		return false
	}
	absent, _ := lookInto(folder, func() bool {
		_, err := os.Lstat(filepath.Join(folder, filepath.FromSlash(path)))
		return errors.Is(err, fs.ErrNotExist)
	})
	return absent
}

// checkUpdatable refuses an update that would only make a second copy, or add the files to another package of that
// name.
func (s *server) checkUpdatable(ctx context.Context, j job, status baton.Status) error {
	list, err := s.fileList(ctx, j.Receive.Delivery)
	if err != nil {
		return nil //nolint:nilerr // the receive itself reports the error
	}
	folder, name := string(j.Path), printable.Text(list.Name)
	switch {
	case lacks(folder, list.Name):
		err = fault.Usage.Errorf("there is nothing to update: %s has no \"%s\"", placeOf(folder).Text, name)
	case !s.usedFor(status, folder) && !list.sharesName(folder):
		err = fault.Usage.Errorf("there is nothing to update: \"%s\" in %s has nothing in common with this package", name, placeOf(folder).Text)
	default:
		return nil
	}
	return fault.WithHint(err, "Choose the folder that holds your copy, and give the copy that name. For a new copy, clear the box.")
}

// usedFor reports whether any version of a delivery has been received into a folder, even in part.
func (s *server) usedFor(status baton.Status, folder string) bool {
	for _, version := range status.Versions {
		if whole, part := s.client().ReceivedInto(version.Delivery); slices.Contains(append(whole, part...), folder) {
			return true
		}
	}
	return false
}

// sharesName reports whether a folder has anything under a name at the package's top. A package of one file always does.
func (t *tree) sharesName(folder string) bool {
	for i := 1; i < len(t.Entries); i = t.spans[i].End {
		if !lacks(folder, t.Path(i)) {
			return true
		}
	}
	return len(t.Entries) == 1
}
