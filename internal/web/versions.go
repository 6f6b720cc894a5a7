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
)

// changes are [baton.Changes] as a transfer's row shows them.
type changes struct {
	Added   someFiles `json:"added"`
	Changed someFiles `json:"changed"`
	Removed someFiles `json:"removed"`
	Kept    someFiles `json:"kept"` // what is in the folder, and not in the version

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
			files.First = append(files.First, printable.Text(strings.TrimPrefix(path, got.Path+string(filepath.Separator))))
		}
		files.Count = len(paths)
		return files
	}
	return &changes{some(c.Added), some(c.Changed), some(c.Removed), some(got.Extra), c.Changed}
}

// earlierPlace returns the folder into which the user has received the latest of a delivery's earlier versions, or nil.
func (s *server) earlierPlace(status baton.Status) *place {
	for _, earlier := range slices.Backward(status.Versions) {
		if earlier.Version >= status.Version {
			continue
		}
		if folders := s.client().ReceivedInto(earlier.Delivery); len(folders) > 0 {
			return new(placeOf(folders[0]))
		}
	}
	return nil
}

// checkUpdatable refuses an update of a folder that has nothing under the package's name, which would only make a
// second copy.
func (s *server) checkUpdatable(ctx context.Context, j job) error {
	list, err := s.fileList(ctx, j.Receive.Delivery)
	if err != nil {
		return nil //nolint:nilerr // the receive itself reports the error
	}
	folder := string(j.Path)
	absent, _ := lookInto(folder, func() bool {
		_, err := os.Lstat(filepath.Join(folder, list.Name))
		return errors.Is(err, fs.ErrNotExist)
	})
	if !absent {
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("there is nothing to update: %s has no \"%s\"", placeOf(folder).Text, printable.Text(list.Name)),
		"Choose the folder that holds your copy, and give the copy that name. For a new copy, clear the box.")
}
