package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/mech/home"
	"baton/internal/mech/label"
	"baton/internal/role/account"
)

func statusCommand() *cobra.Command {
	var node string
	var wait bool
	var told hookFlags
	cmd := &cobra.Command{
		Use:               "status DELIVERY",
		Short:             "Show a delivery's record: who has signed, and when",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("node"),
		RunE: func(cmd *cobra.Command, args []string) error {
			hooks, err := told.hooks(cmd)
			if err != nil {
				return err
			} else if len(hooks) > 0 && !wait {
				return fault.Usage.Errorf("--exec and --webhook need --wait")
			}
			patience := program.Query
			if wait {
				patience = program.Patient
			}
			status, err := onDelivery(cmd, patience, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (account.Status, error) {
				user.Progress.Phase("reading the record", 0)
				if wait {
					return awaitDelivered(ctx, user, id, node, hooks, fmt.Sprintf("%q", told))
				}
				status, err := user.FoundStatus(ctx, id, node)
				if err != nil || node != "" {
					return status, err
				}
				return user.Judged(ctx, status), nil
			})
			if err != nil {
				return err
			}
			return printStatus(cmd, status)
		},
	}
	cmd.Flags().StringVar(&node, "node", "", "show the record as the record node at `ADDR` returns it")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until every recipient has signed; fail if the delivery ends first")
	told.add(cmd)
	return cmd
}

var custodyWords = map[placement.Verdict]string{
	placement.Safe:       "safe",
	placement.Short:      "short of some copies, which the relays replace",
	placement.Endangered: "ENDANGERED: parts of it are down to one copy or to parity",
	placement.Lost:       "LOST: unless its holders return, it must be sent again",
	account.Unknown:      "unknown: the relays could not be asked in time",
}

func printStatus(cmd *cobra.Command, s account.Status) error {
	return output.For(cmd).Result("status", s, statusText(s))
}

func statusText(s account.Status) string {
	var text strings.Builder
	field := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&text, "%-11s %s\n", name, value)
		}
	}
	field("delivery", s.Delivery.String())
	field("root", s.Root)
	field("from", strings.TrimSpace(s.From.String()+" "+printable.Text(s.FromName)))
	field("member", printable.Text(s.FromMember))
	field("size", units.Size(s.Bytes).String())
	field("state", string(s.State))
	field("custody", custodyWords[s.Custody])
	field("handed off", when(s.HandedOff))
	if s.Released {
		field("data", "released: the relays no longer keep it")
	} else {
		field("expires", when(s.Expires))
		field("kept until", when(s.KeptUntil))
	}
	if s.TimesClaimed {
		field("times", "the signers' own claims: this delivery is of format 1, which the record nodes don't date")
	}
	if len(s.Recipients) > 0 {
		text.WriteString("\n" + output.Table(s.Recipients, []string{"RECIPIENT", "STATE", "SINCE", "MEMBER"}, func(r account.Recipient) []string {
			return []string{who(r.Name, r.ID.String()), recipientState(r), when(r.Time), signer(r)}
		}))
	}
	if s.Partial {
		text.WriteString("\nThis is one recipient's part of the record. It does not say whether there are others.\n")
	}
	return text.String()
}

// signer says who stands behind a line, by the names that the network gave.
func signer(r account.Recipient) string {
	switch {
	case r.Link && !r.Used():
		return "a link, not used"
	case r.Link:
		return strings.TrimSpace("a link, used by " + r.Owner.String() + " " + printable.Text(r.Member))
	case r.Team != nil && r.State != record.Waiting && r.State != record.Revoked:
		return who(r.Member, r.ID.String()) + ", for the team"
	case r.Team != nil:
		var members []string
		for _, member := range r.Team {
			if !member.Revoked || r.State == record.Revoked {
				members = append(members, who(member.Member, member.ID.String()))
			}
		}
		return "any of " + strings.Join(members, ", ")
	}
	return printable.Text(r.Member)
}

func recipientState(r account.Recipient) string {
	switch {
	case r.Withdrawn:
		return string(r.State) + ", but its invite is withdrawn"
	case r.State == record.Receiving:
		return fmt.Sprintf("%s, %d%%", r.State, r.Percent)
	case r.State == record.Complete && r.Revoked:
		return "complete, though revoked"
	case r.State != record.Complete && r.Collected:
		return string(r.State) + ", has the key"
	}
	return string(r.State)
}

// who prefers a contact's name to an id.
func who(name, id string) string {
	if name != "" {
		return printable.Text(name)
	}
	return id
}

func when(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.Local().Format("2006-01-02 15:04:05 MST")
}

func inboxCommand() *cobra.Command {
	return listCommand("inbox", "List the deliveries that name you", (*account.Account).Inbox, []string{"FROM", "YOU"}, func(_ *home.Home, s account.Status) []string {
		from, mine := who(s.FromName, s.From.String()), string(s.Mine)
		if s.FromName == "" && s.FromMember != "" {
			from += " " + printable.Text(s.FromMember)
		}
		if s.Partial && s.Mine == record.Waiting && s.Recipients[0].State == record.Complete {
			mine = "your team has signed"
		}
		return []string{from, mine}
	})
}

func sentCommand() *cobra.Command {
	return listCommand("sent", "List the deliveries that you sent", (*account.Account).Sent, []string{"SIGNED", "TITLE"}, func(h *home.Home, s account.Status) []string {
		complete, named := s.Signed()
		return []string{fmt.Sprintf("%d of %d", complete, named), printable.Text(label.Of(h, s.Delivery).Heading())}
	})
}

// listCommand returns a command that lists deliveries, with further columns.
func listCommand(use, short string, list func(*account.Account, context.Context) ([]account.Status, error), header []string, cells func(*home.Home, account.Status) []string) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var h *home.Home
			all, err := asUser(cmd, program.Query, func(ctx context.Context, user *account.Account) ([]account.Status, error) {
				h = user.Home
				all, err := list(user, ctx)
				user.Judge(ctx, all)
				return all, err
			})
			if err != nil {
				return err
			}
			printer := output.For(cmd)
			if len(all) == 0 && !printer.JSON {
				printer.Notef("There are no deliveries.")
			}
			return output.List(printer, "delivery", all, slices.Concat([]string{"DELIVERY", "SENT", "SIZE", "STATE"}, header, []string{"CUSTODY"}), func(s account.Status) []string {
				return slices.Concat([]string{s.Delivery.Short(), when(s.Offered), units.Size(s.Bytes).String(), string(s.State)}, cells(h, s), []string{string(s.Custody)})
			})
		},
	}
}
