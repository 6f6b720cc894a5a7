package web

import (
	"cmp"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/bucket"
	"baton/internal/files/objectstore"
	"baton/internal/system/disk"
)

// A place is a local path. JSON can't hold every file name, so a path that the server gave out comes back as Raw. A
// path that the user typed has only Text, whose surrounding spaces are ignored.
type place struct {
	Text string `json:"text"`
	Raw  []byte `json:"raw,omitempty"`
}

func placeOf(path string) place {
	return place{printable.Text(filepath.ToSlash(path)), []byte(path)}
}

var errNoPlace = fault.Usage.Errorf("no file or folder is chosen")

func (p place) typed() string { return cmp.Or(string(p.Raw), strings.TrimSpace(p.Text)) }

// pathOrAddress is [place.path] for the place of a package, which may be in a bucket.
func (p place) pathOrAddress() (string, error) {
	text := p.typed()
	if !objectstore.IsAddress(text) {
		return p.path()
	}
	return bucket.Clean(text)
}

// path returns p as a full path. A ~ at its start is the user's home folder.
func (p place) path() (string, error) {
	path := p.typed()
	if path == "" {
		return "", errNoPlace
	}
	if path == "~" || strings.HasPrefix(filepath.ToSlash(path), "~/") {
		dir, err := os.UserHomeDir()
		if err != nil {
			return "", fault.Local.Wrap(err)
		}
		path = dir + path[1:]
	}
	if err := disk.RefuseURL(path); err != nil {
		return "", err
	} else if !filepath.IsAbs(path) {
		return "", fault.WithHint(fault.Usage.Errorf("%s is no full path", printable.Text(path)), "start it at the top of a drive, or with ~/")
	}
	path, err := disk.ResolveParents(path)
	return filepath.Clean(path), err
}

type folderQuery struct {
	Place  place  `json:"place"`
	Filter string `json:"filter"`
	Offset int    `json:"offset"`
}

type folder struct {
	Trail []localEntry `json:"trail"` // from the top down to the folder itself
	Rows  []localEntry `json:"rows"`
	Total int          `json:"total"`
	// Drives are the root folders of all drives, on a system that has no folder above them.
	Drives []localEntry `json:"drives,omitempty"`
}

type localEntry struct {
	Name     string    `json:"name"`
	Place    place     `json:"place"`
	Folder   bool      `json:"folder"`
	Bytes    int64     `json:"bytes"`
	Modified time.Time `json:"modified,omitzero"`
}

// browse lists one page of a local folder, subfolders first. If the path is not a folder, it lists the nearest folder
// above it. Hidden names appear only if the filter starts with a dot.
func browse(_ context.Context, q folderQuery) (folder, error) {
	if objectstore.IsAddress(strings.TrimSpace(q.Place.Text)) { // a bucket is only typed
		q.Place = place{Text: "~"}
	}
	dir, err := q.Place.path()
	if err != nil {
		return folder{}, err
	}
	for !describe(dir).Folder && filepath.Dir(dir) != dir {
		dir = filepath.Dir(dir)
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return folder{}, fault.Local.Wrap(err)
	}
	wanted := newSearch(q.Filter)
	var folders, files []fs.DirEntry
	for _, e := range entries {
		switch {
		case e.Name()[0] == '.' && !strings.HasPrefix(wanted.text, "."), !wanted.matches(e.Name()):
		case e.IsDir():
			folders = append(folders, e)
		default:
			files = append(files, e)
		}
	}
	found := folder{Trail: trail(dir), Rows: []localEntry{}, Total: len(folders) + len(files)}
	// No drive is accessed, since a lost share or an empty card reader would hold up the list.
	for _, top := range disk.DriveTops() {
		found.Drives = append(found.Drives, localEntry{Name: filepath.VolumeName(top), Place: placeOf(top), Folder: true})
	}
	for _, e := range pageOf(append(folders, files...), q.Offset) {
		found.Rows = append(found.Rows, describe(filepath.Join(dir, e.Name())))
	}
	return found, nil
}

type newFolder struct {
	Place place  `json:"place"`
	Name  string `json:"name"`
}

func makeFolder(_ context.Context, f newFolder) (localEntry, error) {
	dir, err := f.Place.path()
	if err != nil {
		return localEntry{}, err
	}
	name := strings.TrimSpace(f.Name)
	if !filepath.IsLocal(name) || name != filepath.Base(name) {
		return localEntry{}, fault.Usage.Errorf("%s can't be the name of a folder", printable.Text(f.Name))
	}
	path := filepath.Join(dir, name)
	err = os.Mkdir(path, 0o777)
	return describe(path), fault.Local.Wrap(err)
}

// describe follows a symlink, so that a drive behind one can be entered.
func describe(path string) localEntry {
	e := localEntry{Name: printable.Text(filepath.Base(path)), Place: placeOf(path)}
	if info, err := os.Stat(path); err == nil {
		e.Folder, e.Bytes, e.Modified = info.IsDir(), info.Size(), writable(info.ModTime())
	}
	return e
}

// writable returns at, or the zero time if JSON has no form for it.
func writable(at time.Time) time.Time {
	if at = at.UTC(); at.Year() < 1 || at.Year() > 9999 {
		return time.Time{}
	}
	return at
}

func trail(dir string) (steps []localEntry) {
	for ; filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
		steps = append(steps, localEntry{Name: printable.Text(filepath.Base(dir)), Place: placeOf(dir), Folder: true})
	}
	steps = append(steps, localEntry{Name: placeOf(dir).Text, Place: placeOf(dir), Folder: true})
	slices.Reverse(steps)
	return steps
}
