package dest

// What an update takes out of a package goes into one new folder beside it, under the paths that it had.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

const oldFilesPrefix = listing.OldFilesPrefix

// OldFilesKept says what the folder of [Dest.OldFiles] is.
const OldFilesKept = "this has the files that were removed or given up; look through it for work of your own before you delete it"

// isProved reports whether what gives way was seen to be an earlier version's, or is only an empty folder.
func (s step) isProved() bool { return s.Old == nil || s.Old.Summed || s.Old.Kind == listing.Folder }

// removesFile reports whether a file or symlink gives way, and none takes its place.
func (s step) removesFile() bool {
	return s.Old != nil && s.Old.Kind != listing.Folder && (len(s.New) == 0 || s.New[0].State.Kind == listing.Folder)
}

// OldFiles returns the folder that has what this run, or an earlier one that it resumes, has removed from the package
// or replaced without proof. It returns "" if there is none.
func (d *Dest) OldFiles() string {
	if d.area.closed() {
		return ""
	} else if folder := d.area.oldFiles(); folder != "" {
		if _, err := d.area.dir.Lstat(folder); err == nil {
			return filepath.Join(d.area.dirPath, folder)
		}
	}
	return ""
}

// oldFiles returns the name that the area has noted for its old files. It returns "" if there is none, or if that name
// has gone to something other than a folder.
func (a *area) oldFiles() string {
	noted, _ := a.own.ReadFile(oldFilesNote) // without it they get another folder
	if name := string(noted); strings.HasPrefix(name, oldFilesPrefix) && filepath.Base(name) == name && !a.isNoFolder(name) {
		return name
	}
	return ""
}

// tidy empties the aside folder once all has moved. It may be repeated.
func (u *updater) tidy(ctx context.Context, warn *warner) error {
	err := u.keepOld(ctx, warn, OldFilesKept, func(s step) bool { return s.removesFile() || !s.isProved() })
	if err == nil {
		err = tree.Failure("write", u.path(donePlanName), u.install(movedPlanName, donePlanName))
	}
	if err != nil {
		return errors.Join(err, u.unmarkTree())
	}
	return cmp.Or(u.unmarkTree(), u.clear(asideFolder))
}

// keepOld moves what some steps have set aside into the folder of old files, durably, and names that folder.
func (u *updater) keepOld(ctx context.Context, warn *warner, why string, which func(step) bool) error {
	folder, touched, m := u.oldFiles(), map[string]bool{}, u.newMirror()
	for _, n := range u.stepsAside() {
		if !which(u.steps[n]) {
			continue
		}
		if folder == "" {
			folder = oldFilesPrefix + rand.Text()[:8]
			if err := u.keep(oldFilesNote, []byte(folder)); err != nil {
				return tree.Failure("write", u.path(oldFilesNote), err)
			}
		}
		to, err := u.moveInto(ctx, m, n, folder)
		if err != nil {
			return fault.Local.Wrap(moveFailure(u.volume, "keep", u.shown(storeName(to)), err))
		}
		warn.once(why, u.shown(storeName(folder)))
		for touched[u.inner(asideFolder)] = true; to != "."; to = filepath.Dir(to) {
			touched[filepath.Dir(to)] = true
		}
	}
	return u.syncFolders(ctx, touched)
}

// moveInto moves the old file of step n into folder. If an earlier run has kept something at that path, it uses a
// numbered folder inside.
func (u *updater) moveInto(ctx context.Context, m *mirror, n int, folder string) (to string, err error) {
	const mostRuns = 1000
	name := u.steps[n].Name.local()
	for run, base := 2, folder; run <= mostRuns; run, base = run+1, filepath.Join(folder, strconv.Itoa(run)) {
		to = filepath.Join(base, name)
		if err = m.makeFolder(base, filepath.Dir(name)); err == nil {
			err = u.rename(ctx, u.steps[n], u.aside(n), to)
		}
		if !errors.Is(err, fs.ErrExist) && !errors.Is(err, syscall.ENOTDIR) {
			break
		}
	}
	return to, err
}
