package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
)

// An edit changes the delivery that it is given.
type edit func(ctx context.Context, client *baton.Client, delivery string) (edited, error)

type edited struct {
	titled
	Links []baton.Link `json:"links,omitempty"`
}

func withoutLinks(status baton.Status, err error) (edited, error) {
	return edited{titled: titled{sized: withSize(status)}}, err
}

// editCommand returns a command that changes a delivery and prints its record.
func editCommand(use, short string, change edit) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1), ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			done, err := asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (edited, error) {
				done, err := change(ctx, client, args[0])
				done.titled = withTitle(client, done.Status)
				return done, err
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("status", done, strings.TrimSuffix(statusText(done.titled), "\n")+linksText(done.Links))
		},
	}
}

// irreversible adds to the help of a command that can delete a delivery's data.
func irreversible(cmd *cobra.Command) *cobra.Command {
	cmd.Long = fmt.Sprintf("%s\nIt needs at least %d characters of the delivery's id.", cmp.Or(cmd.Long, cmd.Short+"."), baton.LeastToEnd)
	return cmd
}

func addCommand() *cobra.Command {
	var who addressees
	cmd := editCommand("add DELIVERY --to WHO[,WHO]", "Name more recipients, with no new upload", func(ctx context.Context, client *baton.Client, delivery string) (edited, error) {
		status, links, err := client.Add(ctx, delivery, who.parse())
		if err == nil {
			status = withDanger(ctx, client, status)
		}
		return edited{titled{sized: withSize(status)}, links}, err
	})
	cmd.Long = cmd.Short + ".\n--to-link shows that name's link again, or makes a new one if it is revoked or has lapsed.\n" +
		"A new link lapses, or has a passphrase, only if this command says so."
	cmd.PreRunE = who.require
	who.addFlags(cmd)
	who.addLinkFlags(cmd, "from now")
	return cmd
}

// withDanger adds the custody to the status of a delivery that is endangered or lost. It does not sit out silent
// holders, since they prove no loss.
func withDanger(ctx context.Context, client *baton.Client, status baton.Status) baton.Status {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	if judged := client.Judge(ctx, status)[0]; judged.InDanger() {
		return judged
	}
	return status
}

func revokeCommand() *cobra.Command {
	var who addressees
	cmd := editCommand("revoke DELIVERY --to WHO[,WHO]", "Take recipients off a delivery", func(ctx context.Context, client *baton.Client, delivery string) (edited, error) {
		return withoutLinks(client.Revoke(ctx, delivery, who.parse()))
	})
	cmd.Long = cmd.Short + ". This can't take back a key that one has already collected.\n" +
		"Once all who are left have signed, the relays keep the data only for the time of --keep.\n" +
		"WHO may also be the name of a link or of a whole team."
	cmd.PreRunE = who.require
	who.addFlags(cmd)
	return cmd
}

func cancelCommand() *cobra.Command {
	cmd := editCommand("cancel DELIVERY", "End a delivery, so that the relays delete it", func(ctx context.Context, client *baton.Client, delivery string) (edited, error) {
		return withoutLinks(client.Cancel(ctx, delivery))
	})
	cmd.Long = cmd.Short + ". Data that a later version borrows stays until that ends.\n" +
		"You can cancel one that you sent, one that you manage as a deputy, or one that came by an upload link of yours."
	return cmd
}

const expiresFlag, keepFlag = "expires", "keep"

func expireCommand() *cobra.Command {
	var expires, keep time.Duration
	var cmd *cobra.Command
	cmd = editCommand("expire DELIVERY --expires D [--keep D]", "Change how long the relays hold a delivery", func(ctx context.Context, client *baton.Client, delivery string) (edited, error) {
		return withoutLinks(client.SetTerms(ctx, delivery, baton.Terms{Expires: given(cmd, expiresFlag, &expires), Keep: given(cmd, keepFlag, &keep)}))
	})
	addTermsFlags(cmd, "from now", &expires, &keep)
	cmd.MarkFlagsOneRequired(expiresFlag, keepFlag)
	return cmd
}

// given returns a flag's value, or nil if the user has left it out.
func given[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

func addTermsFlags(cmd *cobra.Command, counted string, expires, keep *time.Duration) {
	cmd.Flags().Var((*units.Duration)(expires), expiresFlag, "delete the data this long "+counted+", such as 14d; 0 is never")
	cmd.Flags().Var((*units.Duration)(keep), keepFlag, "hold the data this long after the last receipt, add or revoke, once all have signed; 0 is as soon as no download is under way")
}
