package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/operate"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/home"
	"baton/internal/system/progress"
)

func joinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "join INVITE",
		Short: "Make an identity and join a network",
		Long: `Make an identity and join a network. It prints your id, which senders need.

INVITE is the invite itself, a file that holds it, or - for standard input.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			token, err := operate.ReadInvite(cmd.InOrStdin(), args[0])
			if err != nil {
				return err
			}
			client, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, _ *progress.Tracker) (*baton.Client, error) {
				return baton.Join(ctx, home.DirFrom(ctx), token.String())
			})
			if errors.Is(err, baton.ErrLocked) {
				client, err = asUser(cmd, program.NoTimeout, func(ctx context.Context, guest *baton.Client) (*baton.Client, error) {
					return guest, guest.Join(ctx, token.String())
				})
			}
			if err != nil {
				return err
			}
			defer client.Close()
			me := client.Identity()
			output.For(cmd).Notef("Joined the network %q. Your key is in %s: save it with `baton key backup`. Give this id to senders:", me.NetworkName, (&home.Home{Dir: me.Home}).Root())
			return printID(cmd, me)
		},
	}
}

func idCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "id",
		Short: "Print your id",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			client, err := baton.Open(home.DirFrom(cmd.Context()))
			if err != nil {
				return err
			}
			defer client.Close()
			return printID(cmd, client.Identity())
		},
	}
}

func printID(cmd *cobra.Command, me baton.Identity) error {
	result := struct {
		ID      baton.ID `json:"id"`
		Network baton.ID `json:"network"`
	}{me.ID, me.Network}
	return output.For(cmd).Result("identity", result, result.ID.String())
}
