package operate

import (
	"context"
	"fmt"
	"io/fs"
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

A relay drops off the roster, and nobody copies from it any more, so it must
drain first. Give --undrained only if it is stolen, hostile or gone for good.
A user can't send, change or cancel a delivery, or be named as a recipient.
What it has handed off goes on, and its unfinished uploads are released.
Its deputies can still read and cancel its deliveries, unless you void them.`,
	}
	dir := authorityFlag(cmd)
	unused := cmd.Flags().Bool("unused", false, "of a shared invite or an invite key: keep those who have joined")
	void := cmd.Flags().Bool("void-deputies", false, "of one user: end its deputies too, as after a theft of its key")
	undrained := cmd.Flags().Bool("undrained", false, "of relays that have not drained: withdraw them though deliveries may be lost")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		operator, err := authority.Open(*dir)
		if err != nil {
			return err
		}
		note, err := program.Track(cmd, program.NoTimeout, func(ctx context.Context, tracker *progress.Tracker) (authority.Issued, error) {
			return progress.Await(ctx, tracker, func() (authority.Issued, error) { return withdraw(ctx, operator, args[0], *unused, *void, *undrained) })
		})
		if err != nil {
			return err
		}
		text := fmt.Sprintf("The invite %s is withdrawn.", note.Serial)
		if note.Withdrawn = note.Withdrawn || !*unused; *unused {
			text = fmt.Sprintf("Nobody else can join by %s.", note.Serial)
		}
		note.Closed = !note.Withdrawn
		if err := operator.Note(note); err != nil {
			return err
		}
		return output.For(cmd).Result("invite", note, text)
	}
	return cmd
}

// withdraw ends the invite named by which. It looks the invite up on the record, since the operator's folder may be
// out of date.
func withdraw(ctx context.Context, operator *authority.Authority, which string, unused, void, undrained bool) (authority.Issued, error) {
	err := operator.Consult(ctx, authority.LabelsOf(which), func() ([]authority.Issued, error) {
		note, _, err := operator.Find(which)
		if err == nil && !note.Known() {
			err = fs.ErrNotExist
		}
		return operator.WithFormer(note), err
	})
	if err != nil {
		return authority.Issued{}, err
	}
	note, serial, err := operator.Find(which)
	if err != nil {
		return note, err
	}
	if unused && note.Count == 0 {
		return note, fault.Usage.Errorf("--unused is for a shared invite or an invite key")
	}
	if void && (note.Count > 1 || note.Serial == note.Family || note.Role == network.Relay || operator.Key.ID() != operator.Network.Newest().Root()) {
		return note, fault.Usage.Errorf("--void-deputies is for one user's invite, and needs the network's own key")
	}
	client := transport.NewUserClient(operator.Key, new(transport.Line), operator.Network)
	defer client.Close()
	records := quorum.New(operator.Network, operator.Key, client)
	if !unused && !undrained {
		if err := checkStranded(ctx, operator, records, note); err != nil {
			return note, err
		}
	}
	if void { // first, so that no deputy whom a thief appointed outlasts the withdrawal
		if err := records.VoidDeputies(ctx, serial); err != nil {
			return note, err
		}
	}
	if note.Count == 0 {
		if err := records.Withdraw(ctx, serial); err != nil || note.Known() {
			return note, err
		}
		return note, fault.WithHint(fault.NotFound.Errorf("neither this folder nor any member has an invite with the serial %s", note.Serial),
			"check it for a slip; if an unused invite has it, nobody can now join by that")
	}
	for _, part := range operator.WithFormer(note) {
		if err := withdrawShared(ctx, records, part, operator.OpenSeats(part), unused); err != nil {
			return note, err
		}
	}
	return note, nil
}

// withdrawShared ends the open seats of an invite or an invite key.
func withdrawShared(ctx context.Context, records *quorum.Client, note authority.Issued, open []int, unused bool) error {
	if note.Serial == note.Family { // an invite key, whose own withdrawal ends all its free seats
		if err := records.Withdraw(ctx, note.Shared()); err != nil || unused {
			return err
		}
	} else if note.IsWhole() { // withdrawing a whole shared invite also ends all its free seats
		if err := records.WithdrawSeat(ctx, note.Shared(), network.Whole(note.First)); err != nil || unused {
			return err
		}
	}
	for len(open) > 0 {
		window, _ := slices.BinarySearch(open, open[0]+wire.SeatWindow)
		if err := withdrawSeats(ctx, records, note.Shared(), open[:window], unused); err != nil {
			return err
		}
		open = open[window:]
	}
	return nil
}

// withdrawSeats withdraws seats, which must be sorted and lie within one [wire.SeatWindow].
func withdrawSeats(ctx context.Context, records *quorum.Client, family network.Serial, seats []int, unused bool) error {
	const atOnce = 16
	free, err := records.FreeSeats(ctx, family, seats[0], seats[len(seats)-1]-seats[0]+1)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, index := range seats {
		if !unused || slices.Contains(free, index) {
			group.Go(func() error {
				err := records.WithdrawSeat(ctx, family, index)
				if err == nil {
					progress.From(ctx).Advance(0)
				}
				return err
			})
		}
	}
	return group.Wait()
}
