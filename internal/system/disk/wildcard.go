package disk

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// ExpandWildcards replaces each path that has * or ? by those that it matches, as `dir` lists them on
// Windows: in any case, with brackets as plain characters, and without what is hidden. No name there can
// hold either character. A path that matches nothing is an error.
func ExpandWildcards(paths []string) (all []string, _ error) {
	for _, given := range paths {
		found, err := expand(given)
		if err != nil {
			return nil, fault.Local.Wrap(err)
		} else if len(found) == 0 {
			return nil, fault.Local.Errorf("nothing matches %s", printable.Text(given))
		}
		all = append(all, found...)
	}
	return all, nil
}

func expand(given string) (found []string, _ error) {
	if !strings.ContainsAny(given[len(filepath.VolumeName(given)):], "*?") { // a volume may start with \\?\
		return []string{given}, nil
	}
	given = filepath.Clean(given)
	folders, err := expand(filepath.Dir(given))
	if err != nil {
		return nil, err
	}
	pattern := filepath.Base(given)
	for _, folder := range folders {
		if info, err := os.Stat(folder); err == nil && !info.IsDir() {
			continue
		}
		entries, err := os.ReadDir(folder)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if matchesName(pattern, entry) {
				found = append(found, filepath.Join(folder, entry.Name()))
			}
		}
	}
	return found, nil
}

func matchesName(pattern string, entry fs.DirEntry) bool {
	pattern, name := strings.ToUpper(strings.ReplaceAll(pattern, "[", `\[`)), strings.ToUpper(entry.Name())
	if strings.HasSuffix(pattern, ".*") && !strings.Contains(name, ".") {
		name += "." // so *.* means everything
	}
	matches, _ := path.Match(pattern, name) // with its brackets escaped, no pattern is malformed
	return matches && (!strings.ContainsAny(pattern, "*?") || !isHidden(entry))
}
