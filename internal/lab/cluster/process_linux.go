package cluster

import (
	"os"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// running counts a process as gone once only its zombie is left, since its
// parent may never reap it.
func running(pid int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.State != "X" && (stat.State != "Z" || stat.NumThreads > 1)
}

func usageOf(pid int) (Usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := process.NewStatus()
	return Usage{time.Duration(stat.CPUTime() * float64(time.Second)), int64(status.VmHWM)}, err
}

// peakBytes is at least what the parent held when it started the process,
// because the kernel carries that figure over the exec.
func peakBytes(state *os.ProcessState) int64 {
	if usage, ok := state.SysUsage().(*syscall.Rusage); ok {
		return int64(usage.Maxrss) << 10 //nolint:unconvert // it is 32 bits wide on some systems
	}
	return 0
}

func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
