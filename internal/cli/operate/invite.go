package operate

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/mech/authority"
	"baton/internal/mech/progress"
	"baton/internal/mech/quorum"
	"baton/internal/mech/transport"
)

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite --dir DIR (--user NAME [--quota SIZE] | --relay VOLUNTEER [--region REGION])",
		Short: "Sign an invite for one user or one relay", Args: cobra.NoArgs,
		Long: `Sign an invite for one user or one relay. Whoever has it can use it, so pass it
on privately. Give all relays of one person or organisation the same VOLUNTEER:
no lot has two of its copies with one volunteer.`,
	}
	dir := authorityFlag(cmd)
	var terms network.Invite
	user := cmd.Flags().String("user", "", "invite a user under this `name`, which the invite carries")
	cmd.Flags().Var((*units.Size)(&terms.Quota), "quota", "how much the user may have in the network at once (default: 16TB)")
	cmd.Flags().StringVar(&terms.Volunteer, "relay", "", "invite a relay of this `volunteer`")
	cmd.Flags().StringVar(&terms.Region, "region", "", "the relay's `region`")
	term := units.Duration(authority.DefaultTerm)
	cmd.Flags().Var(&term, "expires", "how long the invite may stay unused")
	cmd.MarkFlagsOneRequired("user", "relay")
	cmd.MarkFlagsMutuallyExclusive("user", "relay")
	cmd.MarkFlagsMutuallyExclusive("user", "region")
	cmd.MarkFlagsMutuallyExclusive("relay", "quota")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		name := cmp.Or(*user, terms.Volunteer)
		if name == "" {
			return fault.Usage.Errorf("the user or the volunteer needs a name")
		}
		if terms.Role = network.Relay; *user != "" {
			terms.Role = network.User
		}
		if cmd.Flags().Changed("quota") && terms.Quota == 0 { // which an invite would read as no limit
			return fault.WithHint(fault.Usage.Errorf("--quota must be above zero"),
				"give 1B to a user who only receives, or more than the network holds for no limit")
		}
		if terms.Role == network.User {
			terms.Quota = cmp.Or(terms.Quota, admission.DefaultQuota)
		}
		operator, err := authority.Open(*dir)
		if err == nil && operator.Pending() != nil { // the invite should carry the epoch that may have come of it
			err = operator.Refresh(cmd.Context())
		}
		if err != nil {
			return err
		}
		if term <= 0 {
			return fault.Usage.Errorf("--expires must be above zero")
		}
		terms.Expires = time.Now().Add(time.Duration(term)).Unix()
		token, note, err := operator.Invite(terms, name)
		if err != nil {
			return err
		}
		return output.For(cmd).Result("invite", struct {
			Invite string `json:"invite"`
			authority.Issued
		}{token.String(), note}, token.String())
	}
	return cmd
}

func invitesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "invites --dir DIR", Short: "List the invites that were signed", Args: cobra.NoArgs}
	dir := authorityFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := authority.Open(*dir)
		if err != nil {
			return err
		}
		notes, err := operator.Invites()
		if err != nil {
			return err
		}
		return output.List(output.For(cmd), "invite", notes, []string{"SERIAL", "ROLE", "NAME", "SIGNED", "USE BY", "TERMS"}, func(n authority.Issued) []string {
			terms := n.Region
			if n.Withdrawn {
				terms = "withdrawn"
			} else if n.Quota > 0 {
				terms = units.Size(n.Quota).String()
			}
			useBy := "any time"
			if !n.Expires.IsZero() {
				useBy = n.Expires.Format(time.DateOnly)
			}
			return []string{n.Serial, string(n.Role), n.Name, n.Time.Format(time.DateOnly), useBy, terms}
		})
	}
	return cmd
}

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw --dir DIR INVITE", Short: "End a user's or a relay's invite for good", Args: cobra.ExactArgs(1),
		Long: `End an invite for good. INVITE is its serial, the start of that, or its name.

A relay drops off the roster, and its lots are repaired from other copies.
A user can't send, change or cancel a delivery, or be named as a recipient.
What it has handed off goes on, and its unfinished uploads are released.`,
	}
	dir := authorityFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		operator, err := authority.Open(*dir)
		if err == nil && operator.Pending() != nil {
			err = operator.Refresh(cmd.Context())
		}
		if err != nil {
			return err
		}
		note, serial, err := operator.Find(args[0])
		if err != nil {
			return err
		}
		client := transport.NewClient(operator.Key, new(transport.Link))
		defer client.Close()
		_, err = program.Track(cmd, program.Patient, func(ctx context.Context, tracker *progress.Tracker) (struct{}, error) {
			return struct{}{}, tracker.Retry(ctx, func() error { return quorum.New(operator.Network, operator.Key, client).Withdraw(ctx, serial) })
		})
		if err != nil {
			return err
		}
		note.Withdrawn = true
		if err := operator.Note(note); err != nil {
			return err
		}
		return output.For(cmd).Result("invite", note, fmt.Sprintf("The invite %s is withdrawn.", note.Serial))
	}
	return cmd
}
