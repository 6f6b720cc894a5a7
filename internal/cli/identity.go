package cli

import (
	"context"

	"github.com/spf13/cobra"

	"baton/internal/cli/operate"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/identity"
	"baton/internal/mech/home"
	"baton/internal/mech/progress"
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
			dir, err := home.DefaultDir()
			if err != nil {
				return err
			}
			h, err := program.Track(cmd, program.Patient, func(ctx context.Context, tracker *progress.Tracker) (*home.Home, error) {
				return home.Join(ctx, dir, token, tracker)
			})
			if err != nil {
				return err
			}
			output.For(cmd).Notef("Joined the network %q. Your key is in %s: save it with `baton key backup`. Give this id to senders:", h.Network.Name, dir)
			return printID(cmd, h)
		},
	}
}

func idCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "id",
		Short: "Print your id",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			h, err := peekHome()
			if err != nil {
				return err
			}
			return printID(cmd, h)
		},
	}
}

func printID(cmd *cobra.Command, h *home.Home) error {
	result := struct {
		ID      identity.ID `json:"id"`
		Network identity.ID `json:"network"`
	}{h.ID(), h.Network.ID}
	return output.For(cmd).Result("identity", result, result.ID.String())
}
