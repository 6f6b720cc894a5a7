package main

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/far"
	"baton/internal/lab/workload"
)

type playFlags struct {
	far.Stage
	seed  uint64
	worst int
}

func init() {
	var f playFlags
	cmd := &cobra.Command{
		Use:   "play WORKLOAD",
		Short: "Play a workload on real processes, on one machine or many",
		Long: "Play gives every node and user a network namespace and a link of its own, delays and throttles the\n" +
			"packets between them, and checks every download. It needs root on Linux, with ip and nsenter.\n" +
			"To share the hosts among machines, run it on each, with the same --machines and its own --self.\n" +
			"WORKLOAD is one of " + strings.Join(workload.Names(), ", ") + ".",
		Args: cobra.ExactArgs(1),
		PreRunE: func(*cobra.Command, []string) error {
			if f.Self < 0 || f.Self >= max(len(f.Machines), 1) {
				return fault.Usage.Errorf("--self must be a place in --machines, from 0")
			}
			return nil
		},
	}
	isolated(cmd, &f.Config, func() error { return f.play(cmd) })
	flags := cmd.Flags()
	flags.Uint64Var(&f.seed, "seed", 1, "of the workload and its data")
	flags.IntVar(&f.worst, "worst", 10, "how many trips to list")
	flags.StringVar(&f.Congestion, "congestion", "bbr", "bbr or cubic, on every host, whatever a socket asks for")
	flags.DurationVar(&f.Timeout, "timeout", 15*time.Minute, "after which every trip that still runs has failed")
	flags.StringSliceVar(&f.Machines, machinesFlag, nil, "each machine's `HOST:PORT`, on a network that only you can reach")
	flags.IntVar(&f.Self, "self", 0, "this machine's place in --machines, from 0")
	flags.StringVar(&f.Logs, "keep", "", "a `DIR` for every process's log, and all outcomes as JSON")
	root.AddCommand(cmd)
}

func (f *playFlags) play(cmd *cobra.Command) error {
	w, err := workload.Named(cmd.Flags().Arg(0), f.seed)
	if err != nil {
		return fault.Usage.Wrap(err)
	}
	if f.Logs != "" {
		if err := os.MkdirAll(f.Logs, 0o755); err != nil {
			return err
		}
	}
	played, err := far.Play(cmd.Context(), f.Stage, w)
	if err != nil || f.Self > 0 {
		return err
	}
	if f.Logs != "" {
		all, _ := json.Marshal(played)
		err = os.WriteFile(filepath.Join(f.Logs, "played.json"), all, 0o644)
	}
	return errors.Join(err, output.For(cmd).Result("played", played, played.Text(f.worst)))
}
