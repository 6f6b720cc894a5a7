package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/cli/output"
	"baton/internal/cli/units"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/home"
	"baton/internal/lab/lies/front"
	"baton/internal/lab/lies/liar"
	"baton/internal/system/wait"
)

// asUser runs act with the key in $BATON_HOME.
func asUser(act func(cmd *cobra.Command, a *front.Actor, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		dir, err := home.DefaultDir()
		if err != nil {
			return err
		}
		a, err := front.AsUser(dir)
		if err != nil {
			return err
		}
		defer a.Close()
		return act(cmd, a, args)
	}
}

// inRounds gives cmd the flag --rounds, and returns what plays them, one a second.
// Each round's count of lots is a result.
func inRounds(cmd *cobra.Command, lots string) func(round func(context.Context) (int, error)) error {
	rounds := cmd.Flags().Int("rounds", 0, "stop after `N` rounds, not when interrupted")
	return func(round func(context.Context) (int, error)) error {
		for done := 1; ; done++ {
			n, err := round(cmd.Context())
			if err == nil {
				err = printLots(cmd, n, lots)
			}
			if err != nil || done == *rounds {
				return err
			}
			if err := wait.Sleep(cmd.Context(), time.Second); err != nil {
				return err
			}
		}
	}
}

func lieSquatCommand() *cobra.Command {
	size := units.Size(6e6)
	cmd := &cobra.Command{Use: "squat", Short: "Have offers admitted, reserve all their lots on every relay, and upload nothing", Args: cobra.NoArgs}
	cmd.Flags().Var(&size, "size", "of each offer")
	offers, copies := cmd.Flags().Int("offers", 64, "make `N` offers"), cmd.Flags().Int("copies", 3, "of `N` copies")
	play := inRounds(cmd, "are reserved")
	cmd.RunE = asUser(func(cmd *cobra.Command, a *front.Actor, _ []string) error {
		squatter, err := liar.NewSquatter(cmd.Context(), a, *offers, int64(size), *copies)
		if err != nil {
			return err
		}
		return play(squatter.Squat)
	})
	return cmd
}

func lieNagCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "nag DELIVERY --dir DIR", Short: "As a relay, order every lot of a delivery from every other relay", Args: cobra.ExactArgs(1),
		Long: "The grant is read from the record, so $BATON_HOME is the delivery's sender or a recipient.",
	}
	dir := relayDirFlag(cmd)
	play := inRounds(cmd, "were taken on")
	cmd.RunE = asUser(func(cmd *cobra.Command, party *front.Actor, args []string) error {
		id, err := delivery.ParseID(args[0])
		if err != nil {
			return err
		}
		r, err := party.Records.Read(cmd.Context(), id)
		if err != nil {
			return err
		}
		relay, err := front.AsRelay(*dir)
		if err != nil {
			return err
		}
		defer relay.Close()
		return play(func(ctx context.Context) (int, error) { return liar.Nag(ctx, relay, r.Admitted) })
	})
	return cmd
}

func lieOfferCommand() *cobra.Command {
	size, listing := units.Size(0), units.Size(1)
	cmd := &cobra.Command{Use: "offer", Short: "Put offers on record, and upload nothing", Args: cobra.NoArgs}
	cmd.Flags().Var(&size, "size", "of each offer's contents")
	cmd.Flags().Var(&listing, "listing", "of each offer's listing")
	offers := cmd.Flags().Int("offers", 1, "make `N` offers")
	bank := cmd.Flags().Duration("bank", 0, "deny getting the votes, and use them all after this `TIME`")
	cmd.RunE = asUser(func(cmd *cobra.Command, a *front.Actor, _ []string) error {
		g, err := geometry.Plan(int64(listing), int64(size))
		if err != nil {
			return err
		}
		ids, err := liar.OfferMany(cmd.Context(), a, g, *offers, *bank)
		for _, id := range ids {
			err = errors.Join(err, printDelivery(cmd, "offer", id))
		}
		return err
	})
	return cmd
}

func lieBloatCommand() *cobra.Command {
	return &cobra.Command{
		Use: "bloat VICTIM", Short: "Put a large seal and a victim's name on record, and cancel", Args: cobra.ExactArgs(1),
		RunE: asUser(func(cmd *cobra.Command, a *front.Actor, args []string) error {
			_, victims, err := cheater(args[0])
			if err != nil {
				return err
			}
			id, err := liar.Bloat(cmd.Context(), a, victims[0])
			if err != nil {
				return err
			}
			return printDelivery(cmd, "offer", id)
		}),
	}
}

func lieOverstateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "overstate --dir DIR", Short: "As a running relay, report 70 TB in use and a huge backlog", Args: cobra.NoArgs}
	dir, play := relayDirFlag(cmd), inRounds(cmd, "are said to be short")
	cmd.RunE = func(*cobra.Command, []string) error {
		relay, err := front.AsRelay(*dir)
		if err != nil {
			return err
		}
		defer relay.Close()
		return play(func(ctx context.Context) (int, error) { return liar.Overstate(ctx, relay) })
	}
	return cmd
}

func lieGrabCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "grab DELIVERY --dir DIR", Short: "Give a stopped relay lots that nobody placed on it", Args: cobra.ExactArgs(1)}
	dir, lots := relayDirFlag(cmd), cmd.Flags().IntSlice("lots", []int{0, 1, 2, 3, 4, 5, 6, 7}, "the `LOTS` to take")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		id, err := delivery.ParseID(args[0])
		if err != nil {
			return err
		}
		grabbed, err := liar.Grab(*dir, id, *lots)
		if err != nil {
			return err
		}
		return printLots(cmd, grabbed, "were taken")
	}
	return cmd
}

func relayDirFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "the relay's `DIR` in a dev cluster")
	_ = cmd.MarkFlagRequired("dir") // it exists
	return dir
}

func printLots(cmd *cobra.Command, n int, what string) error {
	return output.For(cmd).Result("lots", struct {
		Lots int `json:"lots"`
	}{n}, fmt.Sprintf("%d lots %s", n, what))
}

func printDelivery(cmd *cobra.Command, kind string, id delivery.ID) error {
	return output.For(cmd).Result(kind, struct {
		Delivery delivery.ID `json:"delivery"`
	}{id}, id.String())
}
