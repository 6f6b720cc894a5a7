package operate

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"baton/internal/cli/output"
	"baton/internal/cli/program"
	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/role/authority"
	"baton/internal/system/progress"
)

func withdrawCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "withdraw --dir DIR INVITE", Short: "End an invite, or an invite key, for good", Args: cobra.ExactArgs(1),
		Long: `End an invite for good. INVITE is its serial, the start of that, or its name; the
name of an invite key; or one volunteer of a group, such as club#7.

A relay drops off the roster, and its lots are repaired from other copies.
A user can't send, change or cancel a delivery, or be named as a recipient.
What it has handed off goes on, and its unfinished uploads are released.`,
	}
	dir := authorityFlag(cmd)
	unused := cmd.Flags().Bool("unused", false, "of a shared invite or an invite key: keep those who have joined")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		operator, err := openToInvite(cmd.Context(), *dir)
		if err != nil {
			return err
		}
		note, serial, err := operator.Find(args[0])
		if err != nil {
			return err
		}
		if *unused && note.Count == 0 {
			return fault.Usage.Errorf("--unused is for a shared invite or an invite key")
		}
		client := transport.NewClient(operator.Key, new(transport.Link))
		defer client.Close()
		w := withdrawal{quorum.New(operator.Network, operator.Key, client), note, *unused}
		_, err = program.Track(cmd, program.Patient, func(ctx context.Context, tracker *progress.Tracker) (struct{}, error) {
			return struct{}{}, tracker.Retry(ctx, func() error { return w.run(ctx, serial) })
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The invite %s is withdrawn.", note.Serial)
		if note.Withdrawn, note.Closed = note.Withdrawn || !*unused, *unused; *unused {
			text = fmt.Sprintf("Nobody else can join by %s.", note.Serial)
		}
		if err := operator.Note(note); err != nil {
			return err
		}
		return output.For(cmd).Result("invite", note, text)
	}
	return cmd
}

type withdrawal struct {
	records *quorum.Client
	authority.Issued
	unused bool
}

func (w withdrawal) run(ctx context.Context, serial network.Serial) error {
	if w.Count == 0 || serial == w.Shared() { // which for an invite key ends all its free seats
		if err := w.records.Withdraw(ctx, serial); err != nil || w.unused {
			return err
		}
	}
	for first, end := w.First, w.First+w.Count; first < end; first += wire.SeatWindow {
		if err := w.seats(ctx, first, min(wire.SeatWindow, end-first)); err != nil {
			return err
		}
	}
	return nil
}

func (w withdrawal) seats(ctx context.Context, first, count int) error {
	const atOnce = 16
	free, err := w.records.FreeSeats(ctx, w.Shared(), first, count)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for index := first; index < first+count; index++ {
		if !w.unused || slices.Contains(free, index) {
			group.Go(func() error { return w.records.WithdrawSeat(ctx, w.Shared(), index) })
		}
	}
	return group.Wait()
}
