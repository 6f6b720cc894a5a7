package cli

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/delivery"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/role/account"
)

func custodyCommand() *cobra.Command {
	return &cobra.Command{
		Use:               "custody DELIVERY",
		Short:             "Ask the relays what they hold of a delivery",
		Long:              "Ask the relays now what they hold of a delivery. The exit code is 0 also when copies are short.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			held, err := onPackage(cmd, program.Query, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (account.Custody, error) {
				return user.Custody(ctx, id)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("custody", held, custodyText(held))
		},
	}
}

func custodyText(held account.Custody) string {
	if len(held.Holders) == 0 {
		return fmt.Sprintf("No relay holds any of the %d lots.", held.Lots) + "\n" + verdictText(held)
	}
	table := output.Table(held.Holders, []string{"RELAY", "LOTS", "VOLUNTEER", "REGION"}, func(h account.Holder) []string {
		cells := []string{h.ID.Short(), strconv.Itoa(h.Lots), printable.Text(h.Volunteer), printable.Text(h.Region)}
		if h.Draining {
			cells = append(cells, "draining")
		}
		return cells
	})
	if held.ShortLots == 0 {
		return fmt.Sprintf("%s\nEach of the %d lots has at least %d copies.\n%s", table, held.Lots, held.MinCopies, verdictText(held))
	}
	return fmt.Sprintf("%s\n%d of the %d lots have fewer than %d copies; the fewest is %d.\n%s",
		table, held.ShortLots, held.Lots, held.Copies, held.MinCopies, verdictText(held))
}

func verdictText(held account.Custody) string {
	switch held.Verdict {
	case placement.Safe:
		return "Safe: it has every copy that the sender asked for."
	case placement.Short:
		return "Short: it can be received, and the relays make the missing copies where there is room."
	case placement.Endangered:
		return fmt.Sprintf("Endangered: it can be received now, but %d lots are down to one copy or to parity.", held.EndangeredLots)
	case placement.Lost:
		return fmt.Sprintf("Lost: %d lots have no holder that answers, and parity can't rebuild them. Unless holders return, it must be sent again.", held.LostLots)
	case account.Uploading:
		return "Uploading: the sender has not handed it off yet."
	default:
		return "Released: the delivery has ended, and the relays delete it."
	}
}
