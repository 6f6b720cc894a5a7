package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/remote/quorum"
)

// Cancel ends a delivery, and the relays delete it. A delivery that is already delivered keeps that state. The
// maker of the upload link by which a delivery came may cancel it too.
func (e Editor) Cancel(ctx context.Context, id delivery.ID) error {
	known, err := e.own(ctx, id)
	var cancellation signed.Body
	switch {
	case known != nil && known.Admitted.MayDecline(e.Home.Key.ID()), err == nil && known.Appointed(e.Home.Key.ID()):
		cancellation = known.Admitted.Declining()
	case err != nil:
		return err
	default:
		cancellation = known.Admitted.Cancelling(known.NextSeq, e.now(ctx))
	}
	seen, err := e.seenAsDeputy(ctx, known)
	if err != nil {
		return err
	}
	if !known.Ended() {
		err = e.propose(ctx, id, []signed.Message{sign(e, cancellation)}, nil)
		if errors.Is(err, quorum.ErrRefused) && !errors.Is(err, quorum.ErrReleased) && known.Appointed(e.Home.ID()) {
			return fault.WithHint(err, "ask its sender to cancel it")
		} else if err != nil && !errors.Is(err, quorum.ErrReleased) { // it may have just ended by itself
			return err
		}
	}
	return e.nameWhatStays(ctx, known, seen)
}

// liveVersions returns the other versions of known's package that have not ended.
func (e Editor) liveVersions(ctx context.Context, known *record.Record) ([]*record.Record, error) {
	all, err := e.Series(ctx, known)
	return all.liveBeside(known), err
}

// nameWhatStays runs after a cancel, and warns of the other versions that keep the delivery's bytes on the relays.
func (e Editor) nameWhatStays(ctx context.Context, known *record.Record, seen Series) error {
	others, err := e.liveVersions(ctx, known)
	if len(others) == 0 && len(seen) > 1 && err == nil { // a deputy who was removed meanwhile has been shown no versions
		if _, err = e.own(ctx, known.ID); e.Outcome.removed(known.ID) {
			others = seen.liveBeside(known)
		}
	}
	for _, other := range others {
		if slices.Contains(known.LentTo, other.ID) {
			e.Progress.Warn(fmt.Sprintf("the data of delivery %s stays on the relays, because its later version %s needs it; only that one's recipients can fetch it, and it is deleted when that ends",
				known.ID.Short(), other.ID.Short()))
		} else {
			e.Progress.Warn(fmt.Sprintf("version %d of this package stays on the relays under its own terms; `baton cancel %s` ends that too", other.Number(), other.ID.Short()))
		}
	}
	return err
}
