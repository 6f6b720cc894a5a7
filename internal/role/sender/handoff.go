package sender

import (
	"context"
	"errors"
	"fmt"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/remote/quorum"
	"baton/internal/role/sender/encode"
)

// errArrived ends an upload of missing copies that nobody waits for any more.
var errArrived = errors.New("every recipient has signed")

// cancelTime bounds the attempt to cancel a failed send, which only serves to free the relays' space.
const cancelTime = 5 * time.Second

func resultOf(a *statement.Admitted, root digest.Hash, bytes int64) Result {
	return Result{Delivery: a.ID, Root: root, Bytes: bytes, Copies: a.Copies}
}

// handOff takes the present attempt to its end. known is its record if an
// earlier run got that far.
func (s *send) handOff(ctx context.Context, known *record.Record) (result Result, err error) {
	s.memo = s.beginMemo()
	defer func() { s.memo.end(err == nil) }()
	ctx, stop := s.whileWorthWaiting(ctx)
	defer stop()
	result, err = s.keepUploading(ctx, known)
	switch {
	case errors.Is(err, encode.ErrChanged) && s.unsure, errors.Is(err, errOtherRoots):
		if known, err = s.read(ctx); err != nil {
			return Result{}, err
		}
		return Result{}, s.pass(known, otherBytes)
	case errors.Is(err, encode.ErrChanged):
		s.withdraw(ctx)
	case errors.Is(err, errUnborrowed):
		return s.giveUpLoan(ctx)
	case errors.Is(err, errArrived), errors.Is(err, quorum.ErrReleased), errors.Is(err, quorum.ErrRefused):
		return s.explainEnd(ctx, err)
	}
	return result, err
}

// keepUploading repeats [send.uploadAndCount] after a widening, and after a touch that left the source's bytes as they were.
func (s *send) keepUploading(ctx context.Context, known *record.Record) (Result, error) {
	for touches := 0; ; {
		result, err := s.uploadAndCount(ctx, known)
		if errors.Is(err, errTouched) {
			if touches++; touches > rereads {
				return Result{}, encode.ErrChanged
			} else if err := s.recheckSource(ctx); err != nil {
				return Result{}, err
			}
		} else if !errors.Is(err, errWidened) {
			return result, err
		}
		if known, err = s.editor().own(ctx, s.attempt.id()); err != nil {
			return Result{}, err
		}
	}
}

// withdraw cancels an attempt whose source has changed, unless it is handed off.
func (s *send) withdraw(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, cancelTime)
	defer cancel()
	if known, _ := s.read(ctx); known != nil && known.State == record.Uploading && s.giveWay(ctx, &passed{Record: known, attempt: s.attempt}) == nil {
		s.forget(known)
	}
}

// forget deletes the row hashes of an attempt that has ended before its handoff. The rest of its journal stays, so
// that a later send can find who was revoked or added.
func (s *send) forget(known *record.Record) {
	if known.Certificate == nil {
		s.discarded = known.ID
		_ = s.journal.forgetRows() // leftover hashes are harmless
	}
}

// explainEnd finds out why the network has refused to go on with the attempt.
func (s *send) explainEnd(ctx context.Context, cause error) (Result, error) {
	known, err := s.read(ctx)
	if err != nil || known == nil {
		return Result{}, errors.Join(cause, err)
	}
	switch known.State {
	case record.Delivered: // the recipients were quicker than the last answer
		result, _, err := s.count(ctx, known)
		return result, err
	case record.Cancelled:
		s.forget(known)
		return Result{}, fmt.Errorf("delivery %s was cancelled", known.ID.Short())
	case record.Expired:
		if known.Certificate != nil {
			return Result{}, errExpired(known.ID)
		}
		return Result{}, s.pass(known, "was dropped after the sender's long silence")
	default:
		if known.Certificate != nil {
			return Result{}, cause
		} else if !errors.Is(cause, quorum.ErrEnding) {
			return Result{}, fault.WithHint(fmt.Errorf("delivery %s can't be handed off: %w", known.ID.Short(), cause),
				"its upload is kept; if this lasts, run `baton cancel "+known.ID.Short()+"` and send again")
		}
		return Result{}, s.pass(known, givenUp)
	}
}
