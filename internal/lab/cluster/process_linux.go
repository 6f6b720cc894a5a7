package cluster

import (
	"errors"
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

func footprintOf(pid int) (Footprint, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Footprint{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	descriptors, err := process.FileDescriptorsLen()
	return Footprint{MemoryBytes: int64(status.RssAnon), Descriptors: descriptors, Threads: stat.NumThreads}, errors.Join(statErr, statusErr, err)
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
