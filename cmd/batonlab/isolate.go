package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/hosted"
)

// isolated makes cmd run play in namespaces of its own, with a program to time and
// an empty folder in config. As namespaces belong to processes, it runs itself again.
func isolated(cmd *cobra.Command, config *hosted.Config, play func() error) {
	flags := cmd.Flags()
	flags.StringVar(&config.Baton, "baton", "", "the `PROGRAM` to time (default: a build of this checkout)")
	flags.StringVar(&config.Dir, "dir", "/dev/shm", "the `DIR` in which to make the temporary folder")
	child := flags.Bool("child", false, "be the run")
	_ = flags.MarkHidden("child") // it exists
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*child {
			return inScratch(cmd.Context(), &config.Dir, &config.Baton, func() error { return runAgain(cmd, *config) })
		} else if !hosted.IsIsolated() && !cmd.Flags().Changed(machinesFlag) {
			return errNoNamespace
		}
		return play()
	}
}

const machinesFlag = "machines"

var errNoNamespace = errors.New("can't make a network namespace: this needs root on Linux, and the ip command")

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

// printBoth prints text unless JSON is wanted, and JSON last in any case.
func printBoth(cmd *cobra.Command, kind string, value any, text string) error {
	printer := output.For(cmd)
	if !printer.JSON {
		if err := printer.Result(kind, value, text); err != nil {
			return err
		}
	}
	printer.JSON = true
	return printer.Result(kind, value, "")
}

func runAgain(cmd *cobra.Command, config hosted.Config) error {
	lab, err := os.Executable()
	if err != nil {
		return err
	}
	child := exec.CommandContext(cmd.Context(), lab, append(os.Args[1:], "--child", "--dir", config.Dir, "--baton", config.Baton)...)
	child.Stdout, child.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	if !hosted.Isolate(cmd.Context(), child) {
		return errNoNamespace
	}
	if cmd.Flags().Changed(machinesFlag) {
		hosted.ShareNetwork(child) // to reach the other machines
	}
	const exitBroken = 4
	if err = child.Run(); child.ProcessState.ExitCode() == exitBroken {
		return fault.Integrity.Wrap(err)
	}
	return err
}
