package program

import (
	"bufio"
	"os"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"
)

func init() { cobra.MousetrapHelpText = "" } // or cobra would only say to open cmd.exe

// DoubleClicked reports whether Windows' Explorer has started the program with no arguments.
func DoubleClicked() bool { return len(os.Args) == 1 && mousetrap.StartedByExplorer() }

// RunInOwnWindow is like [Run], with args, in a window that closes with the process. After an error it waits for
// Enter, so that the user can read the message.
func RunInOwnWindow(root *cobra.Command, args ...string) int {
	root.SetArgs(args)
	code := Run(root)
	if code != 0 && code != Interrupted {
		_, _ = os.Stderr.WriteString("Press Enter to close this window.\n")
		bufio.NewScanner(os.Stdin).Scan()
	}
	return code
}
