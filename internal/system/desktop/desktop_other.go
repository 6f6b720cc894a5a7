//go:build !windows

// Package desktop hands addresses to the user's own programs.
package desktop

import (
	"context"
	"os/exec"
	"runtime"
)

// Open shows url in the default browser. It may not return until that is closed.
func Open(url string) error {
	opener := "xdg-open"
	if runtime.GOOS == "darwin" {
		opener = "open"
	}
	return exec.CommandContext(context.Background(), opener, url).Run() // the browser outlives the command
}
