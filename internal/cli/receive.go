package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
)

// A receipt is a [baton.Receipt] with its paths in a form that JSON can hold.
type receipt struct {
	baton.Receipt
	Path    string   `json:"path"`
	RawPath []byte   `json:"path_base64,omitempty"`
	Extra   []string `json:"extra,omitempty"`
	// RawExtra has all paths of Extra as bytes, if any of them is not UTF-8.
	RawExtra    [][]byte `json:"extra_base64,omitempty"`
	OldFiles    string   `json:"old_files,omitempty"`
	RawOldFiles []byte   `json:"old_files_base64,omitempty"`
}

func receiptOf(got baton.Receipt) receipt {
	path, old := output.NewPath(got.Path), output.NewPath(got.OldFiles)
	r, exact := receipt{Receipt: got, Path: path.Path, RawPath: path.Raw, Extra: escaped(got.Extra), OldFiles: old.Path, RawOldFiles: old.Raw}, true
	for _, extra := range got.Extra {
		r.RawExtra = append(r.RawExtra, []byte(extra))
		exact = exact && utf8.ValidString(extra)
	}
	if exact {
		r.RawExtra = nil
	}
	if c := got.Changes; c != nil {
		r.Changes = new(*c)
		r.Changes.Added, r.Changes.Changed, r.Changes.Removed = escaped(c.Added), escaped(c.Changed), escaped(c.Removed)
	}
	return r
}

func escaped(paths []string) []string {
	all := slices.Clone(paths)
	for i, path := range all {
		all[i] = output.NewPath(path).Path
	}
	return all
}

func addHashListFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "mhl", "", "also write an ASC MHL hash list to `FILE`, outside the delivered folder")
}

func receiveCommand() *cobra.Command {
	var options baton.ReceiveOptions
	cmd := &cobra.Command{
		Use:   "receive DELIVERY|LINK|FILE --out DIR",
		Short: "Download a delivery, check it, and sign for it",
		Long: `Download a delivery into DIR, under the name that the sender's file or folder had.
The command exits with 0 when all is verified and your receipt is on record. With
--only you take some files, and sign no receipt until DIR has the whole package.

A LINK needs no invite: the first home to use it becomes the recipient. Other users
of the computer can see a command's arguments, so it is safer to give a FILE that
holds the link, such as the saved e-mail, or - for standard input.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out", "mhl"),
		RunE: func(cmd *cobra.Command, args []string) error {
			link, err := readLink(cmd, args[0])
			if err != nil {
				return err
			}
			got, err := asUserOrGuest(cmd, link, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.Receipt, error) {
				return client.Receive(ctx, cmp.Or(link, args[0]), options)
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("receipt", receiptOf(got), receiptText(got))
		},
	}
	cmd.Flags().StringVar(&options.Out, "out", "", "the folder `DIR` to write into, which is made if need be, or s3://BUCKET/PREFIX")
	cmd.Flags().BoolVar(&options.Overwrite, "overwrite", false, "replace files that are in the way; a new version replaces only an earlier version's files")
	cmd.Flags().StringArrayVar(&options.ReplacePaths, "replace", nil, "replace the file at `PATH`, as it is now, and keep the old one beside the package; may be repeated")
	cmd.Flags().BoolVar(&options.AddBeside, "add-beside", false, "add the package to a folder of its name that holds other files, and replace nothing")
	cmd.Flags().StringArrayVar(&options.Only, "only", nil, "take only what matches `PATTERN`, such as '*.wav'; may be repeated")
	addHashListFlag(cmd, &options.HashList)
	addLimitFlag(cmd, &options.Limit, &options.Hourly)
	must(cmd.MarkFlagRequired("out"))
	must(cmd.MarkFlagDirname("out"))
	return takingLinks(program.TakeBuckets(cmd, "out", "replace"))
}

func receiptText(r baton.Receipt) string {
	outcome := "Complete: your receipt is on record."
	if !r.Complete {
		outcome = "That is only a part, so this command has signed no receipt."
	}
	text := fmt.Sprintf("Received and verified %s. %s\npath  %s\nroot  %s%s", units.Size(r.Bytes), outcome, printable.Text(r.Path), r.Root, changesText(r.Changes))
	if r.OldFiles != "" {
		text += "\n\nThe files that were removed or given up are kept in\n  " + printable.Text(r.OldFiles) + "\nLook through that folder for work of your own before you delete it."
	}
	return text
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
			id, err := asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (baton.DeliveryID, error) {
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
	return program.TakeBuckets(cmd)
}
