package cli

import (
	"io"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/fault"
	"baton/internal/core/network"
)

// readLink returns the link that arg is, or that - stands for, or else "".
func readLink(cmd *cobra.Command, arg string) (string, error) {
	if baton.IsLink(arg) {
		return arg, nil
	} else if arg != "-" {
		return "", nil
	}
	given, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), network.MaxFileBytes))
	if err == nil && len(given) == 0 {
		return "", fault.Usage.Errorf("there is no link on standard input")
	}
	return string(given), fault.Local.Wrap(err)
}
