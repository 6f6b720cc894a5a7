package program

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// killedBy is what a shell adds to the number of the signal that has ended a process.
const killedBy = 128

// superviseAsInit does the duty of process 1, as in a container, which inherits every orphan. It runs the
// command again as its child, passes signals on, and reaps whatever ends. The command's own process can't
// do that, since it would take the exit codes of its hooks from those who wait for them.
func superviseAsInit() (code int, supervised bool) {
	if os.Getpid() != 1 {
		return 0, false
	}
	signals := make(chan os.Signal, 16)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2)
	child, err := startAgain()
	if err != nil {
		fmt.Fprintln(os.Stderr, "baton: start the command below process 1:", err)
		return 1, true
	}
	go func() {
		for s := range signals {
			_ = child.Signal(s) // it may just have ended
		}
	}()
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err != nil && !errors.Is(err, syscall.EINTR):
			return 1, true
		case pid == child.Pid && status.Signaled():
			return killedBy + int(status.Signal()), true
		case pid == child.Pid:
			return status.ExitStatus(), true
		}
	}
}

// startAgain gives the child its own process group, and the terminal if this process has it. Otherwise
// a Ctrl-C would reach the child twice, and the second would kill it.
func startAgain() (*os.Process, error) {
	self, err := os.Executable()
	if err != nil { // a bare root has no /proc
		if self, err = exec.LookPath(os.Args[0]); err != nil {
			return nil, err
		}
	}
	own := &syscall.SysProcAttr{}
	if group, err := unix.IoctlGetInt(0, unix.TIOCGPGRP); err != nil {
		own.Setpgid = true
	} else if group == 1 { // any other group lies outside the namespace, so the terminal could not be given back to it
		own.Foreground = true
	}
	return os.StartProcess(self, os.Args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}, Sys: own})
}
