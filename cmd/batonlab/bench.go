package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/lab/rig"
)

func init() {
	config, stage := rig.Bench{Bytes: 1e9}, rig.Stage{}
	cmd := &cobra.Command{
		Use:   "bench",
		Short: "Time one checked delivery on a fresh cluster",
		Long:  "Start a cluster, deliver new random data, and check it. The last line is JSON.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Bytes < 1 || config.Files < 1 || config.Relays < 3 || config.Deliveries < 1 || config.Recipients < 1 || config.Kill < 0 {
				return fault.Usage.Errorf("a run needs a byte, a file, a delivery, a recipient and three relays at least")
			}
			if !cmd.Flags().Changed("seed") {
				config.Seed = uint64(rand.Uint32())
			}
			stage.Say = func(step string) { output.For(cmd).Notef("%s", step) }
			return inScratch(cmd.Context(), &stage.Dir, &stage.Baton, func() error {
				report, err := config.Run(cmd.Context(), stage)
				if err != nil {
					return err
				}
				return printBoth(cmd, "bench", report, benchText(report))
			})
		},
	}
	flags := cmd.Flags()
	flags.Var((*units.Size)(&config.Bytes), "size", "of the package")
	flags.IntVar(&config.Files, "files", 1, "in the package")
	flags.IntVar(&config.Relays, "relays", 8, "in the cluster, beside 5 record nodes")
	flags.IntVar(&config.Deliveries, "deliveries", 1, "sent at the same time, each by its own users")
	flags.IntVar(&config.Recipients, "recipients", 1, "who fetch at the same time")
	flags.Var((*units.Rate)(&config.Limit), "limit", "each client's rate")
	flags.IntVar(&config.Kill, "kill", 0, "how many of the fullest relays die between handoff and fetch")
	flags.DurationVar(&config.Rest, "rest", 0, "after the handoff, wait twice this long, and then measure the idle relays for this long")
	flags.Uint64Var(&config.Seed, "seed", 0, "of the data (default random)")
	flags.StringVar(&stage.Baton, "baton", "", "the `PROGRAM` to time (default: a build of this checkout)")
	flags.StringVar(&stage.Dir, "dir", "", "the `DIR` in which to make the temporary folder")
	root.AddCommand(cmd)
}

func benchText(r rig.BenchReport) string {
	times := func(bytes int64) float64 { return float64(bytes) / float64(r.Bytes) }
	cost := func(who string, c rig.Cost) string {
		return fmt.Sprintf("%-13s %.2f CPU s, peak memory %s\n", who, c.CPUSeconds, units.Size(c.PeakBytes))
	}
	var idle string
	if r.Idle != nil {
		idle = fmt.Sprintf("idle relay    %.2f%% of a core, and at most %.2f%%; %.3f GB a day, in and out\n", 100*r.Idle.Mean, 100*r.Idle.Most, r.Idle.BytesADay/1e9)
	}
	return fmt.Sprintf("handoff       %.3f s, sent %.4f times the package, stored %.3f times\n", r.HandoffSeconds, times(r.SentBytes), times(r.StoredBytes/int64(r.Deliveries))) +
		fmt.Sprintf("fetch         %.3f s, received %.4f times the package\n", r.FetchSeconds, times(r.ReceivedBytes)) +
		cost("sender", r.Sender) + cost("recipient", r.Recipient) + cost("all relays", r.RelayCost) + cost("record nodes", r.RecordsCost) + idle
}
