package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/lab/cluster"
	"baton/internal/lab/crowd"
)

func init() {
	config := crowd.Config{Bytes: 20e6}
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Run many deliveries on many relays, and kill the fullest",
		Long: "Start a cluster, hand off all deliveries at once, kill the fullest relays, fetch and check every package,\n" +
			"and wait for the repair. It reports what each phase cost a node, and needs Linux.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Bytes < 1 || config.Deliveries < 1 || config.Kill < 0 || config.Relays-config.Kill < 3 || config.TimeScale < 1 || config.Rest <= 0 {
				return fault.Usage.Errorf("a run needs a byte, a delivery, a time scale, a rest and three relays that are not killed")
			}
			printer := output.For(cmd)
			return inScratch(cmd.Context(), &config.Dir, &config.Binary, func() error {
				report, err := crowd.Run(cmd.Context(), config, func(p cluster.Phase) { printer.Notef("%s", p) })
				if err != nil {
					return err
				}
				return printer.Result("crowd", report, fmt.Sprintf(
					"all %d packages arrived; every lot had its copies again %.0f s after the kill\n",
					report.Deliveries, report.MendedSeconds))
			})
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Relays, "relays", 500, "in the cluster, beside 5 record nodes")
	flags.IntVar(&config.Deliveries, "deliveries", 40, "at once")
	flags.Var((*units.Size)(&config.Bytes), "size", "of each package")
	flags.IntVar(&config.Kill, "kill", 25, "how many of the fullest relays die between handoff and fetch")
	flags.IntVar(&config.TimeScale, "time-scale", 1, "divides the network's timers")
	flags.DurationVar(&config.Rest, "rest", time.Minute, "for how long idle relays are watched")
	flags.StringVar(&config.Binary, "baton", "", "the `PROGRAM` to run (default: a build of this checkout)")
	flags.StringVar(&config.Dir, "dir", "", "the `DIR` in which to make the temporary folder")
	root.AddCommand(cmd)
}

// inScratch points dir at a new folder in it, and binary at a build if it is
// empty. It removes the folder after run.
func inScratch(ctx context.Context, dir, binary *string, run func() error) (err error) {
	if *dir, err = os.MkdirTemp(*dir, "batonlab-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(*dir)) }()
	if *binary == "" {
		*binary, err = cluster.Build(ctx, *dir)
	} else {
		*binary, err = filepath.Abs(*binary)
	}
	if err != nil {
		return err
	}
	return run()
}
