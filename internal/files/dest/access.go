package dest

// A file is often private only because a folder above it is. So each folder among the old files lets in the same
// users as the folder of the package that it stands for, or only its owner if an access list has a say in that.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"baton/internal/files/tree"
)

// An access says who could enter a folder of the package when its update began.
type access struct {
	_     struct{} `cbor:",toarray"`
	Name  storedName
	Mode  fs.FileMode
	Group int
}

// accessAbove returns the access to each folder that has something which gives way.
func (u *updater) accessAbove() (all []access) {
	seen := map[string]bool{".": true}
	for _, s := range u.steps {
		for folder := filepath.Dir(s.Name.local()); s.Old != nil && !seen[folder]; folder = filepath.Dir(folder) {
			seen[folder] = true
			if info, err := u.dir.Lstat(folder); err == nil && info.IsDir() { // or else its stand-in is private
				all = append(all, access{Name: storeName(folder), Mode: u.unlessListed(folder, info.Mode()&^fs.ModeType), Group: groupOf(info)})
			}
		}
	}
	return all
}

// A mirror makes the folders among the old files.
type mirror struct {
	*area
	access map[string]access // by the name in the package; the plans of commit f6dab36 have none
	made   map[string]bool
}

func (u *updater) newMirror() *mirror {
	m := &mirror{u.area, map[string]access{}, map[string]bool{".": true}}
	for _, a := range u.plan.Access {
		m.access[a.Name.local()] = a
	}
	return m
}

// makeFolder makes what stands for a folder of the package under base. It follows no symlink.
func (m *mirror) makeFolder(base, folder string) (err error) {
	name, mode := filepath.Join(base, folder), fs.FileMode(0o700)
	switch {
	case m.made[name]:
		return nil
	case folder == ".":
		mode, err = 0o777, m.makeFolder(filepath.Dir(base), ".")
	default:
		err = m.makeFolder(base, filepath.Dir(folder))
	}
	if err != nil {
		return err
	}
	err = m.dir.Mkdir(name, mode)
	if errors.Is(err, fs.ErrExist) {
		if err = nil; m.isNoFolder(name) {
			err = syscall.ENOTDIR
		}
	} else if a, known := m.access[folder]; known && err == nil {
		m.grant(name, a)
	}
	m.made[name] = err == nil
	return err
}

// grant opens a private folder as far as it can. Not every drive has groups or modes.
func (m *mirror) grant(name string, a access) {
	if m.dir.Lchown(name, -1, a.Group) != nil {
		a.Mode &^= 0o070
	}
	_ = m.dir.Chmod(name, m.unlessListed(name, a.Mode)|0o700) // it may have inherited a list
}

// unlessListed returns only the owner's part of mode if a folder has an access list. The group's bits are then the
// list's mask, and the others' may not hold for all others.
func (a *area) unlessListed(folder string, mode fs.FileMode) fs.FileMode {
	listed := true
	_ = withFile(a.dir, folder, tree.ReadOnly, func(f *os.File) error { // one that can't be opened may have a list
		listed = hasAccessList(f)
		return nil
	})
	if listed {
		return mode &^ 0o077
	}
	return mode
}

// isNoFolder reports whether something other than a folder has a name in the destination.
func (a *area) isNoFolder(name string) bool {
	info, err := a.dir.Lstat(name)
	return err == nil && !info.IsDir()
}
