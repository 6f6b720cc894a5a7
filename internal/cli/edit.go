package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// editCommand returns a command that changes a delivery and prints its record.
func editCommand(use, short string, change func(context.Context, *account.Account, delivery.ID) error) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			status, err := onDelivery(cmd, program.Patient, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (account.Status, error) {
				if err := change(ctx, user, id); err != nil {
					return account.Status{}, err
				}
				return user.Status(ctx, id, "")
			})
			if err != nil {
				return err
			}
			return printStatus(cmd, status)
		},
	}
}

func recipientsCommand(use, short string, change func(sender.Editor, context.Context, delivery.ID, []identity.ID) error) *cobra.Command {
	var who addressees
	cmd := editCommand(use, short, func(ctx context.Context, user *account.Account, id delivery.ID) error {
		to, err := who.ids(user.Home)
		if err != nil {
			return err
		}
		return change(user.Editor(), ctx, id, to)
	})
	who.addFlags(cmd)
	return cmd
}

func addCommand() *cobra.Command {
	return recipientsCommand("add DELIVERY --to WHO[,WHO]", "Name more recipients, with no new upload", sender.Editor.Add)
}

func revokeCommand() *cobra.Command {
	cmd := recipientsCommand("revoke DELIVERY --to WHO[,WHO]", "Take recipients off a delivery", sender.Editor.Revoke)
	cmd.Long = cmd.Short + ". This can't take back a key that one has already collected.\n" +
		"Once all who are left have signed, the relays keep the data only for the time of --keep."
	return cmd
}

func cancelCommand() *cobra.Command {
	return editCommand("cancel DELIVERY", "End a delivery, so that the relays delete it", func(ctx context.Context, user *account.Account, id delivery.ID) error {
		return user.Editor().Cancel(ctx, id)
	})
}

const expiresFlag, keepFlag = "expires", "keep"

func expireCommand() *cobra.Command {
	var expires, keep time.Duration
	var cmd *cobra.Command
	given := func(flag string, value *time.Duration) *time.Duration {
		if cmd.Flags().Changed(flag) {
			return value
		}
		return nil
	}
	cmd = editCommand("expire DELIVERY --expires D [--keep D]", "Change how long the relays hold a delivery", func(ctx context.Context, user *account.Account, id delivery.ID) error {
		return user.Editor().SetTerms(ctx, id, given(expiresFlag, &expires), given(keepFlag, &keep))
	})
	addTermsFlags(cmd, "from now", &expires, &keep)
	cmd.MarkFlagsOneRequired(expiresFlag, keepFlag)
	return cmd
}

func addTermsFlags(cmd *cobra.Command, counted string, expires, keep *time.Duration) {
	cmd.Flags().Var((*units.Duration)(expires), expiresFlag, "delete the data this long "+counted+", such as 14d; 0 is never")
	cmd.Flags().Var((*units.Duration)(keep), keepFlag, "hold the data this long after the last recipient signs; 0 is not at all")
}
