package cluster

import "syscall"

// Windows has no signals that freeze and wake a process, so sending these fails.
const (
	Pause  = syscall.Signal(-1)
	Resume = syscall.Signal(-2)
)

func ownProcessGroup() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}
