package cli

import (
	"os"

	"golang.org/x/sys/windows"
)

// hasKeys reports whether the console holds more than the release of the key that was read last.
func hasKeys(terminal *os.File) bool {
	var events uint32
	return windows.GetNumberOfConsoleInputEvents(windows.Handle(terminal.Fd()), &events) == nil && events > 1
}
