//go:build !linux

package web

import (
	"net/netip"
	"runtime"
)

// linksAreSafe holds only for Windows, which shows a command line to no other user.
func linksAreSafe() bool { return runtime.GOOS == "windows" }

// fromOwner can't tell here who has made a connection.
func fromOwner(_, _ netip.AddrPort) bool { return true }
