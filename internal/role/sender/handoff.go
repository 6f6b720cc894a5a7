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
)

// cancelTime bounds the courtesy of freeing the space of a failed send.
const cancelTime = 5 * time.Second

func resultOf(a *statement.Admitted, root digest.Hash) Result {
	return Result{Delivery: a.ID, Root: root, Bytes: a.Geometry.ContentBytes, Copies: a.Copies}
}

// handOff takes the present attempt to its end. known is its record if an
// earlier run got that far.
func (s *send) handOff(ctx context.Context, known *record.Record) (result Result, err error) {
	remembered := s.remember()
	defer func() { remembered(err == nil) }()
	result, err = s.upload(ctx, known)
	switch {
	case errors.Is(err, errChanged):
		cancelCtx, cancel := context.WithTimeout(ctx, cancelTime)
		defer cancel()
		if s.editor().Cancel(cancelCtx, s.attempt.id()) == nil {
			s.attempt = nil
		}
	case errors.Is(err, quorum.ErrReleased), errors.Is(err, quorum.ErrRefused):
		return s.explainEnd(ctx, err)
	}
	return result, err
}

// explainEnd finds out why the network wants no more of the attempt.
func (s *send) explainEnd(ctx context.Context, cause error) (Result, error) {
	known, err := s.read(ctx)
	if err != nil || known == nil {
		return Result{}, errors.Join(cause, err)
	}
	switch known.State {
	case record.Delivered: // the recipients were quicker than the last answer
		return resultOf(known.Admitted, known.Certificate.Root), nil
	case record.Cancelled:
		s.attempt = nil
		return Result{}, fmt.Errorf("delivery %s was cancelled", known.ID.Short())
	case record.Expired:
		if known.Certificate != nil {
			s.attempt = nil
			return Result{}, fmt.Errorf("delivery %s has expired", known.ID.Short())
		}
		s.Progress.Warn("the network dropped delivery " + known.ID.Short() + " after the sender's long silence; starting a new one")
		return Result{}, errStartAnew
	default: // a split vote, which only a withdrawal frees
		if err := s.editor().Cancel(ctx, known.ID); err != nil {
			return Result{}, errors.Join(cause, err)
		}
		s.attempt = nil
		return Result{}, fault.WithHint(fault.Later.Errorf("delivery %s is withdrawn: %w", known.ID.Short(), cause), "run the same command again")
	}
}
