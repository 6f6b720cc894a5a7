package sender

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/mech/progress"
	"baton/internal/mech/quorum"
)

const (
	// A resumed send signs the same seal again, since a node votes for only one.
	recipientsSeq, sealSeq, certificateSeq = 1, 2, 3

	// freshFor is how old a roll call may be when the sender is told to go. If
	// the record nodes take longer, the holders are asked again.
	freshFor = 10 * time.Second
	// cancelTime bounds the courtesy of freeing the space of a failed send.
	cancelTime = 5 * time.Second
)

func resultOf(a *statement.Admitted, root digest.Hash) Result {
	return Result{Delivery: a.ID, Root: root, Bytes: a.Geometry.ContentBytes, Copies: a.Copies}
}

// handOff takes the present attempt to its end. known is its record if an
// earlier run got that far.
func (s *send) handOff(ctx context.Context, known *record.Record) (Result, error) {
	result, err := s.upload(ctx, known)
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

func (s *send) upload(ctx context.Context, known *record.Record) (result Result, err error) {
	e, err := s.newEncoder()
	if err != nil {
		return result, err
	}
	ctx, stop := context.WithCancel(ctx)
	likely, dialled := s.foresee(ctx, e.g)
	defer dialled()
	defer stop()
	admitted, err := s.admit(ctx)
	if err != nil {
		return result, err
	}
	s.Progress.Name(admitted.ID.String())
	group, ctx := errgroup.WithContext(ctx)
	confirmed, named := make(chan struct{}), make(chan struct{})
	group.Go(func() error {
		if err := s.Progress.Retry(ctx, func() error { return s.records.Confirm(ctx, admitted.Grant) }); err != nil {
			return err
		}
		close(confirmed)
		return s.beat(ctx)
	})
	group.Go(func() error {
		err := s.nameRecipients(ctx, admitted, known)
		if err == nil {
			close(named)
		}
		return err
	})
	group.Go(func() error {
		u := newUpload(s.Options, admitted, e, s.roster, confirmed)
		u.placer.Prefer(likely)
		if err := s.fillLots(ctx, u, known != nil, named); err != nil {
			return err
		}
		root, err := s.certify(ctx, u, known)
		if err == nil {
			result = resultOf(admitted, root)
			stop()
		}
		return err
	})
	if err := group.Wait(); result == (Result{}) {
		return result, err
	}
	return result, nil
}

// admit waits until the network has room for the offer, and the roster is fresh.
func (s *send) admit(ctx context.Context) (*statement.Admitted, error) {
	s.Progress.Phase("waiting for admission", 0)
	tries := 0
	grant, err := progress.Await(ctx, s.Progress, func() (statement.Grant, error) {
		tries++
		return s.records.Admit(ctx, s.attempt.Offer)
	})
	if err == nil {
		err = s.fetched()
	}
	if err == nil && (tries > 1 || time.Since(s.rosterAt) > freshFor) {
		err = s.Progress.Retry(ctx, func() error { return s.updateRoster(ctx) })
	}
	if err != nil {
		return nil, err
	}
	return grant.Open(s.Home.Network)
}

// nameRecipients puts on record the recipients that an earlier run did not.
func (s *send) nameRecipients(ctx context.Context, a *statement.Admitted, known *record.Record) error {
	missing := unnamed(known, s.recipients)
	if len(missing) == 0 {
		return nil
	}
	namings, wrapped, err := name(s.Home, a, recipientsSeq, missing)
	if err != nil {
		return err
	}
	statements := append(append(namings, a.Grant.Offer), a.Grant.Votes...) // it need not wait for the confirmation
	return s.Progress.Retry(ctx, func() error { return s.records.Propose(ctx, a.ID, statements, wrapped) })
}

// beat tells the record nodes that the upload is not abandoned, until ctx ends.
func (s *send) beat(ctx context.Context) error {
	for progress.Sleep(ctx, max(s.Home.Network.Timers.Heartbeat, time.Second)) == nil {
		if _, err := s.records.Admit(ctx, s.attempt.Offer); errors.Is(err, quorum.ErrReleased) {
			return err
		}
	}
	return nil
}

// fillLots returns when the relays have signed for all of one state of the
// source, and the recipients are named.
func (s *send) fillLots(ctx context.Context, u *upload, resumed bool, named <-chan struct{}) error {
	s.Progress.Phase("uploading", u.g.ContentBytes)
	if resumed {
		if err := u.resume(ctx); err != nil {
			return err
		}
	}
	if err := u.fill(ctx); err != nil {
		return err
	}
	if err := s.checkSource(ctx, u.encoder); err != nil {
		return err
	}
	return progress.Until(ctx, named)
}

// certify returns once a clean roll call is on record and with the keepers, and
// the last clean one is still fresh.
func (s *send) certify(ctx context.Context, u *upload, known *record.Record) (digest.Hash, error) {
	s.Progress.Phase("calling the roll", 0)
	s.Log.Debug("all lots are signed for")
	root := merkle.Root(u.admitted.ID, u.lotRoots)
	certified := known != nil && known.Certificate != nil
	for seq := certificateSeq; ; seq++ {
		call, err := u.cleanRollCall(ctx)
		if err != nil {
			return root, err
		}
		called := time.Now()
		s.Log.Debug("the roll call is clean", "holders", len(call.Receipts))
		var group errgroup.Group
		group.Go(func() error { return u.publish(ctx, call) })
		if !certified {
			err = s.propose(ctx, u, root, call, seq)
			certified = err == nil
		}
		if published := group.Wait(); errors.Is(err, errShort) {
			err = u.dropUnlisted(ctx)
		} else if err = cmp.Or(err, published); err == nil && time.Since(called) < freshFor+8*u.roundTrip {
			return root, nil
		}
		if err != nil {
			return root, err
		}
	}
}

// errShort ends the retries of a certificate for which the record nodes count
// too few copies.
var errShort = errors.New("the record nodes want another roll call")

// propose puts the seal and the certificate on record.
func (s *send) propose(ctx context.Context, u *upload, root digest.Hash, call custody.RollCall, seq int) error {
	id, key, network := u.admitted.ID, s.Home.Key, s.Home.Network.ID
	lotRoots, receipts := digest.Join(u.lotRoots), codec.Encode(call)
	statements := []signed.Message{
		signed.Sign(key, network, statement.Seal{Delivery: id, Seq: sealSeq, Root: root, LotRoots: statement.AttachmentHash(lotRoots)}),
		signed.Sign(key, network, statement.Certificate{
			Delivery: id, Seq: seq, Time: time.Now().UnixMilli(), Root: root, Receipts: statement.AttachmentHash(receipts),
		}),
	}
	return s.Progress.Retry(ctx, func() error {
		err := s.records.Propose(ctx, id, statements, [][]byte{lotRoots, receipts})
		if errors.Is(err, quorum.ErrShort) {
			s.Progress.Wait(err.Error())
			return errShort
		}
		return err
	})
}

// publish gives the receipts to the keepers, so that repair can start at once.
func (u *upload) publish(ctx context.Context, call custody.RollCall) error {
	receipts := make([]signed.Message, len(call.Receipts))
	for i, receipt := range call.Receipts {
		receipts[i] = receipt.Record
	}
	relays := u.roster
	return u.Progress.Retry(ctx, func() error {
		err := u.finder().Publish(ctx, relays, receipts, call.Placements...)
		if released := u.checkReleased(err); err == nil || released != nil {
			return released
		}
		if fresh, err := u.fetchRoster(ctx); err == nil {
			relays = fresh
		}
		return err
	})
}
