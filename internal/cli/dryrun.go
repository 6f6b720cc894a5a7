package cli

import (
	"context"
	"fmt"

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

// dryRun lists what a send would take.
func dryRun(cmd *cobra.Command, options baton.SendOptions) error {
	l, err := asUser(cmd, program.Patient, func(ctx context.Context, client *baton.Client) (*baton.Listing, error) {
		return client.DryRun(ctx, options)
	})
	if err != nil {
		return err
	}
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
		Files int   `json:"files"`
		Bytes int64 `json:"bytes"`
	}{files, l.ContentBytes()}, fmt.Sprintf("%s of %s in all would go. Nothing was sent.", units.Count(files, "file"), units.Size(l.ContentBytes())))
}
