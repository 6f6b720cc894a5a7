//go:build unix

package transport

import "golang.org/x/sys/unix"

// openFileLimit returns how many files and sockets the process may have open.
func openFileLimit() int {
	limit := unix.Rlimit{Cur: 256}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, 1<<20))
}
