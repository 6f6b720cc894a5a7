package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/lab/rig"
	"baton/internal/lab/rig/hosted"
)

func init() {
	c, stage := rig.Far{Bytes: 500e6}, rig.Stage{}
	bandwidth, uplink := units.Rate(200e6/8), units.Rate(0)
	cmd := &cobra.Command{
		Use:   "far",
		Short: "Time checked deliveries over long, lossy or broken links",
		Long: "Far gives every process a network namespace, and delays, drops and throttles the packets between\n" +
			"them. All senders send at once, and then all recipients receive. It needs root on Linux, with ip\n" +
			"and nsenter. The last line is JSON.",
		Args: cobra.NoArgs,
		PreRunE: func(cmd *cobra.Command, _ []string) error {
			c.Mbit, c.RelayMbit = float64(bandwidth)*8/1e6, float64(uplink)*8/1e6
			if c.Sites && !cmd.Flags().Changed("rtt") {
				c.Trip = 0
			}
			if c.Source != "" {
				info, err := os.Stat(c.Source)
				if err != nil {
					return fault.Local.Wrap(err)
				}
				c.Bytes = info.Size()
			}
			return checkFar(c)
		},
	}
	isolated(cmd, &stage.Config, func() error {
		played, err := rig.Play(cmd.Context(), stage, c.Plan())
		if err != nil {
			return err
		}
		report := c.Report(played)
		return errors.Join(printBoth(cmd, "far", report, report.Text()), played.Err())
	})
	flags := cmd.Flags()
	flags.Var((*units.Size)(&c.Bytes), "size", "of each package")
	flags.StringVar(&c.Source, "source", "", "a `FILE` to send, in place of --size bytes of new data")
	flags.StringVar(&c.Downloads, "downloads", "", "an empty `DIR` for the recipients' files, on another disk than the relays'")
	flags.IntVar(&c.Copies, "copies", 0, "of each lot (default: the network's)")
	flags.IntVar(&c.Cores, "cores", 0, "hold every user to the machine's first so many, with taskset")
	flags.Var(&bandwidth, "link", "each user's rate, each way, with IP headers")
	flags.DurationVar(&c.Trip, "rtt", 200*time.Millisecond, "the round trip of each user's link; with --sites, none unless given")
	flags.Float64Var(&c.LossPercent, "loss", 0, "the `PERCENT` of packets that each user's link loses, each way")
	flags.IntVar(&c.MTU, "mtu", 1500, "the users' largest packet, in bytes")
	flags.DurationVar(&c.Queue, "queue", 50*time.Millisecond, "how much a link queues before it drops")
	flags.StringVar(&c.Congestion, "congestion", "bbr", "bbr or cubic, on every host, whatever a socket asks for")
	flags.IntVar(&c.Relays, "relays", 12, "beside 5 record nodes")
	flags.IntVar(&c.Outbound, "outbound", 0, "put this many of the relays behind routers, with no open port")
	flags.Func("router", fmt.Sprint("put each user behind a router of this `KIND`, one of ", hosted.Routers()), func(name string) error {
		router, err := hosted.RouterNamed(name)
		c.Router = &router
		return err
	})
	flags.Var(&uplink, "uplink", "each relay's rate (default 1Gbit, or with --sites a mix of 100, 250 and 600Mbit)")
	flags.BoolVar(&c.Sites, "sites", false, "spread everybody over three sites that are 80, 160 and 250 ms apart")
	flags.Float64Var(&c.BrokenPercent, "broken", 0, "the `PERCENT` of relays whose paths to half of the relays and users are dead or very lossy")
	flags.IntVar(&c.Kill, "kill", 0, "kill this many of the fullest relays after the handoff, and measure what repair adds to a ping on the others' links")
	flags.IntVar(&c.Senders, "senders", 1, "who send at once")
	flags.IntVar(&c.Recipients, "recipients", 1, "of each sender")
	flags.BoolVar(&c.Neighbour, "neighbour", false, "run one plain TCP connection beside each transfer, and report its rate")
	flags.BoolVar(&c.SendOnly, "send-only", false, "end after the handoffs")
	flags.DurationVar(&c.Timeout, "timeout", 5*time.Minute, "after which a command is ended, with its stacks in its log")
	flags.Uint64Var(&c.Seed, "seed", 1, "of the data and the broken paths")
	flags.StringVar(&stage.Logs, "keep", "", "a `DIR` for every process's log, and the history")
	root.AddCommand(cmd)
}

func checkFar(c rig.Far) error {
	switch {
	case c.Bytes < 1 || c.Senders < 1 || c.Recipients < 1 || c.Relays < 3:
		return fault.Usage.Errorf("a run needs a byte, a sender, a recipient and three relays at least")
	case c.Mbit <= 0 || c.Timeout <= 0 || c.Trip < 0 || c.Queue < 0:
		return fault.Usage.Errorf("--link and --timeout must be above 0, and --rtt and --queue can't be negative")
	case c.LossPercent < 0 || c.LossPercent > 50 || c.BrokenPercent < 0 || c.BrokenPercent > 100:
		return fault.Usage.Errorf("--loss must be 0 to 50, and --broken 0 to 100")
	case c.Kill < 0 || c.Kill > 2 || c.Kill > 0 && (c.Senders > 1 || c.Relays-c.Kill < 3):
		return fault.Usage.Errorf("--kill must be 1 or 2, with one sender, and leave three relays")
	case c.Outbound < 0 || c.Relays-c.Outbound < 3:
		return fault.Usage.Errorf("--outbound can't be negative, and must leave three relays with an open port")
	case c.MTU < 576 || c.MTU > 9000:
		return fault.Usage.Errorf("--mtu must be 576 to 9000")
	case c.Congestion != "bbr" && c.Congestion != "cubic":
		return fault.Usage.Errorf("--congestion must be bbr or cubic")
	}
	return nil
}
