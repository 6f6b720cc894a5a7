package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/printable"
	"baton/internal/core/record"
	"baton/internal/mech/disk"
	"baton/internal/role/account"
)

type savedProof struct {
	account.Status
	output.Path
}

func proofCommand() *cobra.Command {
	var out string
	var overwrite bool
	cmd := &cobra.Command{
		Use:               "proof DELIVERY --out FILE",
		Short:             "Save a delivery's record as a proof that anyone can verify",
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
				return account.Viewer{}.Status(read), fault.Local.Wrap(disk.WriteFile(out, read.Proof(), 0o644))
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
	must(cmd.MarkFlagRequired("out"))
	return cmd
}

// checkReplaceable allows a free name, an empty file, or another proof, which
// the record nodes can always give again.
func checkReplaceable(path string, overwrite bool, net *network.Network) error {
	return checkPlace(path, "proof", overwrite, func() bool {
		_, err := readProof(path, net)
		return err == nil
	})
}

func verifyCommand() *cobra.Command {
	var networkFile string
	cmd := &cobra.Command{
		Use:   "verify FILE --network NETWORK_FILE",
		Short: "Check a proof offline, with no identity",
		Long: `Check a proof offline, and print the record that it proves.
Exit code 0 means that the proof is genuine. Its states say who signed.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			net, err := readNetwork(networkFile)
			if err != nil {
				return err
			}
			proven, err := readProof(args[0], net)
			if err != nil {
				return err
			}
			status := account.Viewer{}.Status(proven)
			output.For(cmd).Notef("The proof is genuine: %d or more of the %d record nodes that %s lists for network %s signed it.",
				net.Quorum(), len(net.Records), printable.Text(networkFile), net.ID)
			if !status.TimesClaimed {
				output.For(cmd).Notef("They had the handoff and each receipt on record by the time shown. Other times are their signers' own claims.")
			}
			return printStatus(cmd, status)
		},
	}
	cmd.Flags().StringVar(&networkFile, "network", "", "the network's public file, `NETWORK_FILE`")
	must(cmd.MarkFlagRequired("network"))
	return cmd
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

func readProof(path string, net *network.Network) (*record.Record, error) {
	data, err := readEvidence(path)
	if err != nil {
		return nil, err
	}
	proven, err := record.VerifyProof(data, net)
	if err != nil {
		return nil, fault.Integrity.Errorf("%s is no valid proof: %w", printable.Text(path), err)
	}
	return proven, nil
}

func readEvidence(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fault.Local.Wrap(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, record.MaxProofBytes+1))
	if len(data) > record.MaxProofBytes {
		return nil, fault.Integrity.Errorf("%s is too large to be a proof or a network's file", printable.Text(path))
	}
	return data, fault.Local.Wrap(err)
}
