package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/spf13/cobra"

	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/chaos"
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
			return runAgain(cmd, *config)
		} else if !chaos.IsIsolated() && !cmd.Flags().Changed(machinesFlag) {
			return errNoNamespace
		}
		return play()
	}
}

const machinesFlag = "machines"

var errNoNamespace = errors.New("can't make a network namespace: this needs root on Linux, and the ip command")

func runAgain(cmd *cobra.Command, config hosted.Config) (err error) {
	lab, err := os.Executable()
	if err != nil {
		return err
	}
	if config.Dir, err = os.MkdirTemp(config.Dir, "baton-"+cmd.Name()+"-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(config.Dir)) }()
	if config.Baton == "" {
		config.Baton, err = cluster.Build(cmd.Context(), config.Dir)
	} else {
		config.Baton, err = filepath.Abs(config.Baton)
	}
	if err != nil {
		return err
	}
	child := exec.CommandContext(cmd.Context(), lab, append(os.Args[1:], "--child", "--dir", config.Dir, "--baton", config.Baton)...)
	child.Stdout, child.Stderr = cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel = func() error { return child.Process.Signal(os.Interrupt) }
	if !chaos.Isolate(cmd.Context(), child) {
		return errNoNamespace
	}
	if cmd.Flags().Changed(machinesFlag) {
		chaos.ShareNetwork(child) // to reach the other machines; its hosts still have no way out
	}
	return child.Run()
}
