package transport

import "syscall"

// tune only bounds the unsent bytes: macOS lets no program choose BBR.
func tune(_, _ string, conn syscall.RawConn) error { return conn.Control(boundUnsent) }
