//go:build !linux && !darwin

package transport

import "syscall"

// tune leaves the socket as it is: only Linux lets a program choose BBR.
func tune(_, _ string, _ syscall.RawConn) error { return nil }
