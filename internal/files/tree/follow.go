package tree

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"baton/internal/core/listing"
)

// Follow returns the tree that has l's name in dir, to be read also after it is moved, until held is closed.
func Follow(dir *os.Root, l *listing.Listing) (t *Tree, held io.Closer, _ error) {
	if l.Entries[0].Kind == listing.Folder {
		top, err := dir.OpenRoot(l.Name)
		if err != nil {
			return nil, nil, err
		}
		return NewIn(top, ".", l), top, nil
	}
	f, err := OpenFile(dir, l.Name, ReadOnly, 0)
	if err != nil {
		return nil, nil, err
	}
	t = NewIn(dir, l.Name, l)
	t.around = heldFile{f}
	return t, f, nil
}

// A heldFile is the Parent of one file that is open for reading, whatever its name.
type heldFile struct{ file *os.File }

func (h heldFile) Lstat(string) (fs.FileInfo, error)   { return h.file.Stat() }
func (heldFile) Readlink(string) (string, error)       { return "", errors.ErrUnsupported }
func (h heldFile) Chmod(_ string, m fs.FileMode) error { return h.file.Chmod(m) }

func (h heldFile) OpenFile(string, int, fs.FileMode) (*os.File, error) { return duplicate(h.file) }
