//go:build !linux

package program

// superviseAsInit has nothing to do here, where no program but the system's own is process 1.
func superviseAsInit() (code int, supervised bool) { return 0, false }
