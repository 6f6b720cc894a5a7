//go:build !linux

package transport

import "context"

// Congestion returns "": only Linux lets a program see and choose its congestion control.
func Congestion(context.Context) (string, error) { return "", nil }
