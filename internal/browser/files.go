package browser

import (
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
)

const rowsPerPage = 200

// Rows are one page of a folder's entries.
type Rows struct {
	Trail   []Row `json:"trail"` // the folders from the package's own down to this one
	Rows    []Row `json:"rows"`
	Total   int   `json:"total"`
	PerPage int   `json:"per_page"`
}

// A Row is an entry. A folder's figures count all that is below it.
type Row struct {
	Index int    `json:"index"`
	Name  string `json:"name"`
	Kind  string `json:"kind"`
	Bytes int64  `json:"bytes"`
	Files int    `json:"files"`
}

// files lets the page walk a listing without holding all of it.
type files struct {
	listing  *listing.Listing
	children map[int32][]int32
	bytes    []int64
	counts   []int32
}

func newFiles(l *listing.Listing) *files {
	f := &files{listing: l, children: l.Children(), bytes: make([]int64, len(l.Entries)), counts: make([]int32, len(l.Entries))}
	for i, entry := range slices.Backward(l.Entries) {
		if entry.Kind == listing.File {
			f.bytes[i], f.counts[i] = entry.Size, 1
		}
		if i > 0 {
			f.bytes[entry.Parent] += f.bytes[i]
			f.counts[entry.Parent] += f.counts[i]
		}
	}
	return f
}

func (f *files) row(i int32) Row {
	return Row{int(i), printable.Text(f.listing.Base(int(i))), f.listing.Entries[i].Kind.String(), f.bytes[i], int(f.counts[i])}
}

// rows gives a package that is no folder as its own only row.
func (f *files) rows(index, offset int) (Rows, error) {
	if index < 0 || index >= len(f.listing.Entries) || offset < 0 {
		return Rows{}, fault.Usage.Errorf("the package has no such entry")
	}
	page := Rows{Trail: []Row{}, Rows: []Row{}, PerPage: rowsPerPage}
	inside := []int32{int32(index)}
	if f.listing.Entries[index].Kind == listing.Folder {
		inside = f.children[int32(index)]
		for i := int32(index); i != 0; i = f.listing.Entries[i].Parent {
			page.Trail = append(page.Trail, f.row(i))
		}
		page.Trail = append(page.Trail, f.row(0))
		slices.Reverse(page.Trail)
	}
	page.Total = len(inside)
	inside = inside[min(offset, len(inside)):]
	for _, i := range inside[:min(rowsPerPage, len(inside))] {
		page.Rows = append(page.Rows, f.row(i))
	}
	return page, nil
}
