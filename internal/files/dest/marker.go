package dest

// After a kill, a user may empty the half-updated folder, or give its name to another. Its files can't tell the two
// apart. So the folder holds an empty hidden file, the marker, for as long as the plan lasts. Unlike an inode number,
// that works on any drive, and is copied with the folder.

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"baton/internal/files/tree"
)

// markTree puts a marker into the folder to update, unless the plan moves nothing, or all of it.
func (u *updater) markTree() error {
	top, last := u.plan.Top.local(), len(u.steps)-1
	if last < 0 || u.steps[last].Name.local() == top {
		return nil
	}
	return tree.Failure("write in", u.shown(u.plan.Top), u.markOutermost(filepath.Dir(u.steps[last].Name.local())))
}

// markOutermost marks the first folder that allows it, from the top down to folder, since only those that change need
// be writable. If that one is cut, it could not be removed from its parent anyway.
func (u *updater) markOutermost(folder string) error {
	if parent := filepath.Dir(folder); parent != "." {
		if err := u.markOutermost(parent); !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return u.putMarker(folder)
}

// putMarker notes the marker's path in the area first, so that none is left that nobody knows of. It is named like
// partial data, so a send skips it, and it is no extra file.
func (a *area) putMarker(folder string) error {
	marker := filepath.Join(folder, ".baton-update-"+rand.Text()[:12]+".partial")
	if err := a.keep(markerNote, storeName(marker)); err != nil {
		return err
	}
	f, err := a.volume.openFile(a.dir, marker, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	} else if err := errors.Join(a.volume.syncOpen(f), f.Close()); err != nil {
		return err
	}
	return a.volume.syncFolder(a.dir, folder)
}

// marker returns the marker's path in the destination, or "" if none is noted, and whether it is there.
func (a *area) marker() (name string, there bool, _ error) {
	noted, err := a.own.ReadFile(markerNote)
	if name = storedName(noted).local(); err == nil && name != "" {
		_, err = a.dir.Lstat(name)
	}
	if isNameless(err) || errors.Is(err, syscall.ENOTDIR) {
		return name, false, nil
	}
	return name, err == nil && name != "", tree.Failure("examine", filepath.Join(a.dirPath, name), err)
}

// unmarkTree removes the marker, unless a plan needs it.
func (a *area) unmarkTree() error {
	if planned, err := a.has(planName); planned || err != nil {
		return err
	}
	marker, there, err := a.marker()
	if there {
		if err = a.dir.Remove(marker); err == nil {
			err = a.volume.syncFolder(a.dir, filepath.Dir(marker))
		}
		err = tree.Failure("remove", filepath.Join(a.dirPath, marker), err)
	}
	if err != nil {
		return err
	}
	return a.clear(markerNote)
}
