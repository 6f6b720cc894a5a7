package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// An edit changes a delivery, and returns any links that go with that.
type edit func(context.Context, *account.Account, delivery.ID) ([]sender.Link, error)

type edited struct {
	account.Status
	Links issuedLinks `json:"links,omitempty"`
}

// editCommand returns a command that changes a delivery and prints its record.
func editCommand(use, short string, change edit) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			done, err := onDelivery(cmd, program.Patient, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (edited, error) {
				links, err := change(ctx, user, id)
				if err != nil {
					return edited{}, err
				}
				status, err := user.Status(ctx, id, "")
				return edited{status, issued(links)}, err
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("status", done, strings.TrimSuffix(statusText(done.Status), "\n")+done.Links.text())
		},
	}
}

func recipientsCommand(use, short string, change func(*account.Account, context.Context, delivery.ID, account.Who) ([]sender.Link, error)) *cobra.Command {
	var who addressees
	cmd := editCommand(use, short, func(ctx context.Context, user *account.Account, id delivery.ID) ([]sender.Link, error) {
		named, err := who.parse()
		if err != nil {
			return nil, err
		}
		return change(user, ctx, id, named)
	})
	who.addFlags(cmd)
	return cmd
}

func addCommand() *cobra.Command {
	cmd := recipientsCommand("add DELIVERY --to WHO[,WHO]", "Name more recipients, with no new upload", (*account.Account).Add)
	cmd.Long = cmd.Short + ".\n--to-link shows that name's link again, or makes a new one if you have revoked it."
	return cmd
}

func revokeCommand() *cobra.Command {
	cmd := recipientsCommand("revoke DELIVERY --to WHO[,WHO]", "Take recipients off a delivery", func(user *account.Account, ctx context.Context, id delivery.ID, who account.Who) ([]sender.Link, error) {
		return nil, user.Revoke(ctx, id, who)
	})
	cmd.Long = cmd.Short + ". This can't take back a key that one has already collected.\n" +
		"Once all who are left have signed, the relays keep the data only for the time of --keep.\n" +
		"WHO may also be the name of a link or of a whole team."
	return cmd
}

func cancelCommand() *cobra.Command {
	return editCommand("cancel DELIVERY", "End a delivery, so that the relays delete it", func(ctx context.Context, user *account.Account, id delivery.ID) ([]sender.Link, error) {
		return nil, user.Editor().Cancel(ctx, id)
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
	cmd = editCommand("expire DELIVERY --expires D [--keep D]", "Change how long the relays hold a delivery", func(ctx context.Context, user *account.Account, id delivery.ID) ([]sender.Link, error) {
		return nil, user.Editor().SetTerms(ctx, id, given(expiresFlag, &expires), given(keepFlag, &keep))
	})
	addTermsFlags(cmd, "from now", &expires, &keep)
	cmd.MarkFlagsOneRequired(expiresFlag, keepFlag)
	return cmd
}

func addTermsFlags(cmd *cobra.Command, counted string, expires, keep *time.Duration) {
	cmd.Flags().Var((*units.Duration)(expires), expiresFlag, "delete the data this long "+counted+", such as 14d; 0 is never")
	cmd.Flags().Var((*units.Duration)(keep), keepFlag, "hold the data this long after the last recipient signs; 0 is not at all")
}
