package main

import (
	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/lab/rig/spent"
)

func init() {
	cmd := &cobra.Command{
		Use:   "table FILE",
		Short: "Show where the time went, from the spent.json.gz that `play --table --keep` wrote",
		Args:  cobra.ExactArgs(1),
	}
	worst := cmd.Flags().Int("worst", 10, "how many of the last users to explain")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		run, err := spent.Load(args[0])
		if err != nil {
			return err
		}
		return output.For(cmd).Result("spent", run, run.Table(max(*worst, 0)))
	}
	root.AddCommand(cmd)
}
