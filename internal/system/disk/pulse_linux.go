package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// deviceWork returns how many requests dir's block device has answered, and whether some are waiting.
// Both are zero where no one device is known, as on Btrfs.
func deviceWork(dir string) (served uint64, busy bool) {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return 0, false
	}
	device := uint64(stat.Dev) //nolint:unconvert // its type differs between processors
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	var reads, writes, waiting, other uint64
	_, _ = fmt.Sscan(string(text), &reads, &other, &other, &other, &writes, &other, &other, &other, &waiting)
	return reads + writes, waiting > 0
}
