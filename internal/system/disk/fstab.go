package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// Awaited returns a test of whether a real path is an empty mount point on which
// the system's table has a drive, and none is mounted.
func Awaited() func(folder string) bool {
	table, _ := ReadFile("/etc/fstab") // a system without one awaits none
	return awaited(string(table))
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

func awaited(table string) func(folder string) bool {
	listed := map[string]bool{}
	for line := range strings.Lines(table) {
		if fields := strings.Fields(line); len(fields) >= 2 && !strings.HasPrefix(fields[0], "#") {
			listed[filepath.Clean(fstabEscapes.Replace(fields[1]))] = true
		}
	}
	return func(folder string) bool {
		if !listed[folder] {
			return false
		}
		entries, err := os.ReadDir(folder)
		return err == nil && len(entries) == 0 && !IsMountPoint(folder)
	}
}
