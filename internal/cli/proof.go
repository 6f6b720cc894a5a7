package cli

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/printable"
	"baton/internal/system/progress"
)

type savedProof struct {
	sized
	output.Path
}

func proofCommand() *cobra.Command {
	var out, files string
	var overwrite, withFiles bool
	cmd := &cobra.Command{
		Use:   "proof DELIVERY --out FILE",
		Short: "Save a delivery's record as a proof that anyone can verify",
		Long: `Save a delivery's record as a proof that anyone can verify. A recipient's has only its own part.

With --with-files, whoever has the files can check them against it. It then shows the
files' names and sizes to anyone. Their times and modes, the title and the note open
only for one who has the files.

--files does the same, and first checks the files at PATH against the delivery. A home that
sent or received it with a much earlier version of baton needs that once.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out", "files"),
		RunE: func(cmd *cobra.Command, args []string) error {
			var proof *baton.Proof
			var err error
			if files == "" {
				proof, err = prove(cmd, args[0], withFiles)
			} else {
				proof, err = asUser(cmd, program.NoTimeout, func(ctx context.Context, client *baton.Client) (*baton.Proof, error) {
					return client.ProveFiles(ctx, args[0], files)
				})
			}
			if err == nil {
				err = proof.Save(out, overwrite)
			}
			if err != nil {
				return err
			}
			status := proof.Status
			return output.For(cmd).Result("proof", savedProof{withSize(status), output.NewPath(out)},
				fmt.Sprintf("Wrote %s. It shows delivery %s as %s.", printable.Text(out), status.Delivery.Short(), status.Standing))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write; an earlier proof there is replaced")
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace FILE also if it is no proof")
	cmd.Flags().BoolVar(&withFiles, "with-files", false, "add what an outsider needs to check files against the proof")
	cmd.Flags().StringVar(&files, "files", "", "as --with-files, after reading the file or folder at `PATH`")
	must(cmd.MarkFlagRequired("out"))
	return cmd
}

func prove(cmd *cobra.Command, delivery string, withFiles bool) (*baton.Proof, error) {
	return asUser(cmd, program.Query, func(ctx context.Context, client *baton.Client) (*baton.Proof, error) {
		return client.Prove(ctx, delivery, withFiles)
	})
}

func verifyCommand() *cobra.Command {
	var networkFile, files string
	cmd := &cobra.Command{
		Use:   "verify FILE --network NETWORK_FILE",
		Short: "Check a proof offline, with no identity",
		Long: `Check a proof offline, and print the record that it proves.
Exit code 0 means that the proof is genuine. Its states say who signed.
With --files it also means that PATH has exactly the files that were sent, whatever
PATH itself is called, and whatever their times and modes are now.`,
		Args:    cobra.ExactArgs(1),
		PreRunE: refuseEmpty("files"),
		RunE: func(cmd *cobra.Command, args []string) error {
			proof, err := baton.Verify(args[0], networkFile)
			if err != nil {
				return err
			}
			status := verified{sized: withSize(proof.Status), Epoch: proof.Signers.Epoch, Retired: proof.Signers.Epoch < proof.Signers.Present}
			if files != "" {
				if status.Files, err = verifyFiles(cmd, proof, files); err != nil {
					return err
				}
			}
			noteSigners(cmd, proof.Signers, networkFile)
			if !status.TimesClaimed {
				output.For(cmd).Notef("They had the handoff and each receipt on record by the time shown. Other times are their signers' own claims.")
			}
			return output.For(cmd).Result("status", status, statusText(titled{sized: status.sized})+status.Files.text())
		},
	}
	cmd.Flags().StringVar(&networkFile, "network", "", "the network's public file, `NETWORK_FILE`")
	cmd.Flags().StringVar(&files, "files", "", "also check the file or folder at `PATH`, against a proof that was saved --with-files")
	must(cmd.MarkFlagRequired("network"))
	return cmd
}

type verified struct {
	sized
	Epoch   uint64   `json:"epoch"`             // of the nodes that signed
	Retired bool     `json:"retired,omitempty"` // the network's file has a later epoch
	Files   *matched `json:"files,omitempty"`
}

// matched describes local files whose hash is a proof's root.
type matched struct {
	output.Path
	Count int    `json:"count"`
	Title string `json:"title,omitempty"`
}

func verifyFiles(cmd *cobra.Command, proof *baton.Proof, path string) (*matched, error) {
	return program.Track(cmd, program.NoTimeout, func(ctx context.Context, _ *progress.Tracker) (*matched, error) {
		list, err := proof.CheckFiles(ctx, path)
		if err != nil {
			return nil, err
		}
		return &matched{output.NewPath(path), list.Files(), list.Title}, nil
	})
}

func (m *matched) text() string {
	if m == nil {
		return ""
	}
	return fmt.Sprintf("\n%s is exactly what was sent: the names and every byte of %s.\n", m.Shown(), english.Plural(m.Count, "file", ""))
}

// noteSigners says who signed a proof that has been verified against the network in file.
func noteSigners(cmd *cobra.Command, signers baton.Signers, file string) {
	who := fmt.Sprintf("that %s lists for network %s", printable.Text(file), signers.Network)
	if signers.Epoch != signers.Present {
		who = fmt.Sprintf("that network %s has in epoch %d", signers.Network, signers.Epoch)
	}
	output.For(cmd).Notef("The proof is genuine: %d or more of the %d record nodes %s signed it.", signers.Quorum, signers.Nodes, who)
	if signers.Epoch < signers.Present {
		output.For(cmd).Notef("That epoch is retired: %s is of epoch %d. A party gets a proof by the present nodes with `baton proof`.", printable.Text(file), signers.Present)
	}
}
