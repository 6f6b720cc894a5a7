//go:build !linux

package cluster

import (
	"errors"
	"os"
	"syscall"
)

func running(pid int) bool {
	process, err := os.FindProcess(pid)
	return err == nil && process.Signal(syscall.Signal(0)) == nil
}

func stopped(int) bool { return true }

func usageOf(int) (Usage, error) { return Usage{}, errors.ErrUnsupported }

func finalPeak(*os.ProcessState) int64 { return 0 }

func dieWithParent() *syscall.SysProcAttr { return nil }
