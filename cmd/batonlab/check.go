package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/rig/checker"
	"baton/internal/lab/rig/history"
)

func init() {
	var skew time.Duration
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Judge the histories of one run by baton's promises",
		Long:  "Check merges the histories that `batonlab play`, `load` or `faults` wrote in one run. It exits with 4 if a promise was broken.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			events, err := history.Read(paths...)
			if err != nil {
				return err
			}
			report := checker.Check(events, skew)
			printViolations(cmd, "", report)
			return conclude(cmd, report)
		},
	}
	cmd.Flags().DurationVar(&skew, "skew", 0, "how far apart the machines' clocks may have been")
	root.AddCommand(cmd)
}

func printViolations(cmd *cobra.Command, prefix string, report checker.Report) {
	for _, violation := range report.Violations {
		output.For(cmd).Notef("%sBROKEN %s: %s", prefix, violation.Rule, violation.Text)
	}
}

// conclude prints what was tried, and fails if a promise was broken or none was put to the test.
func conclude(cmd *cobra.Command, report checker.Report) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(report.Counts)) {
		fmt.Fprintf(&text, "%7d  %s\n", report.Counts[name], name)
	}
	for _, faults := range report.LeftOut {
		fmt.Fprintf(&text, "left out: %s\n", faults)
	}
	fmt.Fprintf(&text, "%7d  violations", len(report.Violations))
	switch err := output.For(cmd).Result("report", report, text.String()); {
	case len(report.Violations) > 0:
		return fault.Integrity.Errorf("promises were broken")
	case report.Counts[checker.Delivered] == 0:
		return fault.Other.Errorf("nothing was delivered, so the run shows nothing")
	default:
		return err
	}
}
