package dev

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/core/fault"
	"baton/internal/storage/nodedir"
	"baton/internal/system/wait"
)

// Down kills every node of the cluster in dir, however it was started and even
// if it is paused, and returns how many once they are gone. It keeps their files.
//
// It does not trust the process ids in cluster.json, which may be a stranger's
// by now. A node is the process that holds its folder's lock, or runs its command.
func Down(ctx context.Context, dir string) (int, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return 0, err
	}
	killed, err := stop(ctx, func() []int { return append(lockHolders(dir), runningCommands(dir)...) })
	err = cmp.Or(err, stopPage(ctx, dir))
	if _, missing := os.Stat(filepath.Join(dir, clusterFile)); err == nil && missing != nil && killed == 0 {
		return 0, fault.Local.Errorf("%s holds no cluster: %w", dir, missing)
	}
	return killed, err
}

func stopPage(ctx context.Context, dir string) error {
	_, err := stop(ctx, func() []int { return append(holderOf(filepath.Join(dir, pageName)), runningPages(dir)...) })
	return err
}

// stop kills the processes that find returns, until it returns none.
func stop(ctx context.Context, find func() []int) (int, error) {
	killed := map[int]bool{}
	for before := []int(nil); ; {
		now := find()
		if len(now) == 0 {
			return len(killed), nil
		}
		// Outside Linux, a lock file briefly still names its previous holder, so a process is killed only once it has
		// been seen twice.
		for _, pid := range now {
			if pid > 0 && slices.Contains(before, pid) {
				if err := kill(pid); err != nil {
					return len(killed), err
				}
				killed[pid] = true
			}
		}
		before = now
		if err := wait.Sleep(ctx, 2*pollEvery); err != nil {
			return len(killed), err
		}
	}
}

// successorMark follows the node's name in the folder name of a node that has replaced another.
const successorMark = "-after-"

func isNodeName(name string) bool {
	name, _, _ = strings.Cut(name, successorMark)
	role, number, _ := strings.Cut(name, "-")
	return slices.Contains([]nodedir.Role{nodedir.Relay, nodedir.Record, nodedir.Gateway}, nodedir.Role(role)) && number != "" && strings.Trim(number, "0123456789") == ""
}

func lockHolders(dir string) (pids []int) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if isNodeName(entry.Name()) {
			pids = append(pids, holderOf(filepath.Join(dir, entry.Name()))...)
		}
	}
	return pids
}

// holderOf returns the process that has a node's folder open, if there is one.
func holderOf(dir string) []int {
	if holder, running := nodedir.Running(dir); running {
		return []int{lockedBy(nodedir.LockPath(dir), holder.PID)}
	}
	return nil
}

func kill(pid int) error {
	process, err := os.FindProcess(pid)
	if err != nil {
		return nil //nolint:nilerr // it has just ended
	}
	defer process.Release() //nolint:errcheck // nothing is left to do
	if err := process.Kill(); os.IsPermission(err) {
		return err
	}
	return nil
}
