//go:build unix

package cluster

import "syscall"

// The signals that freeze and wake a process.
const (
	Pause  = syscall.SIGSTOP
	Resume = syscall.SIGCONT
)

// ownProcessGroup keeps a terminal's interrupt away from the process.
func ownProcessGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
