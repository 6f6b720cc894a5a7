package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton/internal/cli/output"
	"baton/internal/lab/rig/chaos"
	"baton/internal/lab/rig/checker"
	"baton/internal/lab/rig/history"
	"baton/internal/lab/rig/hosted"
)

type faultsFlags struct {
	chaos.Config
	runs, parallel int
	keep, child    bool
}

func init() {
	var f faultsFlags
	cmd := &cobra.Command{
		Use:   "faults",
		Short: "Run clusters under load and seeded faults, and check the promises",
		Long: "Faults starts a cluster of real processes for each seed, and strikes it while many clients work.\n" +
			"Beside it, a small quiet cluster plays scenes, in which one fault comes at the worst moment.\n" +
			"As root on Linux, each run has its own network and disks, which it also cuts, slows and fills;\n" +
			"that needs ip, tc, nft, mkfs.ext4 and fsfreeze. Elsewhere those faults are left out.\n" +
			"It exits with 4 if a promise was broken, and keeps that run's history and logs.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if f.Lab, err = os.Executable(); err != nil {
				return err
			}
			if f.child {
				f.Isolated = hosted.IsIsolated()
				return chaos.Run(cmd.Context(), f.Config)
			}
			return runFaults(cmd, f)
		},
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.Seed, "seed", 1, "of the first run")
	flags.IntVar(&f.runs, "runs", 1, "with consecutive seeds")
	flags.IntVar(&f.parallel, "parallel", 1, "runs at a time; each keeps about five cores busy")
	flags.IntVar(&f.Deliveries, "deliveries", 30, "in each run; 0 plays only the scenes")
	flags.StringSliceVar(&f.Scenes, "scenes", nil, "those to play in place of the seed's: none, or some of "+strings.Join(chaos.SceneNames(), ", "))
	flags.DurationVar(&f.Duration, "for", 20*time.Second, "how long the faults of a run go on")
	flags.BoolVar(&f.Replace, "replace", false, "replace every record node in turn meanwhile; best with --for 60s")
	flags.BoolVar(&f.Gateways, "gateways", false, "put the users behind a proxy that allows only three gateways, and strike those too")
	flags.DurationVar(&f.Timeout, "patience", 90*time.Second, "how long after them the work may take before it counts as hung")
	flags.StringVar(&f.Baton, "baton", "", "the `PROGRAM` to test (default: a build of this checkout whose clock can jump)")
	flags.BoolVar(&f.Clocks, "clocks", false, "--baton is such a build, as an earlier run left in its --dir")
	flags.StringVar(&f.Dir, "dir", "", "the `DIR` for histories and logs (default: a new temporary one)")
	flags.BoolVar(&f.keep, "keep", false, "keep those of runs that pass too")
	flags.BoolVar(&f.child, "child", false, "be one run")
	_ = flags.MarkHidden("child") // it exists
	root.AddCommand(cmd)
}

func runFaults(cmd *cobra.Command, f faultsFlags) (err error) {
	if err := f.prepare(cmd.Context()); err != nil {
		return err
	}
	printer := output.For(cmd)
	total := checker.Report{Counts: checker.Counts{}}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(f.parallel, 1))
	for seed := f.Seed; seed < f.Seed+uint64(f.runs) && cmd.Context().Err() == nil; seed++ {
		group.Go(func() error {
			start, dir := time.Now(), filepath.Join(f.Dir, fmt.Sprint("seed-", seed))
			report, err := f.runSeed(cmd.Context(), seed, dir)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				printer.Notef("seed %d: the lab failed: %v", seed, err)
				return fmt.Errorf("seed %d: %w", seed, err)
			}
			printViolations(cmd, fmt.Sprintf("seed %d: ", seed), report)
			printer.Notef("seed %d: %d violations, %d delivered, %d faults on live work, in %s", seed, len(report.Violations),
				report.Counts[checker.Delivered], report.Counts[checker.LiveFaults], time.Since(start).Round(time.Second))
			total = checker.Merge(total, report)
			total.Counts["runs"]++
			if len(report.Violations) > 0 || f.keep {
				printer.Notef("seed %d: kept in %s", seed, dir)
				return nil
			}
			return os.RemoveAll(dir)
		})
	}
	err = group.Wait()
	return errors.Join(conclude(cmd, total), err)
}

func (f *faultsFlags) prepare(ctx context.Context) (err error) {
	if f.Dir == "" {
		if f.Dir, err = os.MkdirTemp("", "baton-faults-"); err != nil {
			return err
		}
	}
	if f.Dir, err = filepath.Abs(f.Dir); err != nil {
		return err
	}
	if err := os.MkdirAll(f.Dir, 0o755); err != nil {
		return err
	}
	if f.Baton != "" {
		f.Baton, err = filepath.Abs(f.Baton)
		return err
	}
	f.Baton, err = chaos.BuildWithClock(ctx, f.Dir)
	f.Clocks = true
	return err
}

// runSeed plays a seed's schedule, and beside that its scenes.
func (f *faultsFlags) runSeed(ctx context.Context, seed uint64, dir string) (checker.Report, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return checker.Report{}, err
	}
	scenes := f.Scenes
	if scenes == nil {
		scenes = chaos.ScenesOf(seed)
	}
	var scheduled, staged, punched checker.Report
	var group errgroup.Group
	if f.Deliveries > 0 {
		group.Go(func() (err error) {
			scheduled, err = f.runChild(ctx, seed, dir, "--deliveries", strconv.Itoa(f.Deliveries),
				"--replace="+strconv.FormatBool(f.Replace), "--gateways="+strconv.FormatBool(f.Gateways), "--for", f.Duration.String(), "--patience", f.Timeout.String())
			return err
		})
	}
	stage := func(report *checker.Report, folder string, scenes ...string) {
		group.Go(func() (err error) {
			*report, err = f.runChild(ctx, seed, filepath.Join(dir, folder), "--scenes", strings.Join(scenes, ","), "--patience", (f.Timeout / 3).String())
			for i := range report.Violations {
				report.Violations[i].Text = "in " + folder + "/, " + report.Violations[i].Text
			}
			return err
		})
	}
	if slices.Contains(scenes, chaos.HolesScene) {
		stage(&punched, chaos.HolesScene, chaos.HolesScene)
	}
	others := slices.DeleteFunc(slices.Clone(scenes), func(name string) bool { return name == chaos.HolesScene || name == "none" })
	if len(others) > 0 {
		stage(&staged, "scenes", others...)
	}
	err := group.Wait()
	return checker.Merge(checker.Merge(staged, punched), scheduled), err
}

// runChild plays in a process of its own, since namespaces belong to processes.
func (f *faultsFlags) runChild(ctx context.Context, seed uint64, dir string, flags ...string) (checker.Report, error) {
	child := exec.CommandContext(ctx, f.Lab, append([]string{
		"faults", "--child", "--seed", strconv.FormatUint(seed, 10), "--dir", dir, "--baton", f.Baton, "--clocks=" + strconv.FormatBool(f.Clocks),
	}, flags...)...)
	child.Env = append(os.Environ(), "GOMAXPROCS=2")
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	hosted.Isolate(ctx, child)
	if out, err := child.CombinedOutput(); err != nil {
		return checker.Report{}, fmt.Errorf("%w: %s", err, out)
	}
	events, err := history.Read(filepath.Join(dir, history.File))
	return checker.Check(events, 0), err
}
