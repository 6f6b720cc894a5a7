package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/chaos"
	"baton/internal/lab/cluster"
	"baton/internal/lab/peak"
)

type peakFlags struct {
	peak.Config
	seed         uint64
	load, struck float64
	worst        int
	child        bool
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
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.load < 0.1 || f.load > 20 || f.struck < 0 || f.worst < 0 {
				return fault.Usage.Errorf("--load must be 0.1 to 20, and --struck and --worst can't be negative")
			}
			if !cmd.Flags().Changed("seed") {
				f.seed = uint64(rand.Uint32())
			}
			if f.child && chaos.IsIsolated() {
				return f.play(cmd)
			}
			return f.playIsolated(cmd)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.seed, "seed", 0, "of the data, the starts and the leaving (default random)")
	flags.Float64Var(&f.load, "load", 1, "divide the relays' links by this")
	flags.Float64Var(&f.struck, "struck", 0, "instead, one 30 s delivery on links of this many `MBIT`/s, with holders failing halfway")
	flags.IntVar(&f.worst, "worst", 5, "how many transfers of each role to list")
	flags.StringVar(&f.Baton, "baton", "", "the `PROGRAM` to time (default: a build of this checkout)")
	flags.StringVar(&f.Dir, "dir", "/dev/shm", "the `DIR` in which to make the temporary folder")
	flags.StringVar(&f.Logs, "logs", "", "an existing `DIR` for every process's log")
	flags.BoolVar(&f.child, "child", false, "be the run")
	_ = flags.MarkHidden("child") // it exists
	root.AddCommand(cmd)
}

// playIsolated runs this command again, since namespaces belong to processes.
func (f *peakFlags) playIsolated(cmd *cobra.Command) (err error) {
	lab, err := os.Executable()
	if err != nil {
		return err
	}
	if f.Dir, err = os.MkdirTemp(f.Dir, "baton-peak-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.Dir)) }()
	if f.Baton == "" {
		f.Baton, err = cluster.Build(cmd.Context(), f.Dir)
	} else {
		f.Baton, err = filepath.Abs(f.Baton)
	}
	if err != nil {
		return err
	}
	child := exec.CommandContext(cmd.Context(), lab, append(os.Args[1:], "--child", "--dir", f.Dir, "--baton", f.Baton)...)
	child.Stdout, child.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	if f.child || !chaos.Isolate(cmd.Context(), child) {
		return errors.New("can't make a network namespace: this needs root on Linux, and the ip command")
	}
	return child.Run()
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
