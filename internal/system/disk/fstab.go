package disk

import (
	"os"
	"path/filepath"
	"strings"
)

// AwaitsDrive returns folder, a real path, if it is an empty mount point on which
// the system's table has a drive, and none is mounted. Otherwise it returns "".
func AwaitsDrive(folder string) string {
	table, _ := ReadFile("/etc/fstab") // a system without one awaits none
	if !awaitsDrive(string(table), folder) {
		return ""
	}
	return folder
}

var fstabEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\134`, `\`)

func awaitsDrive(table, folder string) bool {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || filepath.Clean(fstabEscapes.Replace(fields[1])) != folder {
			continue
		}
		entries, err := os.ReadDir(folder)
		return err == nil && len(entries) == 0 && !IsMountPoint(folder)
	}
	return false
}
