package save

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// A Folder is one that the user has let the page write to. Its paths have slashes, and it is safe for concurrent use.
type Folder interface {
	Name() string
	// List returns the names in the folder at path, or in this one for "".
	List(path string) ([]string, error)
	// Allows reports whether the browser would give something this name.
	Allows(name string) (bool, error)
	// Stat fails with [fs.ErrNotExist] if nothing is at path.
	Stat(path string) (kind listing.Kind, size int64, err error)
	// Make creates an empty file or folder, unless there is one at path.
	Make(path string, kind listing.Kind) error
	// Draft begins new contents for the file at path, which it creates empty if it is missing.
	Draft(path string) (Draft, error)
	// ReadAt fills all of p. It fails with [fs.ErrNotExist] if the file lacks those bytes.
	ReadAt(path string, p []byte, off int64) error
	Remove(path string) error
}

// A Draft is a file's next contents. They are lost with the tab, unless Close has put them in the file's place.
type Draft interface {
	WriteAt(p []byte, off int64) error
	Close() error
	Abort()
}

// sideBySide is how many calls to the browser are under way in a pass over all entries.
const sideBySide = 32

// ErrNames is in the error for a package with names that this browser refuses.
var ErrNames = errors.New("this browser does not allow some of the names")

// eachEntry calls do for all entries, side by side, until one call fails.
func eachEntry(ctx context.Context, l *listing.Listing, do func(i int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(sideBySide)
	for i := 0; i < len(l.Entries) && running.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

var digits = regexp.MustCompile(`[0-9]`)

// checkNames asks the browser, whose rules differ by version and system. One frame stands for its whole sequence.
func checkNames(ctx context.Context, folder Folder, l *listing.Listing) error {
	alike := map[string][]int{}
	shapes := make([]string, len(l.Entries))
	for i := range l.Entries {
		shapes[i] = digits.ReplaceAllLiteralString(l.Base(i), "0")
		alike[shapes[i]] = append(alike[shapes[i]], i)
	}
	var problems tree.Problems
	err := eachEntry(ctx, l, func(i int) error {
		if alike[shapes[i]][0] != i {
			return nil
		}
		allowed, err := folder.Allows(l.Base(i))
		if err == nil && !allowed {
			for _, other := range alike[shapes[i]] {
				problems.Add(l.Path(other), "the browser refuses this name")
			}
		}
		return tree.Failure("look for", l.Path(i), err)
	})
	if refused := problems.Err("nothing was saved"); err == nil && refused != nil {
		return fault.Local.Errorf("%w, so %w", ErrNames, refused)
	}
	return err
}

// A finding is how an entry stands in the folder.
type finding uint8

const (
	absent  finding = iota // or an empty file, which has nothing to lose
	present                // with the entry's kind and size
	blocked                // by something else
)

func find(folder Folder, l *listing.Listing, i int) (finding, string, error) {
	entry := l.Entries[i]
	switch kind, size, err := folder.Stat(l.Path(i)); {
	case errors.Is(err, fs.ErrNotExist):
		return absent, "it is missing", nil
	case err != nil:
		return blocked, "", tree.Failure("look at", l.Path(i), err)
	case kind != entry.Kind:
		return blocked, fmt.Sprintf("it is a %s, and not a %s", kind, entry.Kind), nil
	case size == entry.Size:
		return present, "", nil
	case size == 0:
		return absent, "it is empty", nil
	default:
		return blocked, fmt.Sprintf("it has %d bytes, and not %d", size, entry.Size), nil
	}
}

// survey finds all entries, and notes a problem for each whose finding is not one of the good ones.
func survey(ctx context.Context, folder Folder, l *listing.Listing, good func(finding) bool, problems *tree.Problems) ([]finding, error) {
	found := make([]finding, len(l.Entries))
	look := func(i int) (err error) {
		var why string
		if found[i], why, err = find(folder, l, i); err == nil && !good(found[i]) {
			problems.Add(l.Path(i), why)
		}
		return err
	}
	if err := look(0); err != nil || found[0] != present {
		return found, err
	}
	return found, eachEntry(ctx, l, func(i int) error {
		if i == 0 {
			return nil
		}
		return look(i)
	})
}
