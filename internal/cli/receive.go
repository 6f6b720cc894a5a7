package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A receipt has the path in the form that JSON can hold.
type receipt struct {
	baton.Receipt
	Path    string `json:"path"`
	RawPath []byte `json:"path_base64,omitempty"`
}

func addHashListFlag(cmd *cobra.Command, file *string) {
	// Film tools check a folder by this list. It is off since it costs another pass over the files. Turn it
	// on where the next tool asks for one. See journal/studio-workflow.md.
	cmd.Flags().StringVar(file, "mhl", "", "also write an ASC MHL hash list to `FILE`, outside the delivered folder")
}

func receiveCommand() *cobra.Command {
	var options baton.ReceiveOptions
	cmd := &cobra.Command{
		Use:   "receive DELIVERY|LINK --out DIR",
		Short: "Download a delivery, check it, and sign for it",
		Long: `Download a delivery into DIR, under the name that the sender's file or folder had.
The command exits with 0 only when all is verified and your receipt is on record.
With --only you take some files, and the record does not say complete.

` + aboutLinks + `
The first home to use a link becomes the recipient. A try that fails on DIR does not use it.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out", "mhl"),
		RunE: func(cmd *cobra.Command, args []string) error {
			link, err := readLink(cmd, args[0])
			if err != nil {
				return err
			}
			got, err := asUserOrGuest(cmd, link, program.Patient, func(ctx context.Context, client *baton.Client) (baton.Receipt, error) {
				return client.Receive(ctx, cmp.Or(link, args[0]), options)
			})
			if err != nil {
				return err
			}
			path := output.NewPath(got.Path)
			return output.For(cmd).Result("receipt", receipt{got, path.Path, path.Raw}, receiptText(got))
		},
	}
	cmd.Flags().StringVar(&options.Out, "out", "", "the folder `DIR` to write into; it is made if need be")
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace files that are in the way, and turn an earlier version into this one")
	cmd.Flags().BoolVar(&options.AddBeside, "add-beside", false, "add the package to a folder of its name that holds other files, and replace nothing")
	cmd.Flags().StringArrayVar(&options.Only, "only", nil, "take only what matches `PATTERN`, such as '*.wav'; may be repeated")
	addHashListFlag(cmd, &options.HashList)
	addLinkPassphraseFlag(cmd)
	addLimitFlag(cmd, &options.Limit)
	must(cmd.MarkFlagRequired("out"))
	must(cmd.MarkFlagDirname("out"))
	return cmd
}

func receiptText(r baton.Receipt) string {
	outcome := "Complete: your receipt is on record."
	if !r.Complete {
		outcome = "That is only a part, so the record does not say complete."
	}
	if m := r.Missing; m.Files > 0 {
		outcome += fmt.Sprintf("\nTo sign, receive the rest into the same folder: %s of %s, starting with %s.", units.Count(m.Files, "file"), units.Size(m.Bytes), m.First)
	}
	return fmt.Sprintf("Received and verified %s. %s\npath  %s\nroot  %s", units.Size(r.Bytes), outcome, printable.Text(r.Path), r.Root) + changesText(r.Changes, "")
}

func changesText(c *baton.Changes, basis string) string {
	const mostShown = 20
	if c == nil {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\n\nSince version %s%s: %d added, %d changed, %d removed.", c.Since.Short(), basis, len(c.Added), len(c.Changed), len(c.Removed))
	for i, paths := range [][]string{c.Added, c.Changed, c.Removed} {
		verb := [...]string{"added  ", "changed", "removed"}[i]
		for _, path := range paths[:min(len(paths), mostShown)] {
			fmt.Fprintf(&text, "\n  %s  %s", verb, printable.Text(path))
		}
		if more := len(paths) - mostShown; more > 0 {
			fmt.Fprintf(&text, "\n  %s  and %d more, which --json lists", verb, more)
		}
	}
	return text.String()
}

// refuseEmpty catches an unset shell variable given as a path.
func refuseEmpty(names ...string) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		for _, name := range names {
			if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
				return fault.Usage.Errorf("--%s is empty", name)
			}
		}
		return nil
	}
}

func checkCommand() *cobra.Command {
	var hashList string
	cmd := &cobra.Command{
		Use:               "check DELIVERY PATH",
		Short:             "Check that a file or folder still matches a delivery",
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("mhl"),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := args[1]
			id, err := asUser(cmd, program.Patient, func(ctx context.Context, client *baton.Client) (baton.DeliveryID, error) {
				return client.Check(ctx, args[0], path, hashList)
			})
			if err != nil {
				return err
			}
			result := struct {
				Delivery baton.DeliveryID `json:"delivery"`
				output.Path
			}{id, output.NewPath(path)}
			return output.For(cmd).Result("match", result, fmt.Sprintf("%s matches delivery %s.", printable.Text(path), id.Short()))
		},
	}
	addHashListFlag(cmd, &hashList)
	return cmd
}
