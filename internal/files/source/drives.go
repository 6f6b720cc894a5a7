package source

import (
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/listing"
	"baton/internal/system/disk"
)

// MountPoints returns the folders in the source, and around it, on which a
// drive was mounted during the scan.
func (s *Source) MountPoints() []string { return s.mounts }

func (s *Source) findMountPoints() {
	note := func(folder string) {
		if !slices.Contains(s.mounts, folder) && disk.IsMountPoint(folder) {
			s.mounts = append(s.mounts, folder)
		}
	}
	seen := map[string]bool{}
	for _, root := range s.Roots() {
		for folder := filepath.Dir(root); folder != filepath.Dir(folder) && !seen[folder]; folder = filepath.Dir(folder) {
			seen[folder] = true
			note(folder)
		}
	}
	for folder := range s.Folders() {
		note(folder)
		s.walker.advance()
	}
	s.mounting = mounting(slices.Concat(s.mounts, s.mountedFiles()))
}

// mountedFiles returns the listed files that are mount points themselves, as containers make them.
func (s *Source) mountedFiles() (paths []string) {
	mounts, _ := mountPoints() // without that list, only the folders count
	names := map[string]bool{}
	for path := range mounts {
		names[filepath.Base(path)] = true
	}
	for i, e := range s.listing.Entries {
		if e.Size > 0 && (names[e.Name] || s.tree.Grafted(i) != "") && mounts[s.tree.RealPath(i)] {
			paths = append(paths, s.tree.RealPath(i))
		}
	}
	return paths
}

// Around returns the folders above the source, as far as they are on its own drives.
func (s *Source) Around() (folders []string) {
	for _, folder := range s.Roots() {
		for !slices.Contains(s.mounts, folder) && filepath.Dir(folder) != filepath.Dir(filepath.Dir(folder)) {
			folder = filepath.Dir(folder)
			folders = append(folders, folder)
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

// Folders returns the real paths of the folders that the scan has listed.
func (s *Source) Folders() iter.Seq[string] {
	return func(yield func(string) bool) {
		for i, e := range s.listing.Entries {
			if e.Kind == listing.Folder && (i > 0 || !s.walker.gathered()) && !yield(s.tree.RealPath(i)) {
				return
			}
		}
	}
}

// Unmounted returns a mount point of an earlier scan that lies in or above this source and has no drive now, or "".
func (s *Source) Unmounted(earlier []string) string {
	for _, folder := range earlier {
		bears := slices.ContainsFunc(s.Roots(), func(top string) bool { return within(folder, top) || within(top, folder) })
		if bears && !slices.Contains(s.mounts, folder) && !disk.IsMountPoint(folder) {
			return folder
		}
	}
	return ""
}

// within reports whether path is dir or lies below it. Both must be absolute and clean.
func within(dir, path string) bool {
	const slash = string(filepath.Separator)
	return strings.HasPrefix(path+slash, strings.TrimSuffix(dir, slash)+slash)
}
