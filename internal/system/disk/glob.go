package disk

import (
	"errors"
	"io/fs"
	"path"
	"strings"
)

// Glob is [fs.Glob], but fails on a folder that can't be listed, which fs.Glob takes for an empty folder.
func Glob(files fs.FS, pattern string) ([]string, error) {
	found := []string{"."}
	for part := range strings.SplitSeq(pattern, "/") {
		var below []string
		for _, dir := range found {
			if info, err := fs.Stat(files, dir); errors.Is(err, fs.ErrNotExist) || err == nil && !info.IsDir() {
				continue
			}
			entries, err := fs.ReadDir(files, dir)
			if err != nil {
				return nil, err
			}
			for _, entry := range entries {
				if matches, err := path.Match(part, entry.Name()); err != nil {
					return nil, err
				} else if matches {
					below = append(below, path.Join(dir, entry.Name()))
				}
			}
		}
		found = below
	}
	return found, nil
}
