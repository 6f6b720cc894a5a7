package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
)

func healCommand() *cobra.Command {
	var options baton.HealOptions
	cmd := &cobra.Command{
		Use:   "heal DELIVERY PATH...",
		Short: "Upload again the parts of a delivery that the relays have lost",
		Long: `Make the parts that no relay has again from the files, and upload only those.
The delivery keeps its id, links and receipts. PATH is the file or folder that was
sent, wherever it is now and whatever its dates are. Other files exit with 4.

The sender can heal from any home with her key. So can a deputy, or a recipient
who has all the files.`,
		Example:           `  baton heal 3fa8c21d "/mnt/archive/Reel 1" --limit 200Mbit`,
		Args:              cobra.MinimumNArgs(2),
		ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			options.Paths = args[1:]
			healed, err := asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.Healing, error) {
				return client.Heal(ctx, args[0], options)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("healing", healed, healingText(healed))
		},
	}
	addLimitFlag(cmd, &options.Limit, &options.Hourly)
	return program.TakeBuckets(cmd)
}

func healingText(h baton.Healing) string {
	id := h.Delivery.Short()
	if h.Verdict == baton.Released {
		return fmt.Sprintf("Every recipient has signed for delivery %s, and it has ended: nothing is left to heal.", id)
	}
	text := fmt.Sprintf("The relays report no part of delivery %s missing, so nothing was uploaded. If a download still fails, heal it again.", id)
	if h.Lots > 0 {
		text = fmt.Sprintf("Healed delivery %s: uploaded %s (%s), and the relays hold every part again.", id, units.Count(h.Lots, "missing part"), units.Size(h.SentBytes))
	}
	if h.Verdict == baton.Safe {
		return text + " It is safe."
	}
	return text + "\nSome parts lack copies, which the relays make themselves. Keep the files until `baton status` says that it is safe."
}
