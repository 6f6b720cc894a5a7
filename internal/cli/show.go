package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/printable"
)

type preview struct {
	baton.Preview
	output.Path
	Title string `json:"title"`
	Note  string `json:"note"`
	Files int    `json:"files"`
	Bytes int64  `json:"bytes"`
}

type entry struct {
	output.Path
	Kind     string       `json:"kind"`
	Bytes    int64        `json:"bytes"`
	Mode     string       `json:"mode,omitempty"`
	Modified time.Time    `json:"modified,omitzero"`
	Target   *output.Path `json:"target,omitempty"`
}

func showCommand() *cobra.Command {
	return takingLinks(&cobra.Command{
		Use:   "show DELIVERY|LINK|FILE",
		Short: "List a delivery's sender, title, note and files without downloading it",
		Long: `List a delivery's files, then its sender, title and note. Looking signs nothing.

A LINK needs no invite, and is not used up. You can also give a FILE that holds it,
such as the saved e-mail, or - for standard input. An upload link shows whom it
sends to, and its limits.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		RunE: func(cmd *cobra.Command, args []string) error {
			link, err := readLink(cmd, args[0])
			if err != nil {
				return err
			} else if baton.IsUploadLink(link) {
				return showRequest(cmd, link)
			}
			seen, err := asUserOrGuest(cmd, link, program.Query, func(ctx context.Context, client *baton.Client) (baton.Preview, error) {
				return client.Look(ctx, cmp.Or(link, args[0]))
			})
			if err != nil {
				return err
			}
			return printListing(output.For(cmd), seen)
		},
	})
}

// printListing streams the entries, since there may be a million. The summary
// comes last, where a terminal still shows it.
func printListing(p output.Printer, seen baton.Preview) error {
	list := seen.Listing
	buffered := bufio.NewWriter(p.Out)
	p.Out = buffered
	for i := range list.Entries {
		shown := newEntry(list, i)
		if err := p.Result("entry", shown, shown.text()); err != nil {
			return err
		}
	}
	summary := preview{seen, output.NewPath(list.Name), list.Title, list.Note, list.Files(), list.ContentBytes()}
	if err := p.Result("package", summary, summary.text()); err != nil {
		return err
	}
	return buffered.Flush()
}

func newEntry(list *baton.Listing, i int) entry {
	listed := list.Entries[i]
	shown := entry{Path: output.NewPath(list.Path(i)), Kind: listed.Kind.String(), Bytes: listed.Size}
	if listed.Kind == baton.Symlink {
		shown.Target = new(output.NewPath(listed.Target))
		return shown
	}
	shown.Mode = fs.FileMode(listed.Mode).String()[1:]
	if listed.Kind == baton.File {
		shown.Modified = time.Unix(0, listed.ModTime).UTC()
	}
	return shown
}

func (e entry) text() string {
	switch {
	case e.Target != nil:
		return fmt.Sprintf("%8s  %s -> %s", e.Kind, e.Shown(), e.Target.Shown())
	case e.Modified.IsZero():
		return fmt.Sprintf("%8s  %s/", e.Kind, e.Shown())
	}
	return fmt.Sprintf("%8s  %s", units.Size(e.Bytes), e.Shown())
}

func (p preview) text() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\nfiles  %d, %s\n", p.Files, units.Size(p.Bytes))
	fmt.Fprintf(&text, "from   %s\n", strings.TrimSpace(p.From.String()+" "+printable.Text(p.FromName)))
	if p.FromMember != "" {
		fmt.Fprintf(&text, "member %s\n", printable.Text(p.FromMember))
	}
	if origin := originText(p.Request); origin != "" {
		fmt.Fprintf(&text, "by     %s\n", origin)
	}
	if p.Title != "" {
		fmt.Fprintf(&text, "title  %s\n", printable.Text(p.Title))
	}
	for line := range strings.Lines(p.Note) {
		fmt.Fprintf(&text, "note   %s\n", printable.Text(strings.TrimRight(line, "\r\n")))
	}
	if p.Version > 0 {
		fmt.Fprintf(&text, "version %s\n", lineageText(p.Lineage))
	}
	if !p.LinkLapses.IsZero() {
		fmt.Fprintf(&text, "link   lapses %s\n", when(p.LinkLapses))
	}
	if p.Unused {
		text.WriteString("\nThe link is still unused, and nothing is signed. `baton receive` with it and --out DIR gets the files.\n")
		if p.Replaced() {
			text.WriteString("They are the old version's. Ask the sender for a link to the new one.\n")
		}
	}
	return text.String()
}
