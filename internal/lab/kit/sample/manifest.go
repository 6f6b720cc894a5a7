package sample

import (
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// A Manifest describes a file or a tree so that it can be compared after the
// original is gone. It maps each inner path to the entry's type and mode, and
// to a file's size, time and SHA-256 or a symlink's target. It shares no code with
// baton's own listing.
type Manifest map[string]string

// Describe returns the manifest of the file or folder at root.
func Describe(root string) (Manifest, error) {
	manifest := Manifest{}
	return manifest, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		inner, err := filepath.Rel(root, path)
		if err != nil {
			return err
		}
		manifest[inner], err = describe(path, entry)
		return err
	})
}

func describe(path string, entry fs.DirEntry) (string, error) {
	if entry.Type() == fs.ModeSymlink {
		target, err := os.Readlink(path)
		return "link to " + target, err
	}
	info, err := entry.Info()
	if err != nil {
		return "", err
	}
	if !info.Mode().IsRegular() {
		return info.Mode().String(), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return fmt.Sprintf("%s %d bytes at %d %x", info.Mode(), info.Size(), info.ModTime().UnixNano(), hash.Sum(nil)), err
}

// Check returns an error that names the first difference between m and the
// file or folder at root.
func (m Manifest) Check(root string) error {
	found, err := Describe(root)
	if err != nil {
		return err
	}
	for _, paths := range []Manifest{m, found} {
		for _, path := range slices.Sorted(maps.Keys(paths)) {
			if m[path] != found[path] {
				return fmt.Errorf("%q in %s is %q, and should be %q", path, root, found[path], m[path])
			}
		}
	}
	return nil
}
