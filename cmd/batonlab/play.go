package main

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/core/fault"
	"baton/internal/lab/rig"
	"baton/internal/lab/workload"
)

func init() {
	stage, plan, worst := rig.Stage{}, rig.PlanOf(workload.Workload{}), 0
	timeScale, timeout, load := 0, time.Duration(0), loadFlag(1)
	cmd := &cobra.Command{
		Use:   "play WORKLOAD",
		Short: "Play a workload on real processes, on one machine or many",
		Long: "Play gives every node and user a network namespace and a link of its own, delays and throttles the\n" +
			"packets between them, and judges all that the users ran. It needs root on Linux, with ip, nft and nsenter.\n" +
			"To share the hosts among machines, run it on each, with the same flags and its own --self. The first\n" +
			"prints the result. The others must start within 90 s of it, and the run goes on without any that is lost.\n\n" +
			"With --own-network only the rates are set here, by tc, and each machine forwards for its hosts while the run\n" +
			"lasts. You set the round trips between the first, second and last third of the machines: 80 ms between\n" +
			"the first two, 160 between the last two, 250 between the first and the last, and 10 within each.\n\n" +
			"WORKLOAD is one of " + strings.Join(workload.Names(), ", ") + ".",
		Args: cobra.ExactArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) error {
			switch {
			case stage.Self < 0 || stage.Self >= max(len(stage.Machines), 1):
				return fault.Usage.Errorf("--self must be a place in --machines, from 0")
			case stage.OwnNetwork && len(stage.Machines) == 0:
				return fault.Usage.Errorf("--own-network needs --machines")
			case plan.NodeMTU < workload.PacketBytes || plan.NodeMTU > workload.PacketBytes && !stage.OwnNetwork:
				return fault.Usage.Errorf("--mtu must be %d, or more with --own-network", workload.PacketBytes)
			case timeScale < 0 || timeout < 0 || worst < 0:
				return fault.Usage.Errorf("--time-scale, --timeout and --worst can't be negative")
			}
			plan.Users.MTU = plan.NodeMTU
			work, err := workload.Named(args[0], plan.Seed)
			if err != nil {
				return fault.Usage.Wrap(err)
			}
			work.TimeScale, work.Timeout = cmp.Or(timeScale, work.TimeScale), cmp.Or(timeout, work.Timeout)
			plan.Workload = rig.PlanOf(work.Under(float64(load))).Workload
			return nil
		},
	}
	isolated(cmd, &stage.Config, func() error {
		printer, began := output.For(cmd), time.Now()
		stage.Say = func(step string) { printer.Notef("%.0f s: %s", time.Since(began).Seconds(), step) }
		played, err := rig.Play(cmd.Context(), stage, plan)
		if err != nil || stage.Self > 0 {
			return err
		}
		return errors.Join(printer.Result("played", played, played.Text(worst)), played.Err())
	})
	flags := cmd.Flags()
	flags.Uint64Var(&plan.Seed, "seed", 1, "of the workload and its data")
	load.addTo(cmd)
	flags.IntVar(&worst, "worst", 10, "how many trips, and how many busy machines, to list")
	flags.StringVar(&plan.Congestion, "congestion", plan.Congestion, "bbr or cubic, on every host, whatever a socket asks for")
	flags.DurationVar(&timeout, "timeout", 0, "after which every trip that still runs has failed (default: the workload's)")
	flags.IntVar(&timeScale, "time-scale", 0, "divides the network's timers (default: the workload's)")
	flags.BoolVar(&plan.PlainTCP, "plain-tcp", false, "first time plain TCP on the links of a third of the users")
	flags.BoolVar(&plan.Table, "table", false, "show where the time goes; for single requests too if baton was built with -tags timed")
	flags.BoolVar(&plan.Mend, "mend", false, "at the end, give every lot two minutes to have all its copies again")
	flags.StringSliceVar(&stage.Machines, machinesFlag, nil, "each machine's `HOST:PORT`, on a network that only you can reach")
	flags.IntVar(&stage.Self, "self", 0, "this machine's place in --machines, from 0")
	flags.BoolVar(&stage.OwnNetwork, "own-network", false, "send packets over the machines' network as they are, from port 7500 up")
	flags.IntVar(&plan.NodeMTU, "mtu", plan.NodeMTU, "the largest packet of fast links; the rate of their payload stays the same")
	flags.StringVar(&stage.Logs, "keep", "", "a `DIR` for every process's log, the history, and the result as JSON")
	root.AddCommand(cmd)
}
