package sender

import (
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/core/record"
	"baton/internal/engine/tuning"
	"baton/internal/role/heal"
	"baton/internal/role/recipient"
	"baton/internal/role/sender/encode"
	"baton/internal/system/wait"
)

func shortage(known *record.Record, held recipient.CustodyReport) string {
	if held.Verdict == custody.Unknown {
		return fmt.Sprintf("relays that hold delivery %s do not answer, and a part of it shows %d of its %d copies", known.ID.Short(), min(held.MinCopies, held.Wanted), held.Wanted)
	}
	return fmt.Sprintf("delivery %s is %s: a part of it has %d of its %d copies", known.ID.Short(), held.Verdict, held.MinCopies, held.Wanted)
}

// repeat reports a delivery that an earlier run was told is safe, after uploading the copies that it lacks.
func (s *send) repeat(ctx context.Context, e *encode.Encoder, known *record.Record) (result Result, err error) {
	defer func() { result.Repeated = result.Delivery == known.ID }()
	result, held, err := s.count(ctx, known)
	if err != nil || result.Safe || result.Delivered {
		return result, err
	}
	s.Progress.Warn(shortage(known, held) + "; uploading what is missing")
	if held.MinCopies == 0 {
		if healed, err := s.heal(ctx, known); err != nil {
			return Result{}, err
		} else if result, held, err = s.count(ctx, known); err != nil || result.Safe || result.Delivered {
			result.Healed = result.Safe && healed.Lots > 0
			return result, err
		}
	}
	began := time.Now()
	if err := s.matchRoot(ctx, e, known.Certificate.Root); errors.Is(err, encode.ErrChanged) {
		return Result{}, s.pass(known, otherBytes)
	} else if err != nil {
		return Result{}, err
	}
	if wait.Since(began) > tuning.ReceiptLife { // the relays may have repaired it meanwhile
		if result, held, err = s.count(ctx, known); err != nil || result.Safe || result.Delivered {
			return result, err
		}
	}
	for n, holder := range held.Holders {
		if err := s.journal.putRelay(n, holder.ID); err != nil {
			return Result{}, err
		}
	}
	result, err = s.handOff(ctx, known)
	result.Healed = result.Safe
	return result, err
}

// heal uploads the lots that no relay has, before the whole source is read. If the source can't give some of them, the
// upload that follows says what to do.
func (s *send) heal(ctx context.Context, known *record.Record) (heal.Result, error) {
	healed, err := heal.Run(ctx, heal.Options{
		Options: recipient.Options{Home: s.Home, Client: s.Client, Progress: s.Progress, Delivery: known.ID, Records: s.records},
		Listing: s.listing, Files: s.source, UntilArrived: true,
	})
	switch {
	case errors.Is(err, heal.ErrDiffers):
		return healed, s.pass(known, otherBytes)
	case errors.Is(err, heal.ErrOutOfReach), errors.Is(err, heal.ErrEnded):
		return healed, nil
	}
	return healed, err
}

// matchRoot returns [encode.ErrChanged] unless the source gives root. It sends nothing, and
// leaves the hashes of all rows in the journal.
func (s *send) matchRoot(ctx context.Context, e *encode.Encoder, root digest.Hash) error {
	if err := s.encodeRest(ctx, e); err != nil {
		return err
	}
	var lots []digest.Hash
	for stripe := range e.Geometry.Stripes() {
		roots, err := e.Roots(stripe)
		if err != nil {
			return err
		}
		lots = append(lots, roots.Roots...)
	}
	if merkle.Root(e.ID, s.attempt.sealed(lots)) != root {
		return errors.Join(encode.ErrChanged, s.journal.forgetRows())
	}
	return nil
}
