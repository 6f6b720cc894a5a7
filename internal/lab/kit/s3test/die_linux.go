package s3test

import (
	"os/exec"
	"syscall"
)

// dieWithTest has the system kill a server when the thread that starts it ends.
func dieWithTest(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
