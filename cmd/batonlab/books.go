package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/roster"
	"baton/internal/lab/rig/books"
)

func init() {
	const leastRelays, mostDeliveries, mostBytes = 20, 50_000, 10e12
	config := books.Config{Largest: 8e12}
	understudy := &cobra.Command{
		Use: "understudy", Hidden: true, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return books.Understudy(cmd.Context(), cmd.InOrStdin(), cmd.OutOrStdout())
		},
	}
	cmd := &cobra.Command{
		Use:   "books",
		Short: "Drive real record nodes and keepers with the messages of a large network",
		Long: "Start five record nodes and four keepers, and play the other relays and all users. It reports the cost\n" +
			"and the answer times of each phase, and needs Linux. A record node needs an open file for each relay.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Relays < leastRelays || config.Relays > roster.MaxRelays || config.Deliveries < 1 || config.Deliveries > mostDeliveries ||
				config.Largest < 1 || config.Largest > mostBytes {
				return fault.Usage.Errorf("a run has %d to %d relays, and 1 to %d deliveries of up to %s", leastRelays, roster.MaxRelays, mostDeliveries, units.Size(mostBytes))
			}
			lab, err := os.Executable()
			if err != nil {
				return err
			}
			config.Understudy = []string{lab, cmd.Name(), understudy.Name()}
			return inScratch(cmd.Context(), &config.Dir, &config.Binary, func() error {
				return books.Run(cmd.Context(), config, func(p books.Phase) { _ = output.For(cmd).Result("books", p, booksText(p)) })
			})
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&config.Relays, "relays", 2000, "that are played")
	flags.IntVar(&config.Deliveries, "deliveries", 300, "live at once")
	flags.Var((*units.Size)(&config.Largest), "largest", "the size of the one that goes to 40 recipients")
	flags.DurationVar(&config.Rest, "rest", 4*time.Minute, "for how long the network is watched with churn alone; a record node judges each delivery every 2 minutes")
	flags.StringVar(&config.Binary, "baton", "", "the `PROGRAM` to run (default: a build of this checkout)")
	flags.StringVar(&config.Dir, "dir", "", "the `DIR` in which to make the temporary folder")
	cmd.AddCommand(understudy)
	root.AddCommand(cmd)
}

func booksText(p books.Phase) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n    a played relay polled %.1f times for %.0f bytes; played relays answered %d probes and %d lookups\n", p.Costs, p.Polls, p.PolledBytes, p.Probes, p.Lookups)
	if v := p.Verdicts; v != nil {
		fmt.Fprintf(&text, "    a delivery has %.0f holders on average, and %d at most; a record node has judged %d of %d, with %d holders, and its oldest verdict is %d s old\n",
			p.MeanHolders, p.MostHolders, v.Judged, v.Deliveries, v.Holders, v.OldestSeconds)
	}
	for _, c := range p.Calls {
		fmt.Fprintf(&text, "    %-28s %7d calls, median %8.1f ms, p99 %8.1f ms, %d retries\n", c.Name, c.Count, c.MedianMS, c.P99MS, c.Retries)
	}
	return text.String()
}
