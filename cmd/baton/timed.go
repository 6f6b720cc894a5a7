//go:build timed

package main

import (
	"os"

	"baton/internal/connect/host"
	"baton/internal/lab/rig/timed"
)

// A build with this tag times every request and job for `batonlab play --table`. It is not for users, since
// that costs a little on every frame. See journal/where-the-time-goes.md.
func init() {
	if file := os.Getenv(timed.Variable); file != "" {
		host.Adapt = timed.NewLog(file).Adapt
	}
}
