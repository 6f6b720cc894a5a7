package report

import (
	"iter"

	"github.com/dustin/go-humanize/english"

	"baton/internal/core/listing"
)

// printedFiles is the longest list that a report shows unasked: some twenty sheets.
const printedFiles = 1000

// Files are what a report lists of the package. Without a listing it lists nothing.
type Files struct{ *listing.Listing }

// A File is one line of the list.
type File struct {
	Path   string
	Bytes  int64
	Target string // of a symbolic link
}

// All returns the files and the symbolic links.
func (f Files) All() iter.Seq[File] {
	return func(yield func(File) bool) {
		for i, e := range f.Entries {
			if e.Kind != listing.Folder && !yield(File{f.Path(i), e.Size, e.Target}) {
				return
			}
		}
	}
}

// Count says how many files there are.
func (f Files) Count() string { return english.Plural(f.Files(), "file", "") }

// Folded reports whether the list is too long to be printed unasked.
func (f Files) Folded() bool { return f.Files() > printedFiles }
