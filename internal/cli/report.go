package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/mech/disk"
	"baton/internal/mech/label"
	"baton/internal/role/account"
	"baton/internal/role/report"
)

type savedReport struct {
	account.Status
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
			var made report.Report
			switch {
			case (len(args) == 1) == (proofFile != ""):
				return fault.Usage.Errorf("name a delivery, or give --proof and --network, but not both")
			case proofFile != "":
				made, err = reportOfProof(proofFile, networkFile)
			default:
				made, err = onDelivery(cmd, program.Query, args[0], report.Read)
			}
			if err != nil {
				return err
			}
			saved, err := saveReport(made, cmp.Or(out, made.Stem()+".html"), overwrite)
			if err != nil {
				return err
			}
			complete, named := made.Signed()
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

// reportOfProof uses the home's names if there is a home on that network.
func reportOfProof(proofFile, networkFile string) (report.Report, error) {
	net, err := readNetwork(networkFile)
	if err != nil {
		return report.Report{}, err
	}
	proven, _, err := readProof(proofFile, net)
	if err != nil {
		return report.Report{}, err
	}
	h, err := peekHome()
	if err != nil || h.Network.ID != net.ID {
		return report.New(proven, net, account.Viewer{}, "", time.Now()), nil
	}
	contacts, err := h.Contacts()
	return report.New(proven, net, account.Viewer{ID: h.ID(), Contacts: contacts}, label.Of(h, proven.ID).Heading(), time.Now()), err
}

// saveReport writes neither file if either name is taken.
func saveReport(made report.Report, pagePath string, overwrite bool) (savedReport, error) {
	stem := pagePath
	switch extension := filepath.Ext(pagePath); strings.ToLower(extension) {
	case ".html", ".htm":
		stem = strings.TrimSuffix(pagePath, extension)
	case ".csv", ".pdf":
		return savedReport{}, fault.WithHint(fault.Usage.Errorf("--out names the HTML page, and can't end in %s", extension), "the CSV file goes beside it, and a browser prints the page as PDF")
	}
	tablePath := stem + ".csv"
	page, pageErr := made.HTML()
	table, tableErr := made.CSV()
	if err := cmp.Or(pageErr, tableErr, checkReportPlace(pagePath, overwrite), checkReportPlace(tablePath, overwrite)); err != nil {
		return savedReport{}, err
	}
	if err := disk.WriteFile(pagePath, page, 0o644); err != nil {
		return savedReport{}, fault.Local.Wrap(err)
	}
	return savedReport{made.Status, output.NewPath(pagePath), output.NewPath(tablePath)}, fault.Local.Wrap(disk.WriteFile(tablePath, table, 0o644))
}

// checkReportPlace allows a free name, an empty file or an earlier report.
func checkReportPlace(path string, overwrite bool) error {
	return checkPlace(path, "report", overwrite, func() bool {
		file, err := os.Open(path)
		if err != nil {
			return false
		}
		defer file.Close()
		start, _ := io.ReadAll(io.LimitReader(file, 1<<10))
		return report.Wrote(start)
	})
}

// checkPlace allows a free name, an empty file, or an earlier file of this kind.
func checkPlace(path, kind string, overwrite bool, isOfKind func() bool) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return fault.Local.Wrap(err)
	case !info.Mode().IsRegular():
		return fault.Local.Errorf("%s is in the way, and is no plain file", printable.Text(path))
	case overwrite || info.Size() == 0 || isOfKind():
		return nil
	}
	return fault.WithHint(fault.Local.Errorf("%s is in the way, and is no %s", printable.Text(path), kind), "choose another name, or add --overwrite")
}
