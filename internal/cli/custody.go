package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
)

func custodyCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "custody DELIVERY",
		Short:             "Ask the relays what they hold of a delivery",
		Long:              "Ask the relays now what they hold of a delivery. The exit code is 0 also when copies are short.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			held, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (baton.Custody, error) {
				return client.Custody(ctx, args[0])
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("custody", held, custodyText(held))
		},
	}
}

func custodyText(held baton.Custody) string {
	return strings.TrimSpace(holdersText(held) + "\n" + verdictText(held))
}

func holdersText(held baton.Custody) string {
	if len(held.Holders) == 0 && held.Verdict == baton.Unknown {
		return ""
	} else if len(held.Holders) == 0 {
		return fmt.Sprintf("No relay holds any of the %d lots.", held.Lots)
	}
	table := output.Table(held.Holders, []string{"RELAY", "LOTS", "VOLUNTEER", "REGION"}, func(h baton.Holder) []string {
		cells := []string{h.ID.Short(), strconv.Itoa(h.Lots), printable.Text(h.Volunteer), printable.Text(h.Region)}
		if h.Draining {
			cells = append(cells, "draining")
		} else if h.Overdue {
			cells = append(cells, "overdue")
		}
		return cells
	})
	if held.Verdict == baton.Unknown {
		return table
	} else if held.ShortLots == 0 {
		return fmt.Sprintf("%s\nEach of the %d lots has at least %d copies.", table, held.Lots, held.MinCopies)
	}
	return fmt.Sprintf("%s\n%d of the %d lots have fewer than %d copies; the fewest is %d.", table, held.ShortLots, held.Lots, held.Copies, held.MinCopies)
}

func verdictText(held baton.Custody) string {
	word := string(held.Verdict)
	text := strings.ToUpper(word[:1]) + word[1:] + ": " + held.Text + "."
	if held.Checked.Text != "" {
		text = "Checked: " + held.Checked.Text + ".\n" + text
	}
	if held.SilentHolders > 0 {
		return fmt.Sprintf("No answer came from %s that the network lists as up.\n%s", units.Count(held.SilentHolders, "holder"), text)
	}
	return text
}
