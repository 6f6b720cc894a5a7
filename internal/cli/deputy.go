package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/printable"
)

func deputyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "deputy", Short: "Let colleagues manage your deliveries",
		Long: `A deputy sees your deliveries in her own "baton sent". With her own key she can
add, revoke, expire and cancel, and the record shows her name. She gets each
package's key, so she can read all that you send.`,
	}
	cmd.AddCommand(
		&cobra.Command{
			Use: "add WHO", Short: "Name a deputy, who can then read and manage your live deliveries and all later ones",
			Args: cobra.ExactArgs(1), RunE: addDeputy, ValidArgsFunction: completeContacts,
		},
		&cobra.Command{Use: "list", Short: "List your deputies", Args: cobra.NoArgs, RunE: listDeputies},
		&cobra.Command{
			Use: "remove WHO", Short: "Remove a deputy, and list the recipients and links that she has added",
			Long: `Remove a deputy, and list the recipients and links that she has added.
Her rights end at once. If an edit that she had begun may yet take effect, this
exits 1 and lists the commands by which you can decide. Then run it again.`,
			Args: cobra.ExactArgs(1), RunE: removeDeputy, ValidArgsFunction: completeContacts,
		},
	)
	return cmd
}

func partyText(p baton.Party) string { return person(p.Name, p.Member, p.ID) }

func addDeputy(cmd *cobra.Command, args []string) error {
	added, err := asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.Deputy, error) {
		return client.AddDeputy(ctx, args[0])
	})
	if err != nil {
		return withBegunEdits(cmd, err)
	}
	return output.For(cmd).Result("deputy", added, partyText(added.Party)+" is your deputy, for your live deliveries and all later ones.\n"+
		"A deputy can add, revoke, expire and cancel. She gets each package's key, so she can read the files.")
}

func listDeputies(cmd *cobra.Command, _ []string) error {
	all, err := asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) ([]baton.Deputy, error) { return client.Deputies(ctx) })
	if err != nil {
		return err
	}
	printer := output.For(cmd)
	if len(all) == 0 && !printer.JSON {
		printer.Notef("You have no deputies. Name one with `baton deputy add WHO`.")
	}
	return output.List(printer, "deputy", all, []string{"NAME", "MEMBER", "SINCE", "ID"}, func(d baton.Deputy) []string {
		if d.Withdrawn {
			d.Member = "(its invite is withdrawn)"
		}
		if d.Removing {
			d.Member = "(removed; run `baton deputy remove` again)"
		}
		return []string{printable.Text(d.Name), printable.Text(d.Member), when(d.Since), d.ID.String()}
	})
}

func removeDeputy(cmd *cobra.Command, args []string) error {
	former, err := asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.FormerDeputy, error) {
		return client.RemoveDeputy(ctx, args[0])
	})
	if err != nil {
		return withBegunEdits(cmd, err)
	}
	text := partyText(former.Party) + " is no longer your deputy. Her edits stand, and she keeps the keys that she has fetched.\n"
	if len(former.Added) == 0 {
		text += "No live delivery has a recipient whom she added."
	} else {
		text += "She added these, and has seen the links among them. They stay until you run `baton revoke`.\n\n" +
			output.Table(former.Added, []string{"TITLE", "RECIPIENT", "STATE", "MEMBER", "DELIVERY"}, func(a baton.Addition) []string {
				return []string{titleCell(a.Title), who(a.Recipient.Name, a.Recipient.ID.String()), recipientState(a.Recipient), signer(a.Recipient), a.Delivery.Short()}
			})
	}
	return output.For(cmd).Result("deputy", former, text)
}

// withBegunEdits prints the edits that wait for the user's decision, if err has any, and returns err.
func withBegunEdits(cmd *cobra.Command, err error) error {
	undecided, is := errors.AsType[*baton.UndecidedError](err)
	if !is {
		return err
	}
	for _, edit := range undecided.Edits {
		lines := []string{fmt.Sprintf("In delivery %s (%s) she had begun to %s.", edit.Delivery.Short(), titleCell(edit.Title), edit.Text)}
		for _, d := range edit.Decisions {
			lines = append(lines, "  To "+d.Purpose+":", "    "+d.Command)
		}
		if unwritten := output.For(cmd).Result("begun_edit", edit, strings.Join(lines, "\n")); unwritten != nil {
			return unwritten
		}
	}
	return err
}

// deputiesText describes the changes by deputies that are still in effect.
func deputiesText(s baton.Status) (text string) {
	did := func(deputy baton.Party, what string) {
		if deputy != (baton.Party{}) {
			text += "The deputy " + partyText(deputy) + " " + what + ".\n"
		}
	}
	for _, house := range s.Recipients {
		people := house.Team
		if people == nil {
			people = []baton.Recipient{house}
		}
		for _, r := range people {
			did(r.AddedBy, "added "+person(r.Name, r.Member, r.ID))
			did(r.RevokedBy, "revoked "+person(r.Name, r.Member, r.ID))
		}
	}
	did(s.TermsBy, "changed when the data is deleted")
	if did(s.CancelledBy, "cancelled it"); text != "" {
		return "\n" + text
	}
	return ""
}
