package dev

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// runningCommands finds the nodes in dir by their arguments. That also finds one
// that has not taken its lock yet, or whose folder was deleted under it.
func runningCommands(dir string) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		line, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
		args := strings.Split(string(line), "\x00")
		if len(args) < 5 || args[2] != "run" || args[3] != "--dir" {
			continue
		}
		if parent, name := filepath.Split(args[4]); filepath.Clean(parent) == dir && isNodeName(name) && strings.HasPrefix(name, args[1]+"-") {
			pids = append(pids, pid)
		}
	}
	return pids
}
