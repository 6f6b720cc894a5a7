//go:build !cgo

package main

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// slackNanoseconds is how late the kernel may end a thread's sleep. While any
// goroutine is busy or waits for a disk, Go's monitor thread sleeps 20 µs at a
// time. At the usual slack of 50 µs that is two thirds of a relay's wake-ups.
const slackNanoseconds = 2_000_000

func init() {
	_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, slackNanoseconds, 0) // a refusal only costs CPU
}
