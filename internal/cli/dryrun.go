package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
)

type plannedFile struct {
	output.Path
	Kind  string `json:"kind"`
	Bytes int64  `json:"bytes"`
}

// dryRun lists what a send would take, and who would get it.
func dryRun(cmd *cobra.Command, options baton.SendOptions) error {
	rehearsal, err := asUserOrGuest(cmd, options.Request, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.Rehearsal, error) {
		return client.Rehearse(ctx, options)
	})
	if err != nil {
		return err
	}
	l, to := rehearsal.Files, rehearsal.To
	printer, files := output.For(cmd), 0
	for i, e := range l.Entries {
		text := printable.Text(l.Path(i))
		switch e.Kind {
		case baton.File:
			files, text = files+1, fmt.Sprintf("%9s  %s", units.Size(e.Size), text)
		case baton.Symlink:
			text = fmt.Sprintf("%9s  %s -> %s", "", text, printable.Text(e.Target))
		case baton.Folder:
			text = fmt.Sprintf("%9s  %s/", "", text)
		}
		if err := printer.Result("entry", plannedFile{output.NewPath(l.Path(i)), e.Kind.String(), e.Size}, text); err != nil {
			return err
		}
	}
	return printer.Result("dry_run", struct {
		Files      int                `json:"files"`
		Bytes      int64              `json:"bytes"`
		Recipients []plannedRecipient `json:"recipients"`
	}{files, l.ContentBytes(), planned(to)}, fmt.Sprintf("%s%s of %s in all would go. Nothing was sent.", recipientsText(to), units.Count(files, "file"), units.Size(l.ContentBytes())))
}

type plannedRecipient struct {
	ID   baton.ID           `json:"id,omitzero"`
	Name string             `json:"name,omitempty"`
	Link bool               `json:"link,omitempty"`
	Team []plannedRecipient `json:"team,omitempty"`
}

func planned(to []baton.Recipient) []plannedRecipient {
	all := []plannedRecipient{}
	for _, r := range to {
		all = append(all, plannedRecipient{r.ID, r.Name, r.Link, planned(r.Team)})
	}
	return all
}

func recipientsText(to []baton.Recipient) string {
	if len(to) == 0 {
		return ""
	}
	person := func(r baton.Recipient) string {
		return strings.TrimSpace(r.ID.String() + "  " + printable.Text(r.Name))
	}
	lines := []string{"For " + units.Count(len(to), "recipient") + ":"}
	for _, r := range to {
		switch {
		case r.Link:
			lines = append(lines, "  whoever gets the link for "+printable.Text(r.Name))
		case r.Team != nil:
			lines = append(lines, "  the team "+printable.Text(r.Name)+":")
			for _, member := range r.Team {
				lines = append(lines, "    "+person(member))
			}
		default:
			lines = append(lines, "  "+person(r))
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
