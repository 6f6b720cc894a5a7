package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// neverThere is a name that no package may have.
const neverThere = ".baton-none.partial"

// A Pulse tells whether the disk under a folder still works. It is for long system calls that show no progress.
type Pulse struct {
	Dir string

	served uint64 // the requests that its device had answered at the last beat
}

// Beats reports whether the disk works. It does not return while the file system is frozen or its server is
// silent. It is false if the device has requests, and has answered none since the last call.
func (p *Pulse) Beats() bool {
	dir := Nearest(p.Dir)
	_, _ = Free(dir)                              // no cache of a share answers this, and an error is an answer too
	_ = os.Remove(filepath.Join(dir, neverThere)) // it changes nothing, but waits like any change
	before := p.served
	var busy bool
	p.served, busy = deviceWork(dir)
	return !busy || p.served != before
}

// Nearest returns dir, or the first folder above it that is there.
func Nearest(dir string) string {
	for dir = filepath.Clean(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return dir
}
