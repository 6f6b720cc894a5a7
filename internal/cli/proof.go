package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/delivery"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/opening"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/mech/disk"
	"baton/internal/mech/progress"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
)

type savedProof struct {
	account.Status
	output.Path
}

func proofCommand() *cobra.Command {
	var out string
	var overwrite, withFiles bool
	cmd := &cobra.Command{
		Use:   "proof DELIVERY --out FILE",
		Short: "Save a delivery's record as a proof that anyone can verify",
		Long: `Save a delivery's record as a proof that anyone can verify. A recipient's has only its own part.

With --with-files, whoever has the files can check them against it. It then shows the
files' names and sizes to anyone. Their times and modes, the title and the note open
only for one who has the files.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out"),
		RunE: func(cmd *cobra.Command, args []string) error {
			status, err := onDelivery(cmd, program.Query, args[0], func(ctx context.Context, user *account.Account, id delivery.ID) (account.Status, error) {
				read, err := user.Prove(ctx, id)
				if err != nil {
					return account.Status{}, err
				}
				if err := checkReplaceable(out, overwrite, user.Home.Network); err != nil {
					return account.Status{}, err
				}
				proof := read.Proof()
				if withFiles {
					if proof, err = user.WithFiles(ctx, read); err != nil {
						return account.Status{}, err
					}
				}
				return account.Viewer{}.Status(read), fault.Local.Wrap(disk.WriteFile(out, proof, 0o644))
			})
			if err != nil {
				return err
			}
			return output.For(cmd).Result("proof", savedProof{status, output.NewPath(out)},
				fmt.Sprintf("Wrote %s. It shows delivery %s as %s.", printable.Text(out), status.Delivery.Short(), status.State))
		},
	}
	cmd.Flags().StringVar(&out, "out", "", "the `FILE` to write; an earlier proof there is replaced")
	cmd.Flags().BoolVar(&overwrite, "overwrite", false, "replace FILE also if it is no proof")
	cmd.Flags().BoolVar(&withFiles, "with-files", false, "add what an outsider needs to check files against the proof")
	must(cmd.MarkFlagRequired("out"))
	return cmd
}

// checkReplaceable allows a free name, an empty file, or another proof, which
// the record nodes can always give again.
func checkReplaceable(path string, overwrite bool, net *network.Network) error {
	return checkPlace(path, "proof", overwrite, func() bool {
		_, _, err := readProof(path, net)
		return err == nil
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
			net, err := readNetwork(networkFile)
			if err != nil {
				return err
			}
			proven, opened, err := readProof(args[0], net)
			if err != nil {
				return err
			}
			status := verified{Status: account.Viewer{}.Status(proven), Epoch: proven.Signers.Epoch, Retired: proven.Signers.Epoch < net.Epoch}
			if files != "" {
				if status.Files, err = verifyFiles(cmd, proven, opened, files); err != nil {
					return err
				}
			}
			noteSigners(cmd, proven.Signers, net, networkFile)
			if !status.TimesClaimed {
				output.For(cmd).Notef("They had the handoff and each receipt on record by the time shown. Other times are their signers' own claims.")
			}
			return output.For(cmd).Result("status", status, statusText(status.Status)+status.Files.text())
		},
	}
	cmd.Flags().StringVar(&networkFile, "network", "", "the network's public file, `NETWORK_FILE`")
	cmd.Flags().StringVar(&files, "files", "", "also check the file or folder at `PATH`, against a proof that was saved --with-files")
	must(cmd.MarkFlagRequired("network"))
	return cmd
}

type verified struct {
	account.Status
	Epoch   epoch.Number `json:"epoch"`             // of the nodes that signed
	Retired bool         `json:"retired,omitempty"` // the network's file has a later one
	Files   *matched     `json:"files,omitempty"`
}

// matched are files that give a proof's root.
type matched struct {
	output.Path
	Count int    `json:"count"`
	Title string `json:"title,omitempty"`
}

func verifyFiles(cmd *cobra.Command, proven *record.Record, opened *opening.Opening, path string) (*matched, error) {
	return program.Track(cmd, program.Patient, func(ctx context.Context, tracker *progress.Tracker) (*matched, error) {
		list, err := recipient.VerifyFiles(ctx, proven, opened, path, tracker)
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

// noteSigners says who signed a proof that is genuine by the network in file.
func noteSigners(cmd *cobra.Command, signers, net *network.Network, file string) {
	who := fmt.Sprintf("that %s lists for network %s", printable.Text(file), net.ID)
	if signers.Epoch != net.Epoch {
		who = fmt.Sprintf("that network %s has in epoch %d", net.ID, signers.Epoch)
	}
	output.For(cmd).Notef("The proof is genuine: %d or more of the %d record nodes %s signed it.", signers.Quorum(), len(signers.Records), who)
	if signers.Epoch < net.Epoch {
		output.For(cmd).Notef("That epoch is retired: %s is of epoch %d. A party gets a proof by the present nodes with `baton proof`.", printable.Text(file), net.Epoch)
	}
}

func readNetwork(path string) (*network.Network, error) {
	public, err := readEvidence(path)
	if err != nil {
		return nil, err
	}
	net, err := network.Parse(public)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", printable.Text(path), err)
	}
	return net, nil
}

func readProof(path string, net *network.Network) (*record.Record, *opening.Opening, error) {
	data, err := readEvidence(path)
	if err != nil {
		return nil, nil, err
	}
	proven, opened, err := opening.VerifyProof(data, net)
	if err != nil {
		return nil, nil, fault.Integrity.Errorf("%s is no valid proof: %w", printable.Text(path), err)
	}
	return proven, opened, nil
}

func readEvidence(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	start, _ := buffered.Peek(buffered.Size()) // the read below reports any failure
	limit := opening.MaxBytes(start)
	data, err := io.ReadAll(io.LimitReader(buffered, int64(limit)+1))
	if len(data) > limit {
		return nil, fault.Integrity.Errorf("%s is too large to be a proof or a network's file", printable.Text(path))
	}
	return data, fault.Local.Wrap(err)
}
