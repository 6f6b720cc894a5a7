package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

func statusCommand() *cobra.Command {
	var wait bool
	var hooks *hookFlags
	var options baton.WaitOptions
	cmd := &cobra.Command{
		Use:               "status DELIVERY",
		Short:             "Show a delivery's record: who has signed, and when",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("node"),
		RunE: func(cmd *cobra.Command, args []string) error {
			timeout := program.Query
			if wait {
				timeout = program.NoTimeout
			} else if at := slices.IndexFunc(hookFlagNames, cmd.Flags().Changed); at >= 0 {
				return fault.Usage.Errorf("hooks such as --%s need --wait", hookFlagNames[at])
			}
			if err := hooks.read(cmd); err != nil {
				return err
			}
			status, err := asUser(cmd, timeout, func(ctx context.Context, client *baton.Client) (_ titled, err error) {
				var status baton.Status
				if wait {
					status, err = client.Wait(ctx, args[0], options)
				} else if status, err = client.StatusAt(ctx, args[0], options.Node); err == nil && options.Node == "" {
					status = client.Judge(ctx, status)[0]
				}
				client.ReadLabels(ctx, status)
				return withTitle(client, status), err
			})
			if err != nil {
				return err
			}
			if status.TimesClaimed && status.Mine == "" && status.Standing == baton.InCustody { // only its sender can fix that
				output.For(cmd).Warn("this delivery is of format 1, whose recipients see each other: send the files again with --again, leaving out anyone whom you have revoked, and then cancel this one")
			}
			return output.For(cmd).Result("status", status, statusText(status))
		},
	}
	cmd.Flags().StringVar(&options.Node, "node", "", "show the record as the record node at `ADDR` returns it")
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until every recipient who is not revoked has signed; fail if the delivery ends first")
	hooks = addHookFlags(cmd, &options.Hooks)
	return cmd
}

// custodyLine describes the verdict, and stresses one that needs the user's attention.
func custodyLine(s baton.Status) string {
	word := string(s.Custody)
	if word == "" {
		return ""
	} else if s.InDanger() {
		word = strings.ToUpper(word)
	}
	return word + ": " + s.Checked.Explain(s.Custody)
}

func statusText(s titled) string {
	var text strings.Builder
	field := func(name, value string) {
		if value != "" {
			fmt.Fprintf(&text, "%-11s %s\n", name, value)
		}
	}
	field("title", printable.Text(s.heading()))
	field("from", strings.TrimSpace(printable.Text(s.FromName)+" "+s.From.String()))
	field("member", printable.Text(s.FromMember))
	if s.AsDeputy {
		field("you", "are the sender's deputy")
	}
	field("came by", originText(s.Request))
	if s.FromWithdrawn {
		field("warning", "its invite is withdrawn: ask the sender whether its key was stolen before you trust these files")
	}
	field("delivery", s.Delivery.String())
	field("version", lineageText(s.Lineage))
	field("root", s.Root)
	field("size", sizeText(s.Status))
	field("state", string(s.Standing))
	field("custody", custodyLine(s.Status))
	field("checked", s.Checked.Text)
	field("held on", holdersLine(s.Status))
	if s.Copies == 1 && !s.Released {
		field("copies", oneCopy)
	}
	field("handed off", when(s.HandedOff))
	if s.Declined {
		field("cancelled", "by the maker of the upload link")
	}
	switch {
	case s.Released:
		field("data", "released: the relays no longer keep it")
	case s.OnlyLent:
		field("data", "it stays on the relays, encrypted, because a later version needs it, and is deleted when that ends")
		if s.Mine == "" {
			field("to delete", "it now, cancel the later versions too, and send the files again without --replaces")
		}
	case s.Cancelled:
		field("data", "cancelled: the relays delete it")
	default:
		field("expires", when(s.Expires))
		field("keep", keepText(s.Status))
		field("kept until", keptText(s.Status))
	}
	if s.TimesClaimed {
		field("times", "the signers' own claims: this delivery is of format 1, which the record nodes don't date")
	}
	if len(s.Recipients) > 0 {
		text.WriteString("\n" + output.Table(s.Recipients, []string{"RECIPIENT", "STATE", "SINCE", "MEMBER"}, func(r baton.Recipient) []string {
			return []string{who(r.Name, strings.TrimSpace(printable.Text(r.Member)+" "+r.ID.String())), recipientState(r), when(r.Since()), signer(r)}
		}))
	}
	if slices.ContainsFunc(s.Recipients, func(r baton.Recipient) bool { return r.Browser && r.State == baton.Complete }) {
		text.WriteString("\nA browser's receipt says that the files were saved and checked, not that they were synced to the disk. It relies on the page's host.\n")
	}
	text.WriteString(deputiesText(s.Status))
	text.WriteString(versionsText(s.Status))
	if s.Partial {
		text.WriteString("\nThis is one recipient's part of the record. It does not say whether there are others.\n")
	}
	return text.String()
}

