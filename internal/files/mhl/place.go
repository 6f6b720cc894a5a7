package mhl

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// CheckPlace reports whether l can go to file, for a package that is or
// will be at top. It may replace only a list with the same comment.
func (l List) CheckPlace(file string, tops ...string) error {
	for _, top := range tops {
		if err := checkOutside(file, top); err != nil {
			return err
		}
	}
	if err := l.checkFree(file); err != nil {
		return err
	}
	return l.Check()
}

func checkOutside(file, top string) error {
	realFile, fileErr := realPath(file)
	realTop, topErr := realPath(top)
	if err := errors.Join(fileErr, topErr); err != nil {
		return fault.Local.Wrap(err)
	}
	if within(listing.Fold(realFile), listing.Fold(realTop)) { // the drive may ignore case
		return fault.WithHint(fault.Usage.Errorf("the hash list would be part of %s, which stays as it was sent", printable.Text(top)), "put it beside that")
	}
	if folder := filepath.Dir(realFile); !within(realTop, folder) { // which a receive makes
		if _, err := os.Stat(folder); err != nil {
			return fault.Local.Wrap(err)
		}
	}
	return nil
}

func (l List) checkFree(file string) error {
	if err := disk.CheckPlace(file, "hash list of this delivery", false, func() bool { return wrote(file, l.Comment) }); err != nil {
		return fault.WithHint(err, "choose another name for the hash list")
	}
	return nil
}

func within(path, folder string) bool {
	inner, err := filepath.Rel(folder, path)
	return err == nil && filepath.IsLocal(inner)
}

// wrote reports whether file is a list that was saved with this comment.
func wrote(file, comment string) bool {
	f, err := os.Open(file)
	if err != nil {
		return false
	}
	defer f.Close()
	start, _ := io.ReadAll(io.LimitReader(f, 2<<10))
	return strings.HasPrefix(string(start), opening) && strings.Contains(string(start), "<comment>"+comment+"</comment>")
}

// realPath returns path from the root and through no symlink, as far as it exists.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(path) != path {
		resolved, err = realPath(filepath.Dir(path))
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}
