package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/lab/sim"
)

func simCompareCommand() *cobra.Command {
	trial := sim.Trial{Relays: 16, Killed: 2, TimeScale: 20, Bytes: 400e6, RelayBandwidth: 25e6 / 8, ClientBandwidth: 100e6 / 8}
	seed := uint64(1)
	cmd := &cobra.Command{
		Use:   "compare BATON",
		Short: "Run one small scenario in the simulator and on real processes of the program BATON",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			simulated, err := trial.Simulate(cmd.Context(), seed)
			if err != nil {
				return err
			}
			enacted, err := trial.Enact(cmd.Context(), args[0], seed)
			if err != nil {
				return err
			}
			type row struct {
				Run string `json:"run"`
				sim.Outcome
			}
			inSeconds := func(t time.Duration) string { return fmt.Sprintf("%.1f s", t.Seconds()) }
			return output.List(output.For(cmd), "trial", []row{{"simulated", simulated}, {"real", enacted}},
				[]string{"RUN", "HANDOFF", "RECOVERY", "REPAIRED", "RECEIVE"}, func(r row) []string {
					return []string{r.Run, inSeconds(r.Handoff), inSeconds(r.Recovery), units.Size(r.RepairBytes).String(), inSeconds(r.Receive)}
				})
		},
	}
	f := cmd.Flags()
	f.Uint64Var(&seed, "seed", seed, "seed of the simulation and of the package")
	f.Var((*units.Size)(&trial.Bytes), "size", "size of the package")
	f.Var((*units.Rate)(&trial.RelayBandwidth), "relay-link", "each relay's link, each way")
	f.Var((*units.Rate)(&trial.ClientBandwidth), "client-link", "the sender's and the recipient's link")
	return cmd
}

func simOddsCommand() *cobra.Command {
	size, copies, volunteers := units.Size(6e12), 3, 2000
	cmd := &cobra.Command{
		Use:   "odds",
		Short: "Work out the chance of losing a delivery, by formula",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if copies < 1 {
				return fault.Usage.Errorf("--copies must be at least 1")
			}
			g, err := geometry.PlanAmong(volunteers, 1, int64(size))
			if err != nil {
				return err
			}
			type row struct {
				Case   string  `json:"case"`
				Chance float64 `json:"chance"`
			}
			var rows []row
			odds := sim.Odds{Geometry: g, Copies: copies}
			for _, repairTime := range []time.Duration{time.Minute, 10 * time.Minute, time.Hour} {
				name := fmt.Sprintf("7 days of 5%% churn, a copy mended in %.0f min", repairTime.Minutes())
				rows = append(rows, row{name, odds.Churn(0.05, 7*24*time.Hour, repairTime, time.Hour)})
			}
			for _, share := range []float64{0.1, 0.2, 0.3, 1.0 / 3, 0.4} {
				rows = append(rows, row{fmt.Sprintf("%.0f%% of the relays vanish at once", 100*share), odds.Outage(share)})
			}
			return output.List(output.For(cmd), "odds", rows, []string{"CASE", "CHANCE"}, func(r row) []string {
				return []string{r.Case, fmt.Sprintf("%.1e", r.Chance)}
			})
		},
	}
	cmd.Flags().Var(&size, "size", "size of the package")
	cmd.Flags().IntVar(&copies, "copies", copies, "copies of each lot")
	cmd.Flags().IntVar(&volunteers, "volunteers", volunteers, "volunteers in the network, by which the sender chooses the shape")
	return cmd
}
