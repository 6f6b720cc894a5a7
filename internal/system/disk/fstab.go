package disk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Awaited returns a test of whether a real path is an empty mount point on which
// the system's table has a drive, and none is mounted.
func Awaited() func(folder string) bool { return awaited(readTable()) }

// Due is [Awaited] for the drives that the system mounts as it starts, whatever lies beneath them.
func Due() func(folder string) bool {
	listed := mountPoints(readTable())
	return func(folder string) bool { return listed[folder] && !IsMountPoint(folder) }
}

func readTable() string {
	table, _ := ReadFile("/etc/fstab") // a system without one awaits none
	return string(table)
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

// mountPoints says of each in a table whether the system mounts it as it starts.
func mountPoints(table string) map[string]bool {
	listed := map[string]bool{}
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			listed[filepath.Clean(fstabEscapes.Replace(fields[1]))] = len(fields) < 4 || !slices.Contains(strings.Split(fields[3], ","), "noauto")
		}
	}
	return listed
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
