package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/core/fault"
)

// leastToEnd characters of an id make it unlikely that a slip names another delivery.
const leastToEnd = 8

// irreversible guards a command that can delete the data of the delivery that it is given.
func irreversible(cmd *cobra.Command) *cobra.Command {
	cmd.Long = fmt.Sprintf("%s\nIt needs at least %d characters of the delivery's id.", cmp.Or(cmd.Long, cmd.Short+"."), leastToEnd)
	cmd.Args = cobra.MatchAll(cmd.Args, func(_ *cobra.Command, args []string) error {
		if len(strings.TrimSpace(args[0])) >= leastToEnd {
			return nil
		}
		return fault.WithHint(
			fault.Usage.Errorf("%s can't be undone, so it needs at least %d characters of the delivery's id", cmd.Name(), leastToEnd),
			"`baton sent` lists your deliveries")
	})
	return cmd
}
