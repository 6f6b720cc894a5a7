//go:build !cgo

package main

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// slackNanoseconds is how late the kernel may end a sleep of a node's threads. While any
// goroutine is busy or waits for a disk, Go's monitor thread sleeps 20 µs at a
// time. At the usual slack of 50 µs that is two thirds of a relay's wake-ups.
//
// Users' commands keep the usual slack. A thread also sleeps 3 µs before it takes a
// goroutine from a busy one, so a fast transfer would find its cores 2 ms late.
const slackNanoseconds = 2_000_000

func init() {
	if len(os.Args) > 2 && os.Args[2] == "run" {
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, slackNanoseconds, 0) // a refusal only costs CPU
	}
}
