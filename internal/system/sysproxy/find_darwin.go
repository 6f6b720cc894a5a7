package sysproxy

import (
	"context"
	"os/exec"
	"time"
)

// The system's own library would need cgo, and so a Mac to build the release on.
func init() {
	Find = func(string) string {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		output, _ := exec.CommandContext(ctx, "/usr/sbin/scutil", "--proxy").Output() // no output means no proxy
		return fromScutil(string(output))
	}
}
