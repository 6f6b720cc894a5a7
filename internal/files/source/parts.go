package source

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
	"baton/internal/system/disk"
)

// gatheredMode is that of a folder which exists only in the package.
const gatheredMode = 0o755

// A part is a file or folder that the user named.
type part struct {
	path, name string // its real path, and the name that it arrives under
	given      string // the full path by which it was named
	mode       os.FileMode
}

// gather returns the walker of a folder called name that holds the paths.
func gather(name string, paths []string) (walker, error) {
	w := walker{name: name}
	if err := (&listing.Listing{Name: name, Entries: []listing.Entry{{Kind: listing.Folder}}}).Validate(); err != nil {
		return w, fault.Usage.Errorf("%.80q can't be a folder's name: %w", name, err)
	}
	for _, path := range paths {
		p, err := findPart(path)
		if err != nil {
			return w, err
		}
		if slices.ContainsFunc(w.parts, func(other part) bool { return other.name == p.name }) {
			return w, fault.WithHint(fault.Usage.Errorf("two of the paths are called %s", printable.Text(p.name)), "send the folder above one of them")
		}
		w.parts = append(w.parts, p)
	}
	if err := refuseNested(w.parts); err != nil {
		return w, err
	}
	slices.SortFunc(w.parts, func(a, b part) int { return cmp.Compare(a.name, b.name) })
	return w, nil
}

// refuseNested refuses a path that lies inside another. Nobody wants a file twice, and that is what a shell makes of
// --exclude *.xlsx: all matches but the first become paths to send.
func refuseNested(parts []part) error {
	named := map[string]bool{}
	for _, p := range parts {
		named[p.given] = true
	}
	for _, p := range parts {
		for inner, above := p.given, filepath.Dir(p.given); above != inner; inner, above = above, filepath.Dir(above) {
			if named[above] {
				return fault.WithHint(fault.Usage.Errorf("%s is among the paths to send, and so is the folder around it, %s", printable.Text(p.given), printable.Text(above)),
					"to leave files out, give each pattern its own --exclude, in quotes")
			}
		}
	}
	return nil
}

// looksExpanded reports whether a pattern is the path of a file that has the extension of a named path beside it.
func (w walker) looksExpanded(pattern string) bool {
	full, _ := filepath.Abs(pattern) // after an error, no path is beside it
	_, err := os.Lstat(pattern)
	return err == nil && w.gathered() && filepath.Ext(full) != "" && slices.ContainsFunc(w.parts, func(p part) bool {
		return filepath.Dir(p.given) == filepath.Dir(full) && filepath.Ext(p.given) == filepath.Ext(full)
	})
}

// gathered reports whether the user named several paths, so that the package's top folder does not exist on disk.
func (w walker) gathered() bool { return w.top == "" }

// findPart follows a symlink at path, since the user named it.
func findPart(path string) (p part, err error) {
	if path == "" {
		return p, fault.Usage.Errorf("the path to send is empty")
	}
	if p.path, err = disk.RealPath(path); err != nil {
		if info, unseen := os.Stat(path); unseen == nil && tree.KindOf(info.Mode()) == 0 { // as /dev/stdin may be
			err = special(info.Mode())
		}
		return p, tree.Failure("send", path, err)
	}
	p.given, _ = filepath.Abs(path) // RealPath has done the same
	if p.name = filepath.Base(path); p.name == "." || p.name == ".." {
		p.name = filepath.Base(p.path)
	}
	if p.name == string(filepath.Separator) {
		p.name = disk.DriveName(p.path)
	}
	if p.name == "" {
		return p, fault.Usage.Errorf("%s has no name to arrive under; send a folder in it", printable.Text(path))
	}
	info, err := os.Lstat(p.path)
	if err != nil {
		return p, tree.Failure("send", path, err)
	}
	if p.mode = info.Mode().Type(); tree.KindOf(p.mode) == 0 {
		return p, tree.Failure("send", path, special(p.mode))
	}
	return p, nil
}
