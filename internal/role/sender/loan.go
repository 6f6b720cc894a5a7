package sender

// A patch borrows pieces from an earlier delivery, its lender. This file has the record nodes keep the lender, and
// makes "safe" cover the borrowed lots too.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/tuning"
	"baton/internal/remote/census"
	"baton/internal/remote/quorum"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

const (
	// newTryRate is the assumed speed, in bytes a second, at which a new attempt would read all the files. It sets
	// how long a wait for the lender's copies is worthwhile.
	newTryRate = 125e6
	// After mostBadLoans attempts that could not have what they borrowed, the next uploads everything.
	mostBadLoans = 3
)

const unborrowed = "can't have all that it takes from the earlier version"

// errUnborrowed means that the attempt must make way for a new attempt that borrows less.
var errUnborrowed = errors.New(unborrowed)

// lenderID returns the delivery that the attempt borrows from, or zero.
func (a *attempt) lenderID() delivery.ID {
	if p := a.patch(); p.Borrows() {
		return p.Base
	}
	return delivery.ID{}
}

// borrow has the record nodes promise to keep the lender until the attempt is released. It proposes the loan in
// every run, since a loan that is on record may have come too late to count.
func (s *send) borrow(ctx context.Context) error {
	if !s.attempt.patch().Borrows() {
		return nil
	}
	e, id := s.editor(), s.attempt.lenderID()
	err := e.propose(ctx, id, []signed.Message{sign(e, statement.Loan{Delivery: id, Seq: s.attempt.Edition.LoanSeq, To: s.attempt.id()})}, nil)
	if err == nil {
		err = s.checkLendersHolders(ctx)
	}
	if errors.Is(err, errUnborrowed) || errors.Is(err, quorum.ErrRefused) || errors.Is(err, quorum.ErrSplit) || errors.Is(err, quorum.ErrReleased) {
		s.badLoans = mostBadLoans
		return errUnborrowed
	}
	return err
}

// checkLendersHolders returns errUnborrowed if the lender has been widened beyond what the attempt allows, or may
// yet be. It runs once the loan is on record, since from then on the record nodes refuse such a widening.
func (s *send) checkLendersHolders(ctx context.Context) error {
	if s.attempt.terms().Holders.IsZero() {
		return nil
	}
	lender, err := s.editor().editable(ctx, s.attempt.lenderID())
	if err != nil {
		return err
	}
	own, err := s.editor().own(ctx, s.attempt.id()) // read last, since [Editor.Widen] widens it first
	if err == nil && own.Certificate == nil && !own.Holders.Includes(lender.open.Widest(lender.Holders)) {
		return errUnborrowed
	}
	return err
}

func (s *send) custodyOf(ctx context.Context, lender *record.Record, lots delivery.LotSet) (*census.Census, error) {
	return progress.Await(ctx, s.Progress, func() (*census.Census, error) {
		return recipient.CustodyOfLots(ctx, recipient.Options{Home: s.Home, Client: s.Client, Progress: progress.New(s.Progress.Warn), Delivery: lender.ID, Records: s.records}, lots, s.Copies)
	})
}

// tendLender orders the missing copies of the borrowed lots, until a census finds them all. It returns
// errUnborrowed if some lots are lost. worthWaiting is asked after each census that finds too few copies.
func (s *send) tendLender(ctx context.Context, worthWaiting func() (bool, error)) (err error) {
	f := &refill{send: s, placed: map[int][]placedCopy{}, named: map[identity.ID]delivery.LotSet{}, orderedAt: time.Now()}
	defer f.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for {
		if f.lender, err = s.editor().own(ctx, s.attempt.lenderID()); err != nil {
			return err
		} else if f.lender.Release != nil {
			return errUnborrowed
		} else if f.lots.Len() == 0 {
			f.lots = s.patch.BorrowedLots(f.lender.Admitted.Geometry)
		}
		countedAt := time.Now()
		count, err := s.custodyOf(ctx, f.lender, f.lots)
		if err != nil {
			return err
		}
		if held := count.Report(); held.Verdict != placement.Safe {
			if worth, err := worthWaiting(); err != nil || !worth {
				return err
			} else if held.Verdict == placement.Lost {
				return errUnborrowed
			}
			s.Progress.Wait(fmt.Sprintf("%d parts of the earlier version lack a copy, which the relays make again", held.Health.Short))
		}
		if whole, err := f.complete(ctx, count, countedAt); err != nil {
			return err
		} else if whole {
			s.patch.lapses = countedAt.Add(tuning.ReceiptLife)
			return nil
		}
	}
}

// awaitLender holds the handoff back until every borrowed lot has all its copies. The attempt's runs together wait
// for about as long as a new attempt would take.
func (r *run) awaitLender(ctx context.Context) error {
	if !r.attempt.patch().Borrows() {
		return nil
	}
	t := r.Home.Network.Timers
	timeout := max(2*(t.RelayDown+t.Grace+2*t.Turn), time.Duration(float64(r.attempt.bytes())/newTryRate*float64(time.Second)))
	began, earlier := time.Now(), r.attempt.Waited
	return r.tendLender(ctx, func() (_ bool, err error) {
		if r.attempt.Waited = earlier + time.Since(began); r.attempt.Waited > timeout {
			err = errUnborrowed
		}
		return true, cmp.Or(r.journal.save(r.attempt), err)
	})
}

// uploadAndCount is [send.upload]. For a patch that borrows, it ends once the receipts for its own copies and for
// the borrowed ones all count. The version is on record by then, so it waits as long as any upload would.
func (s *send) uploadAndCount(ctx context.Context, known *record.Record) (Result, error) {
	isAwaited := func() (bool, error) {
		now, err := s.editor().own(ctx, s.attempt.id())
		return err == nil && !now.Ended() && !now.Arrived(), err
	}
	for {
		result, err := s.upload(ctx, known)
		if err != nil || !s.attempt.patch().Borrows() {
			return result, err
		}
		if wait.Since(s.patch.lapses) >= 0 {
			if err := s.tendLender(ctx, isAwaited); err != nil {
				return Result{}, err
			}
		}
		if result.lapses = slices.MinFunc([]time.Time{result.lapses, s.patch.lapses}, time.Time.Compare); wait.Since(result.lapses) < 0 {
			return result, nil
		}
		if known, err = s.editor().own(ctx, s.attempt.id()); err != nil {
			return Result{}, err
		}
		if result, _, err = s.count(ctx, known); err != nil { // on a slow line, only a count of both at once can be in time
			return Result{}, err
		} else if result.Safe || result.Delivered {
			return result, nil
		} else if err := wait.Sleep(ctx, tuning.SearchPause); err != nil {
			return Result{}, err
		}
	}
}

// giveUpLoan ends an attempt that can't have what it borrows, so that the next attempt uploads those parts.
func (s *send) giveUpLoan(ctx context.Context) (Result, error) {
	known, err := s.read(ctx)
	switch {
	case err != nil:
		return Result{}, err
	case known != nil && (known.Ended() || known.Arrived()): // and the lender has gone with it
		return s.explainEnd(ctx, errUnborrowed)
	case known != nil && known.Certificate != nil:
		return Result{}, fault.WithHint(fmt.Errorf("the relays have lost parts that delivery %s takes from the earlier version", known.ID.Short()),
			"to upload those, send the files with --replaces "+known.ID.Short())
	}
	s.badLoans = max(s.badLoans, s.attempt.BadLoans+1)
	return Result{}, s.pass(known, unborrowed)
}
