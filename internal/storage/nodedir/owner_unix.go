//go:build unix

package nodedir

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"baton/internal/core/fault"
)

// ActAsOwner makes a process that runs as root continue as the user who owns the node in dir, or else the nearest
// folder above it. What it writes is then that user's, as the node needs, and that user's settings can't lead it
// anywhere else.
func ActAsOwner(dir string) error {
	if os.Geteuid() != 0 {
		return nil
	}
	path, err := filepath.Abs(identityPath(dir, ""))
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	for ; err != nil && path != filepath.Dir(path); info, err = os.Stat(path) {
		path = filepath.Dir(path)
	}
	if err != nil {
		return fault.Local.Wrap(err)
	}
	owner := info.Sys().(*syscall.Stat_t)
	if owner.Uid == 0 {
		return nil
	}
	if err := errors.Join(syscall.Setgroups(groupsOf(owner.Uid)), syscall.Setegid(int(owner.Gid)), syscall.Seteuid(int(owner.Uid))); err != nil {
		return fault.Local.Errorf("act as user %d, who owns %s: %w", owner.Uid, path, err)
	}
	return nil
}

// groupsOf returns none for a user whom the system does not know.
func groupsOf(uid uint32) (groups []int) {
	if u, err := user.LookupId(fmt.Sprint(uid)); err == nil {
		ids, _ := u.GroupIds()
		for _, id := range ids {
			if group, err := strconv.Atoi(id); err == nil {
				groups = append(groups, group)
			}
		}
	}
	return groups
}

// AsCaller undoes [ActAsOwner] during work, for a file that the command's caller has named.
func AsCaller(work func() error) error {
	owner := os.Geteuid()
	if os.Getuid() != 0 || owner == 0 {
		return work()
	}
	if err := syscall.Seteuid(0); err != nil {
		return err
	}
	return errors.Join(work(), syscall.Seteuid(owner))
}

// IsRoots reports whether path itself, and not what it may link to, belongs to root.
func IsRoots(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Sys().(*syscall.Stat_t).Uid == 0
}
