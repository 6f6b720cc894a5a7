package operate

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/admission"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/role/authority"
	"baton/internal/system/progress"
)

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite --dir DIR (--user NAME [--quota SIZE] | (--relay VOLUNTEER | --volunteers GROUP) [--region REGION]) [--count N]",
		Short: "Sign an invite for users or relays", Args: cobra.NoArgs,
		Long: `Sign an invite for one user or relay, or for --count. Whoever has it can use it,
so pass it on privately. Give all relays of one person or organisation the same
VOLUNTEER: no lot has two of its copies with one volunteer. With --volunteers you
vouch that all who get the invite are different people.`,
	}
	dir := authorityFlag(cmd)
	var terms network.Invite
	user := cmd.Flags().String("user", "", "invite a user under this `name`, which the invite carries")
	cmd.Flags().Var((*units.Size)(&terms.Quota), "quota", "how much the user may have in the network at once (default: 16TB)")
	cmd.Flags().StringVar(&terms.Volunteer, "relay", "", "invite a relay of this `volunteer`")
	cmd.Flags().StringVar(&terms.Region, "region", "", "the relay's `region`")
	validity := units.Duration(authority.DefaultValidity)
	cmd.Flags().Var(&validity, "expires", "how long the invite may stay unused")
	group := cmd.Flags().String("volunteers", "", "invite --count volunteers of this `group`, with one relay each")
	count := cmd.Flags().Int("count", 1, "how many may join with it")
	cmd.MarkFlagsOneRequired("user", "relay", "volunteers")
	cmd.MarkFlagsMutuallyExclusive("user", "relay", "volunteers")
	cmd.MarkFlagsMutuallyExclusive("volunteers", "quota")
	cmd.MarkFlagsMutuallyExclusive("user", "region")
	cmd.MarkFlagsMutuallyExclusive("relay", "quota")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := authority.Open(*dir)
		if err == nil {
			err = operator.RefreshToInvite(cmd.Context())
		}
		if err != nil {
			return err
		}
		if *count < 1 || *count > network.MaxSeats {
			return fault.Usage.Errorf("--count must be 1 to %d", network.MaxSeats)
		}
		terms.Volunteer, terms.Apart = cmp.Or(terms.Volunteer, *group), *group != ""
		if *count > 1 || terms.Apart {
			terms.Seats = *count
		}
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
			terms.Quota = cmp.Or(terms.Quota, defaultQuota(operator))
		}
		if validity <= 0 {
			return fault.Usage.Errorf("--expires must be above zero")
		}
		terms.Expires = operator.Now().Add(time.Duration(validity)).Unix()
		var token network.Token
		note, err := program.Track(cmd, program.Query, func(ctx context.Context, _ *progress.Tracker) (note authority.Issued, err error) {
			if operator.Numbers(terms) {
				token, note, err = operator.InviteNumbered(ctx, terms, name)
			} else {
				token, note, err = operator.Invite(terms, name)
			}
			return note, err
		})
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

// defaultQuota returns the quota of a user for whom none is given. An invite key gives no more than it may.
func defaultQuota(operator *authority.Authority) int64 {
	inviter, _ := operator.Network.Inviter(operator.Key.ID())
	return min(admission.DefaultQuota, cmp.Or(inviter.Quota, admission.DefaultQuota))
}

func invitesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "invites --dir DIR", Short: "List the invites that were signed", Args: cobra.NoArgs}
	dir := authorityFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		operator, err := authority.Open(*dir)
		if err != nil {
			return err
		}
		_, err = program.Track(cmd, program.Query, func(ctx context.Context, _ *progress.Tracker) (struct{}, error) {
			return struct{}{}, operator.ConsultAll(ctx)
		})
		if cmd.Context().Err() != nil {
			return err
		} else if err != nil {
			output.For(cmd).Warn("these are the folder's own notes, which lack what was done elsewhere or since a backup: " + err.Error())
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
			if n.Closed {
				terms = "closed"
			} else if n.Count > 1 && !n.Withdrawn {
				terms = strings.TrimSpace(fmt.Sprintf("%s for %d", terms, n.Count))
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
