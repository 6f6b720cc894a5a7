//go:build !linux

package web

import (
	"net/netip"
	"runtime"
)

// loginURLsAreSafe holds only for Windows, which shows a command line to no other user.
func loginURLsAreSafe() bool { return runtime.GOOS == "windows" }

// fromOwner can't tell here who has made a connection.
func fromOwner(_, _ netip.AddrPort) bool { return true }
