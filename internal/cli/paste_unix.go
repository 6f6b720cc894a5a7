//go:build unix

package cli

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// hasKeys reports whether a read of the terminal would return at once.
func hasKeys(terminal *os.File) bool {
	for {
		var readable unix.FdSet // macOS can't poll a terminal
		readable.Set(int(terminal.Fd()))
		if n, err := unix.Select(int(terminal.Fd())+1, &readable, nil, nil, &unix.Timeval{}); !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}
