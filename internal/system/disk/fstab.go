package disk

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Awaited returns a function that reports whether a real path is an empty folder on which /etc/fstab has a drive that
// is not mounted.
func Awaited() func(folder string) bool { return awaited(readTable()) }

// Due is like [Awaited], but only for the drives that the system mounts at boot, and whether or not the mount point
// is empty.
func Due() func(folder string) bool {
	listed := mountPoints(readTable())
	return func(folder string) bool { return listed[folder] && !IsMountPoint(folder) }
}

func readTable() string {
	table, _ := ReadFile("/etc/fstab") // a system without the file expects no drive
	return string(table)
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// mountPoints maps each mount point in an fstab to whether the system mounts it at boot.
func mountPoints(table string) map[string]bool {
	listed := map[string]bool{}
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			listed[realMountPoint(filepath.Clean(fstabEscapes.Replace(fields[1])))] = len(fields) < 4 || !slices.Contains(strings.Split(fields[3], ","), "noauto")
		}
	}
	return listed
}

// realMountPoint follows the symlinks in a path, as mount(8) does, unless they lead through a share that hangs.
func realMountPoint(path string) string {
	const patience = time.Second
	resolved, _ := AskWithin(path, patience, func() string { return followLinks(path) })
	return cmp.Or(resolved, path)
}

// followLinks asks nothing of a drive that the path names directly.
func followLinks(path string) string {
	folder, name := filepath.Split(path)
	if _, err := os.Readlink(path); err == nil {
		folder, name = path, ""
	}
	if resolved, err := filepath.EvalSymlinks(folder); err == nil && filepath.IsAbs(path) {
		return filepath.Join(resolved, name)
	}
	return path
}

func awaited(table string) func(folder string) bool {
	listed := mountPoints(table)
	return func(folder string) bool {
		if _, has := listed[folder]; !has {
			return false
		}
		entries, err := os.ReadDir(folder)
		return err == nil && len(entries) == 0 && !IsMountPoint(folder)
	}
}
