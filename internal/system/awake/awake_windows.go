package awake

import (
	"runtime"

	"golang.org/x/sys/windows"
)

var setThreadExecutionState = windows.NewLazySystemDLL("kernel32.dll").NewProc("SetThreadExecutionState")

// hold keeps a thread for itself, since the request belongs to the thread that made it.
func hold() func() {
	const continuous, systemRequired = 0x80000000, 0x1
	released := make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_, _, _ = setThreadExecutionState.Call(continuous | systemRequired)
		<-released
		_, _, _ = setThreadExecutionState.Call(continuous)
	}()
	return func() { close(released) }
}
