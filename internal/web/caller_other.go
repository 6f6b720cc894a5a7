//go:build !linux

package web

import (
	"net/netip"
	"runtime"
)

// loginURLsAreSafe is true only on Windows, which does not show a command line to other users.
func loginURLsAreSafe() bool { return runtime.GOOS == "windows" }

// fromOwner accepts every connection, since on these systems baton can't tell who made it.
func fromOwner(_, _ netip.AddrPort) bool { return true }
