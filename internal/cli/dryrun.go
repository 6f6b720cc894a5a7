package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

type plannedFile struct {
	Path  string `json:"path"`
	Kind  string `json:"kind"`
	Bytes int64  `json:"bytes"`
}

// dryRun lists what a send would take. It checks the recipients' names, if any are given, and calls no node.
func dryRun(cmd *cobra.Command, options sender.Options, who addressees) error {
	l, err := asUser(cmd, program.Patient, func(ctx context.Context, user *account.Account) (*listing.Listing, error) {
		if len(who.who)+len(who.files) > 0 {
			if _, err := user.Address(ctx, account.Who{To: who.who, Files: who.files}); err != nil {
				return nil, err
			}
		}
		return user.Preview(ctx, options)
	})
	if err != nil {
		return err
	}
	printer, files := output.For(cmd), 0
	for i, e := range l.Entries {
		text := printable.Text(l.Path(i))
		switch e.Kind {
		case listing.File:
			files, text = files+1, fmt.Sprintf("%9s  %s", units.Size(e.Size), text)
		case listing.Link:
			text = fmt.Sprintf("%9s  %s -> %s", "", text, printable.Text(e.Target))
		case listing.Folder:
			text = fmt.Sprintf("%9s  %s/", "", text)
		}
		if err := printer.Result("entry", plannedFile{printable.Text(l.Path(i)), e.Kind.String(), e.Size}, text); err != nil {
			return err
		}
	}
	return printer.Result("dry_run", struct {
		Files int   `json:"files"`
		Bytes int64 `json:"bytes"`
	}{files, l.ContentBytes()}, fmt.Sprintf("%d files of %s in all would go. Nothing was sent.", files, units.Size(l.ContentBytes())))
}
