package disk

import (
	"errors"
	"io/fs"
	"os"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// CheckPlace allows a free name, an empty file, or an earlier file of this kind.
func CheckPlace(path, kind string, overwrite bool, isOfKind func() bool) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fault.Local.Wrap(err)
	case !info.Mode().IsRegular():
		return fault.Local.Errorf("%s is in the way, and is no plain file", printable.Text(path))
	case overwrite || info.Size() == 0 || isOfKind():
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s is in the way, and is no %s", printable.Text(path), kind), "choose another name, or add --overwrite")
}
