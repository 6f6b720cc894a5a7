package disk

import (
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// urlScheme matches the start of a URL, such as s3://.
var urlScheme = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]*)://`)

// RefuseURL fails for a URL that was given as a path, and for the near misses s3:bucket and ~/in unless such a
// folder is there. The system would read s3://bucket as a
// local folder called "s3:". The error repeats only the scheme, since the rest may hold a password.
func RefuseURL(path string) error {
	first, _, _ := strings.Cut(filepath.ToSlash(path), "/")
	if _, err := os.Lstat(first); err != nil && !urlScheme.MatchString(path) {
		if strings.HasPrefix(strings.ToLower(first), "s3:") {
			return fault.WithHint(fault.Usage.Errorf("there is no folder %s, and that is no bucket's address", printable.Text(first)),
				"write a bucket as s3://BUCKET/PREFIX, or begin a folder of that name with ./")
		} else if first == "~" {
			return fault.WithHint(fault.Usage.Errorf("the shell has not expanded the ~ in %s", printable.Text(path)),
				"write the whole path, or put a space and no quotes before the ~")
		}
	}
	match := urlScheme.FindStringSubmatch(path)
	if match == nil || filepath.VolumeName(path) != "" { // on Windows, C://in is on a drive
		return nil
	}
	return fault.WithHint(fault.Usage.Errorf("%s://... is a URL, and baton needs the path of a file or folder there", match[1]),
		"name a place on a disk or a mounted share, and copy to or from the URL with that service's own tool")
}

// ResolveParents returns a path with no ".." that leads where path leads. To the system, ".." after a symlink is
// the folder around the symlink's target, while package filepath just drops the symlink's name; the result is safe
// to give to it. Other symlinks stay, and so does a path with no "..". Every path that a user gives passes through
// here, so it also applies [RefuseURL].
func ResolveParents(path string) (string, error) {
	if err := RefuseURL(path); err != nil {
		return "", err
	}
	names := strings.Split(path, "/")
	last := len(names)
	for last > 0 && names[last-1] != ".." {
		last--
	}
	if last == 0 || runtime.GOOS == "windows" { // Windows reads ".." as filepath does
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

// RealPath returns the full path, through no symlink, of what is at path.
func RealPath(path string) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil || filepath.IsAbs(path) {
		return path, err
	}
	here, err := os.Getwd() // the working directory's path may contain a symlink
	if err == nil {
		here, err = filepath.EvalSymlinks(here)
	}
	return filepath.Join(here, path), err
}
