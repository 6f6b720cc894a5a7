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

// stopped does not wait for a thread that waits for the disk. Once one thread has stopped, that one stops after its call.
func stopped(pid int) (some bool) {
	threads, _ := procfs.AllThreads(pid) // a process that has ended has none
	for _, thread := range threads {
		stat, err := thread.Stat()
		if err != nil || stat.State != "T" && stat.State != "D" {
			return false
		}
		some = some || stat.State == "T"
	}
	return some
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

// finalPeak returns an ended process's peak memory, or 0 if that is hidden: the
// kernel starts a child's figure at its parent's, so only a higher one is its own.
func finalPeak(state *os.ProcessState) int64 {
	usage, ok := state.SysUsage().(*syscall.Rusage)
	parent, err := usageOf(os.Getpid())
	if !ok || err != nil {
		return 0
	}
	if peak := int64(usage.Maxrss) << 10; peak > parent.PeakBytes { //nolint:unconvert // it is 32 bits wide on some systems
		return peak
	}
	return 0
}

// dieWithParent also starts a session, as `baton dev up` does for each node. Linux may share the
// cores out by session, and all the commands of the caller's would then get the time of one node.
func dieWithParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
}
