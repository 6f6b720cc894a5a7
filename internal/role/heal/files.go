package heal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

// files reads a package's contents from wherever the user has them. Every byte is checked against the sender's roots,
// so times, modes, symlinks on the way and other files beside them don't matter. It is safe for concurrent use.
type files struct {
	listing *listing.Listing
	layout  listing.Layout
	places  map[int32]string // the paths that the user has named, by entry
	reads   *tree.Neighbours
}

// openFiles returns [ErrDiffers] unless every file of l that has bytes is at paths, with its size.
func openFiles(ctx context.Context, l *listing.Listing, paths []string, advance func()) (*files, error) {
	readings, failure := readingsOf(l, paths)
	for _, places := range readings {
		f, err := openAt(ctx, l, places, advance)
		if !errors.Is(err, ErrDiffers) {
			return f, err
		}
		failure = cmp.Or(failure, err)
	}
	if inner := filepath.Join(paths[0], l.Name); len(readings) > 0 && exists(inner) {
		failure = fault.WithHint(failure, "did you mean "+printable.Text(inner)+"?")
	}
	return nil, failure
}

// readingsOf returns the entries that paths may stand for, the likelier reading first. Several paths are the entries of the
// package's top folder, as for `send --name`. One is the package, or the only entry of its folder.
func readingsOf(l *listing.Listing, paths []string) ([]map[int32]string, error) {
	switch tops := l.Children()[0]; {
	case len(paths) > 1 && len(tops) == 0:
		return nil, fault.Usage.Errorf("the delivery is one file, and %d paths are named", len(paths))
	case len(paths) > 1:
		var problems tree.Problems
		places := map[int32]string{}
		for _, top := range tops {
			name := l.Entries[top].Name
			if at := slices.IndexFunc(paths, func(path string) bool { return filepath.Base(path) == name }); at >= 0 {
				places[top] = paths[at]
			} else {
				problems.Add(name, "none of the paths has that name")
			}
		}
		if err := problems.Err("some are missing"); err != nil {
			return nil, fmt.Errorf("%w; %s", ErrDiffers, err.Error())
		}
		return []map[int32]string{places}, nil
	case len(tops) != 1:
		return []map[int32]string{{0: paths[0]}}, nil
	case exists(filepath.Join(paths[0], l.Entries[tops[0]].Name)) || filepath.Base(paths[0]) != l.Entries[tops[0]].Name:
		return []map[int32]string{{0: paths[0]}, {tops[0]: paths[0]}}, nil
	default:
		return []map[int32]string{{tops[0]: paths[0]}}, nil
	}
}

// openAt is [openFiles] for one reading of the paths.
func openAt(ctx context.Context, l *listing.Listing, places map[int32]string, advance func()) (*files, error) {
	f := &files{listing: l, layout: l.Layout(), places: places, reads: tree.NewNeighbours(tree.MaxFiles)}
	var problems tree.Problems
	err := tree.Each(ctx, len(l.Entries), func(i int) error {
		defer advance()
		size := l.Entries[i].Size
		if size == 0 {
			return nil
		}
		switch info, err := os.Stat(f.path(i)); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.ENOTDIR):
			problems.Add(f.path(i), "it is missing")
		case err != nil:
			return tree.Failure("examine", f.path(i), err)
		case !info.Mode().IsRegular():
			problems.Add(f.path(i), "it is not a file")
		case info.Size() != size:
			problems.Add(f.path(i), fmt.Sprintf("it has %d bytes, and %d were sent", info.Size(), size))
		}
		return nil
	})
	if differing := problems.Err("these differ"); err == nil && differing != nil {
		err = fmt.Errorf("%w; %s", ErrDiffers, differing.Error())
	}
	return f, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (f *files) path(i int) string {
	if place, named := f.places[int32(i)]; named {
		return place
	}
	entry := &f.listing.Entries[i]
	return filepath.Join(f.path(int(entry.Parent)), entry.Name)
}

// ReadAt implements [endpoint.Reader].
func (f *files) ReadAt(p []byte, off int64) error {
	return f.reads.EachPart(f.layout, p, off, func(i int, part []byte, fileOff int64) error {
		file, err := os.Open(f.path(i))
		if err == nil {
			defer file.Close()
			_, err = file.ReadAt(part, fileOff)
		}
		return tree.Failure("read", f.path(i), err)
	})
}

// name adds the files that have bytes in r to problems.
func (f *files) name(r listing.Range, problems *tree.Problems) {
	nameSpans(f.layout, f.path, r, problems)
}

func nameSpans(layout listing.Layout, path func(entry int) string, r listing.Range, problems *tree.Problems) {
	for span := range layout.Spans(r) {
		problems.Add(path(span.Entry), fmt.Sprintf("bytes %d to %d", span.FileOff, span.FileOff+span.To-span.From))
	}
}
