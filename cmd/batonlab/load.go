package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/units"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/load"
)

type loadFlags struct {
	load.Config
	baton, usersFile, historyFile string
	start                         int64
}

func init() {
	f := loadFlags{Config: load.Config{
		Traffic: load.Traffic{Seed: 1, Deliveries: 30, Over: time.Minute, Largest: 100e6, Copies: 3, Kills: 0.2},
		Timeout: 3 * time.Minute,
	}}
	cmd := &cobra.Command{
		Use:   "load --users FILE --history FILE HOME...",
		Short: "Run real clients on an existing network, and write a history",
		Long: "Load sends, receives, edits and reads deliveries as the users whose homes are given.\n" +
			"On many machines, give each its own homes and history, and all the same --users, --start\n" +
			"and plan. Then pass all the histories to `batonlab check`. Use a new --seed for each run.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, homes []string) error { return runLoad(cmd, f, homes) },
	}
	flags := cmd.Flags()
	flags.StringVar(&f.usersFile, "users", "", "a `FILE` with the ids of the users of all machines")
	flags.StringVar(&f.historyFile, "history", "", "the `FILE` to write")
	flags.StringVar(&f.baton, "baton", "baton", "the `PROGRAM` to run")
	flags.StringVar(&f.Dir, "dir", "", "the `DIR` in which to make the temporary folder")
	flags.Int64Var(&f.start, "start", 0, "when the plan starts, in Unix `SECONDS` (default now)")
	flags.StringVar(&f.Logs, "logs", "", "an existing `DIR` for the log of every send and receive")
	flags.Uint64Var(&f.Seed, "seed", f.Seed, "of the plan")
	flags.IntVar(&f.Deliveries, "deliveries", f.Deliveries, "on all machines together")
	flags.Var((*units.Duration)(&f.Over), "for", "the time over which the sends start")
	flags.Var((*units.Size)(&f.Largest), "largest", "package; one in fifteen has at least half of this, and the rest under a tenth")
	flags.IntVar(&f.Copies, "copies", f.Copies, "of each lot")
	flags.Float64Var(&f.Kills, "kills", f.Kills, "the share of transfers that are killed and run again")
	flags.BoolVar(&f.Slow, "slow", false, "limit large transfers so that they take a few seconds")
	flags.BoolVar(&f.Overloaded, "overloaded", false, "more is sent than fits, so a refused send may give up")
	flags.Var((*units.Duration)(&f.Timeout), "patience", "how long after --for the work may take before it counts as hung")
	_ = errors.Join(cmd.MarkFlagRequired("users"), cmd.MarkFlagRequired("history")) // both exist
	root.AddCommand(cmd)
}

func runLoad(cmd *cobra.Command, f loadFlags, homes []string) (err error) {
	users, err := os.ReadFile(f.usersFile)
	if err != nil {
		return err
	}
	f.Users, f.Start = strings.Fields(string(users)), time.Now()
	if f.start != 0 {
		f.Start = time.Unix(f.start, 0)
	}
	for _, home := range homes {
		f.Homes = append(f.Homes, &cluster.User{Home: home, Binary: f.baton})
	}
	if f.Lab, err = os.Executable(); err != nil {
		return err
	}
	if f.Dir, err = os.MkdirTemp(f.Dir, "baton-load-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(f.Dir)) }()
	f.Out = filepath.Join(f.Dir, "received")
	if f.History, err = history.Create(f.historyFile); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, f.History.Close()) }()
	f.History.Add(history.Event{Setting: &history.Setting{Seed: f.Seed, Overloaded: f.Overloaded}})
	run, err := load.New(f.Config)
	if err != nil {
		return err
	}
	defer run.Close()
	run.Play(cmd.Context())
	return run.Conclude(cmd.Context())
}
