package main

import (
	"math/rand/v2"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/peak"
	"baton/internal/lab/rig/hosted"
)

type peakFlags struct {
	hosted.Config
	seed         uint64
	load, struck float64
	worst        int
}

func init() {
	var f peakFlags
	cmd := &cobra.Command{
		Use:   "peak",
		Short: "Measure p99 stretch at peak load, on throttled links",
		Long: "Peak plays a fixed workload of 23 senders and 62 recipients on 56 unequal relays, four of\n" +
			"which leave. Every process has a network namespace and a throttled link of its own, and\n" +
			"every download is checked. It takes two minutes, about 32 cores and 60 GB in --dir, and needs\n" +
			"root on Linux, with ip, tc and nsenter. The last line is JSON.",
		Args: cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			if f.load < 0.1 || f.load > 20 || f.struck < 0 || f.worst < 0 {
				return fault.Usage.Errorf("--load must be 0.1 to 20, and --struck and --worst can't be negative")
			}
			if !cmd.Flags().Changed("seed") {
				f.seed = uint64(rand.Uint32())
			}
			return nil
		},
	}
	isolated(cmd, &f.Config, func() error { return f.play(cmd) })
	flags := cmd.Flags()
	flags.Uint64Var(&f.seed, "seed", 0, "of the data, the starts and the leaving (default random)")
	flags.Float64Var(&f.load, "load", 1, "divide the relays' links by this")
	flags.Float64Var(&f.struck, "struck", 0, "instead, one 30 s delivery on links of this many `MBIT`/s, with holders failing halfway")
	flags.IntVar(&f.worst, "worst", 5, "how many transfers of each role to list")
	flags.StringVar(&f.Logs, "logs", "", "an existing `DIR` for every process's log")
	root.AddCommand(cmd)
}

func (f *peakFlags) play(cmd *cobra.Command) error {
	workload := peak.Peak(f.seed, f.load)
	if f.struck > 0 {
		workload = peak.Struck(f.seed, f.load, peak.Link(f.struck))
	}
	report, err := peak.Run(cmd.Context(), f.Config, workload)
	if err != nil {
		return err
	}
	printer := output.For(cmd)
	if !printer.JSON {
		if err := printer.Result("peak", report, report.Text(f.worst)); err != nil {
			return err
		}
	}
	printer.JSON = true
	return printer.Result("peak", report, "")
}