const oneCopy = "no second copy: only parity makes up for a relay that leaves"

func keepText(s baton.Status) string {
	if s.KeepSeconds == 0 {
		return "the data is deleted as soon as the last recipient has signed and no download is under way"
	}
	return fmt.Sprintf("the data is deleted %s after the last receipt", units.Duration(s.KeepSeconds*float64(time.Second)))
}

// keptText says until when the data is kept. It adds "or later" while the data may outlast that time.
func keptText(s baton.Status) string {
	switch {
	case s.KeptUntil.IsZero():
		return ""
	case s.Partial || s.KeptUntil.Before(time.Now()): // a running download keeps it, and a release takes a moment
		return when(s.KeptUntil) + " or later"
	}
	return when(s.KeptUntil)
}

// signer says who is behind a recipient's entry, using the names from the network's invites.
func signer(r baton.Recipient) string {
	switch {
	case r.Link && !r.Used() && r.Page != "":
		return "a link for a browser at " + r.Page + ", not used"
	case r.Link && !r.Used():
		return "a link, not used"
	case r.Browser:
		return "a link, used in a browser at " + cmp.Or(r.Page, "a page that the sender did not choose") + " by " + r.Owner.String()
	case r.Link:
		return strings.TrimSpace("a link, used by " + r.Owner.String() + " " + printable.Text(r.Member))
	case r.Team != nil:
		return teamText(r)
	}
	return printable.Text(r.Member)
}

// teamText names the member who represents a team, and every other member who may have the files.
func teamText(team baton.Recipient) string {
	name := func(member baton.Recipient) string { return who(member.Member, member.ID.String()) }
	text, lead := name(team)+", for the team", team.ID
	if team.Standing == baton.Waiting || team.Standing == baton.Revoked {
		var members []string
		for _, member := range team.Team {
			if member.Standing == team.Standing {
				members = append(members, name(member))
			}
		}
		text, lead = "any of "+strings.Join(members, ", "), baton.ID{}
	}
	for _, member := range team.Takers() {
		if member.ID != lead {
			text += fmt.Sprintf("; %s is %s", name(member), recipientState(member))
		}
	}
	return text
}

func recipientState(r baton.Recipient) string {
	switch {
	case r.Withdrawn && r.Link && r.Owner == baton.ID{}:
		return string(r.State) + ", but its link is void, since the deputy who made it is withdrawn"
	case r.Withdrawn:
		return string(r.State) + ", but its invite is withdrawn"
	case r.Lapsed:
		return string(r.State) + ", but its link has lapsed"
	case r.State == baton.Waiting && !r.LinkLapses.IsZero():
		return string(r.State) + "; its link lapses " + when(r.LinkLapses)
	case r.Reason != "" && r.Collected:
		return string(r.State) + ": " + r.ReasonText + "; has the key"
	case r.Reason != "":
		return string(r.State) + ": " + r.ReasonText
	case r.HasPart:
		return fmt.Sprintf("has some files, %d%%", r.Percent)
	case r.Paused:
		return fmt.Sprintf("paused, %d%%", r.Percent)
	case r.Stalled:
		return fmt.Sprintf("%s, but stalled at %d%%", r.State, r.Percent)
	case r.State == baton.Receiving:
		return fmt.Sprintf("%s, %d%%", r.State, r.Percent)
	case r.SignedThoughRevoked():
		return "revoked, has the files"
	case r.State != baton.Complete && r.Collected:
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
