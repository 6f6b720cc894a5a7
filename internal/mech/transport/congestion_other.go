//go:build !linux

package transport

import (
	"context"
	"syscall"
)

// Congestion returns "": only Linux lets a program see and choose its congestion control.
func Congestion(context.Context) (string, error) { return "", nil }

func congestionOf(syscall.RawConn) string { return "" }
