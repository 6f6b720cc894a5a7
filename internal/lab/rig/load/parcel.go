package load

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"baton/internal/core/geometry"
	"baton/internal/lab/kit/sample"
)

// Every package carries these marks, which no node may ever store.
const (
	MarkInContents = "plaintext-of-the-package"
	MarkInNames    = "name-of-the-package"
	MarkInTitle    = "title-of-the-package"
)

const (
	markEvery = 2048
	// Marks stop here, since each costs a write.
	markedBytes = 16 << 20
	// stripedBytes is the least that [SmallStripes] cuts into several stripes.
	stripedBytes = 100_000
)

func (j *job) name() string { return fmt.Sprintf("%s-%d", MarkInNames, j.bytes) }

// write makes j's package at path.
func (j *job) write(path string, seed uint64) (err error) {
	seed = seed<<32 ^ uint64(j.bytes)
	if j.files == 1 {
		err = sample.File(path, j.bytes, seed)
	} else {
		err = sample.Tree(path, j.files, j.bytes, seed)
	}
	if err != nil {
		return err
	}
	return filepath.WalkDir(path, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return mark(path)
	})
}

func mark(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	for at := int64(0); err == nil && at+int64(len(MarkInContents)) <= min(info.Size(), markedBytes); at += markEvery {
		_, err = file.WriteAt([]byte(MarkInContents), at)
	}
	return err
}

// SmallStripes is a plan for the sender that cuts a package into about four
// narrow stripes, as if it were thousands of times larger. One of some megabytes gets many rows.
func SmallStripes(listingBytes, contentBytes int64) (geometry.Geometry, error) {
	const data, rows, stripes, mostPages = 4, 3, 4, 16
	pages := min(max(1, contentBytes/(data*rows*stripes*geometry.Align)), mostPages)
	g := geometry.Geometry{
		ListingBytes: listingBytes, ContentBytes: contentBytes,
		PieceBytes: int(pages) * geometry.Align, Data: data, Parity: 1, StripeRows: rows,
	}
	g.StripeRows = min(max(rows, g.Rows()/stripes), 256)
	return g, g.Validate()
}
