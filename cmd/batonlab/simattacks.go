package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/lab/sim"
)

// tacticsFlag reads a list of tactics, and takes "none" for an empty one.
type tacticsFlag []sim.Tactic

func (*tacticsFlag) Type() string { return "list" }

func (f *tacticsFlag) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]sim.Tactic(*f)), "[]"), " ", ",")
}

func (f *tacticsFlag) Set(list string) error {
	*f = nil
	for name := range strings.SplitSeq(list, ",") {
		if name != "none" {
			*f = append(*f, sim.Tactic(name))
		}
	}
	return nil
}

func addHostileFlags(cmd *cobra.Command, h *sim.Hostility) {
	cmd.Flags().IntVar(&h.Colluders, "colluders", h.Colluders, "hostile volunteers, with a relay each")
	cmd.Flags().IntVar(&h.Users, "users", h.Users, "hostile users")
	cmd.Flags().Var((*tacticsFlag)(&h.Tactics), "tactics", "what the hostile members do, or none")
	cmd.Long += "\n\nTactics:"
	for _, tactic := range slices.Sorted(maps.Keys(sim.Tactics)) {
		cmd.Long += fmt.Sprintf("\n  %-11s %s", tactic, sim.Tactics[tactic])
	}
}

func simCollusionCommand() *cobra.Command {
	s, seeds := sim.Collusion(2000, 6e12), 100
	size := units.Size(s.Jobs[0].Bytes)
	cmd := &cobra.Command{
		Use:   "collusion",
		Short: "Have some volunteers try to destroy one delivery, over many seeds",
		Long:  "Collusion uploads one delivery and holds it for a week. It counts as lost as soon as it would be\nif the colluders dropped all that they hold.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if seeds < 1 {
				return fault.Usage.Errorf("--seeds must be at least 1")
			}
			sized := sim.Collusion(s.Relays, int64(size))
			s.Jobs, s.Duration = sized.Jobs, sized.Duration
			scenarios := slices.Repeat([]sim.Scenario{s}, seeds)
			for i := range scenarios {
				scenarios[i].Seed += uint64(i)
			}
			p := output.For(cmd)
			reports, err := sim.RunAll(cmd.Context(), scenarios, func(r *sim.Report) { p.Notef("seed %d: %s", r.Scenario.Seed, sim.Sum(r)) })
			if err != nil {
				return err
			}
			total := sim.Sum(reports...)
			return p.Result("collusion", total, total.String())
		},
	}
	addWorldFlags(cmd, &s)
	addHostileFlags(cmd, &s.Hostility)
	cmd.Flags().IntVar(&seeds, "seeds", seeds, "runs, with seeds from --seed on")
	cmd.Flags().Var(&size, "size", "size of the package")
	return cmd
}

func simBlockadeCommand() *cobra.Command {
	s := sim.Blockade(2000, 300)
	cmd := &cobra.Command{
		Use:   "blockade",
		Short: "Have some volunteers and users try to keep all others out",
		Long:  "Blockade runs the peak load without the hostile members and with them, and compares what honest\nsenders were admitted and could hand off.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			calm := s
			calm.Hostility = sim.Hostility{}
			reports, err := sim.RunAll(cmd.Context(), []sim.Scenario{calm, s}, func(*sim.Report) {})
			if err != nil {
				return err
			}
			c := sim.Comparison{Calm: reports[0], Attacked: reports[1]}
			return output.For(cmd).Result("blockade", c, c.String())
		},
	}
	addWorldFlags(cmd, &s)
	addLoadFlags(cmd, &s)
	addHostileFlags(cmd, &s.Hostility)
	return cmd
}

func simAbsenceCommand() *cobra.Command {
	s, out := sim.Absence(2000, 0.3), ""
	cmd := &cobra.Command{
		Use:   "absence",
		Short: "Have many relays be away for ten hours, while churn goes on among the rest",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return runSim(cmd, s, out) },
	}
	addWorldFlags(cmd, &s)
	addLoadFlags(cmd, &s)
	cmd.Flags().Float64Var(&s.Outages[0].Share, "away", s.Outages[0].Share, "share of the relays that are away")
	cmd.Flags().StringVar(&out, "out", "", outUsage)
	return cmd
}

func simShockCommand() *cobra.Command {
	s, out := sim.Shock(2000, 1.0/3), ""
	shock := &s.Outages[0]
	cmd := &cobra.Command{
		Use:   "shock",
		Short: "Have many relays vanish at once and for good, while churn goes on among the rest",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if shock.Region != "" {
				shock.Share = 0
			}
			return runSim(cmd, s, out)
		},
	}
	addWorldFlags(cmd, &s)
	addLoadFlags(cmd, &s)
	f := cmd.Flags()
	f.Float64Var(&shock.Share, "share", shock.Share, "share of the relays that vanish")
	f.StringVar(&shock.Region, "region", "", "`number` of a region, from 0, whose relays all vanish")
	f.Var((*units.Duration)(&shock.At), "at", "time at which they vanish")
	f.BoolVar(&shock.Unreplaced, "unreplaced", false, "let no fresh relays make up for them")
	f.StringVar(&out, "out", "", outUsage)
	cmd.MarkFlagsMutuallyExclusive("share", "region")
	return cmd
}
