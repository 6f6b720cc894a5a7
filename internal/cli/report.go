package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"baton"
	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/home"
)

type savedReport struct {
	sized
	output.Path
	CSV output.Path `json:"csv"`
}

func reportCommand() *cobra.Command {
	var out, proofFile, networkFile string
	var overwrite bool
	cmd := &cobra.Command{
		Use:   "report DELIVERY [--out FILE]",
		Short: "Write a printable report of who signed for what, and when",
		Long: `Write a printable HTML report of who signed for what and when, and a CSV file
beside it. The page carries the proof, and says how to check it.
With --proof and --network in place of DELIVERY, it works offline and needs no identity.`,
		Example: `  baton report 59637c9e --out reel-1.html
  baton report --proof reel-1.proof --network network.json`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completeDelivery,
		PreRunE:           refuseEmpty("out"),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var proof *baton.Proof
			switch {
			case (len(args) == 1) == (proofFile != ""):
				return fault.Usage.Errorf("name a delivery, or give --proof and --network, but not both")
			case proofFile != "":
				proof, err = baton.Verify(proofFile, networkFile)
			default:
				proof, err = prove(cmd, args[0], false)
			}
			if err != nil {
				return err
			}
			saved, err := saveReport(cmd, proof, out, overwrite)
			if err != nil {
				return err
			}
			complete, named := saved.Signed()
			return output.For(cmd).Result("report", saved, fmt.Sprintf("Wrote %s and %s. %d of %d recipients have signed.", saved.Shown(), saved.CSV.Shown(), complete, named))
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&out, "out", "", "the HTML `FILE` to write; by default delivery-ID.html. An earlier report is replaced")
	flags.BoolVar(&overwrite, "overwrite", false, "replace the files also if they are no report")
	flags.StringVar(&proofFile, "proof", "", "report on the proof in `FILE`, offline")
	flags.StringVar(&networkFile, "network", "", "the network's public file, `NETWORK_FILE`, for --proof")
	cmd.MarkFlagsRequiredTogether("proof", "network")
	return cmd
}

// saveReport saves the report of a proof. If there is a home, the report uses its contacts' names.
func saveReport(cmd *cobra.Command, proof *baton.Proof, out string, overwrite bool) (savedReport, error) {
	maker, err := baton.Open(home.DirFrom(cmd.Context()))
	if err == nil {
		defer maker.Close()
	}
	made, err := proof.Report(maker)
	if err != nil {
		return savedReport{}, err
	}
	page, table, err := made.Save(out, overwrite)
	return savedReport{withSize(made.Status), output.NewPath(page), output.NewPath(table)}, err
}
