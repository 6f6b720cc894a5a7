package cli

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
)

type receipt struct {
	Delivery      delivery.ID `json:"delivery"`
	Root          digest.Hash `json:"root"`
	Bytes         int64       `json:"bytes"`
	ReceivedBytes int64       `json:"received_bytes"`
	Complete      bool        `json:"complete"`
	output.Path
}

func receiveCommand() *cobra.Command {
	var out, hashList string
	var overwrite bool
	var only []string
	cmd := &cobra.Command{
		Use:   "receive DELIVERY|LINK --out DIR",
		Short: "Download a delivery, check it, and sign for it",
		Long: `Download a delivery into DIR, under the name that the sender's file or folder had.
The command exits with 0 only when all is verified and your receipt is on record.
With --only you take some files, and the record does not say complete.

A LINK needs no invite: the first home to use it becomes the recipient. Give - to
read it from standard input, where other users of the computer can't see it.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out", "mhl"),
		RunE: func(cmd *cobra.Command, args []string) error {
			got, err := onPackageOrLink(cmd, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (receipt, error) {
				options := user.Receiving(id)
				options.Out, options.Overwrite, options.Only = out, overwrite, only
				var got recipient.Result
				top := func(name string) string { return filepath.Join(out, name) }
				err := withHashList(ctx, user, id, hashList, only, top, func() (err error) {
					got, err = user.Receive(ctx, options)
					return err
				})
				return receipt{got.Delivery, got.Root, got.Bytes, user.Client.Link().Received(), got.Complete, output.NewPath(got.Path)}, err
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("receipt", got, got.text())
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the folder `DIR` to write into; it is made if need be")
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace files that are in the way")
	cmd.Flags().StringArrayVar(&only, "only", nil, "take only what matches `PATTERN`, such as '*.wav'; may be repeated")
	addHashListFlag(cmd, &hashList)
	addLimitFlag(cmd)
	must(cmd.MarkFlagRequired("out"))
	must(cmd.MarkFlagDirname("out"))
	return cmd
}

func (r receipt) text() string {
	outcome := "Complete: your receipt is on record."
	if !r.Complete {
		outcome = "That is only a part, so the record does not say complete."
	}
	return fmt.Sprintf("Received and verified %s. %s\npath  %s\nroot  %s", units.Size(r.Bytes), outcome, r.Shown(), r.Root)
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
			id, err := onPackage(cmd, program.Patient, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (delivery.ID, error) {
				return id, withHashList(ctx, user, id, hashList, nil, func(string) string { return path }, func() error {
					return recipient.Check(ctx, user.Receiving(id), path)
				})
			})
			if err != nil {
				return err
			}
			result := struct {
				Delivery delivery.ID `json:"delivery"`
				output.Path
			}{id, output.NewPath(path)}
			return output.For(cmd).Result("match", result, fmt.Sprintf("%s matches delivery %s.", printable.Text(path), id.Short()))
		},
	}
	addHashListFlag(cmd, &hashList)
	return cmd
}
