package cli

import (
	"io"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/core/fault"
)

// maxLinkBytes is far more than a link takes after many changes of the record nodes.
const maxLinkBytes = 4 << 20

// readLink returns the link that arg is, or that - stands for, or else "".
func readLink(cmd *cobra.Command, arg string) (string, error) {
	if baton.IsLink(arg) {
		return arg, nil
	} else if arg != "-" {
		return "", nil
	}
	given, err := io.ReadAll(io.LimitReader(cmd.InOrStdin(), maxLinkBytes))
	if err == nil && len(given) == 0 {
		return "", fault.Usage.Errorf("there is no link on standard input")
	}
	return string(given), fault.Local.Wrap(err)
}
