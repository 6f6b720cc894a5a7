//go:build unix

package dest

import (
	"io"

	"github.com/gofrs/flock"

	"baton/internal/files/tree"
)

// lockFolder keeps other receives out of the folder at path until the result is closed, if the drive allows that.
// taken says that another process has the lock.
func lockFolder(v volume, path string) (_ io.Closer, taken bool) {
	lock := flock.New(path, flock.SetFlag(tree.ReadOnly))
	if locked, err := v.tryLock(lock); !locked {
		return nil, err == nil
	}
	return lock, false
}
