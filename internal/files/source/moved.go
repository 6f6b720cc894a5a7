package source

// A pattern with a slash stops matching what has moved. So a new version that inherits such patterns looks for what
// they left out of the earlier one.

import (
	"io/fs"
	"path"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

// An Omission is an entry that a scan has left out only because of where it lies.
type Omission struct {
	Path []byte // below the package's top
	Type fs.FileMode
}

// Replaced describes the version whose patterns a scan inherits.
type Replaced struct {
	Files   *listing.Listing // or nil
	Omitted []Omission
}

// Omitted returns what a later version must look for.
func (s *Source) Omitted() []Omission { return s.omitted }

// checkNotMoved refuses a path that is new in this version, if it has the name of an omission that is gone.
func (s *Source) checkNotMoved(earlier Replaced) error {
	present, gone := map[string]fs.FileMode{}, map[string]string{}
	for _, o := range s.omitted {
		present[string(o.Path)] = o.Type
	}
	for _, o := range earlier.Omitted {
		if now, is := present[string(o.Path)]; !is || now != o.Type {
			gone[strings.ToLower(path.Base(string(o.Path)))] = string(o.Path)
		}
	}
	for i := 1; i < len(s.listing.Entries) && len(gone) > 0; i++ {
		if was, is := gone[strings.ToLower(s.listing.Entries[i].Name)]; is && !has(earlier.Files, s.listing.Inner(i)) {
			return fault.WithHint(fault.Usage.Errorf("the earlier version's %s is gone, and %s may be what it left out", printable.Text(was), printable.Text(s.listing.Path(i))),
				"give the patterns for this version with --exclude, or add --no-exclude to send every file")
		}
	}
	return nil
}
