package disk

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"baton/internal/core/fault"
)

// ResolveParents returns a path with no ".." that leads where path leads. To
// the system, ".." after a link is the folder around the link's target, while
// package filepath just drops the link's name; the result is safe to give to it.
// Other links stay, and so does a path with no "..".
func ResolveParents(path string) (string, error) {
	names := strings.Split(path, "/")
	last := len(names)
	for last > 0 && names[last-1] != ".." {
		last--
	}
	if last == 0 || runtime.GOOS == "windows" { // which reads ".." as filepath does
		return path, nil
	}
	head := strings.Join(names[:last], "/")
	meant, err := os.Stat(head)
	if err != nil {
		return "", fault.Local.Wrap(err)
	}
	dir, err := filepath.Abs(head)
	if literal, missing := os.Stat(dir); missing != nil || !os.SameFile(meant, literal) {
		dir, err = RealPath(head)
	}
	return filepath.Join(slices.Insert(names[last:], 0, dir)...), fault.Local.Wrap(err)
}

// RealPath returns the full path, through no link, of what is at path.
func RealPath(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	here, err := os.Getwd() // which may name a link
	if err == nil {
		here, err = filepath.EvalSymlinks(here)
	}
	return filepath.Join(here, path), err
}
