package dev

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// runningCommands finds the nodes in dir by their command lines. That also finds a node that has not taken its lock
// yet, or whose folder was deleted while it ran.
func runningCommands(dir string) []int {
	return running(func(args []string) bool {
		parent, name := filepath.Split(args[4])
		return args[2] == "run" && filepath.Clean(parent) == dir && isNodeName(name) && strings.HasPrefix(name, args[1]+"-")
	})
}

// runningPages is the same for the page's server.
func runningPages(dir string) []int {
	return running(func(args []string) bool { return args[2] == pageName && args[4] == filepath.Join(dir, pageName) })
}

// running returns the processes whose fourth word is --dir, and whose words match.
func running(matches func(args []string) bool) (pids []int) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		line, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
		if args := strings.Split(string(line), "\x00"); len(args) >= 5 && args[3] == "--dir" && matches(args) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// lockedBy returns the process that holds the lock on path, or 0 if no visible process does. The process that the
// lock file names is tried first but not trusted, since its id may be an earlier holder's, or from another namespace.
func lockedBy(path string, named int) int {
	lock, err := os.Stat(path)
	if err != nil {
		return 0
	}
	holds := func(pid int) bool {
		process := filepath.Join("/proc", strconv.Itoa(pid))
		open, _ := os.ReadDir(filepath.Join(process, "fdinfo"))
		return slices.ContainsFunc(open, func(fd os.DirEntry) bool {
			if info, _ := os.ReadFile(filepath.Join(process, "fdinfo", fd.Name())); !strings.Contains(string(info), " WRITE ") {
				return false
			}
			file, err := os.Stat(filepath.Join(process, "fd", fd.Name()))
			return err == nil && os.SameFile(file, lock)
		})
	}
	if holds(named) {
		return named
	}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && holds(pid) {
			return pid
		}
	}
	return 0
}
