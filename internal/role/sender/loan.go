package sender

// A patch borrows pieces from an earlier delivery, its lender. This file has the record nodes keep that, and makes "safe" cover it.

import (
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
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/tuning"
	"baton/internal/remote/census"
	"baton/internal/remote/quorum"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// wholeUploadRate, in bytes a second, prices a whole upload against waiting for the lender's repair.
const wholeUploadRate = 125e6

const unborrowed = "can't have all that it takes from the earlier version"

// errUnborrowed means that the attempt must make way for one that uploads everything.
var errUnborrowed = errors.New(unborrowed)

// lenderID returns the delivery that the attempt borrows from, or zero.
func (a *attempt) lenderID() delivery.ID {
	if p := a.patch(); p.Borrows() {
		return p.Base
	}
	return delivery.ID{}
}

// borrow has the record nodes promise to keep the lender until the attempt is released. It
// proposes the loan in every run, since one that is on record may have come too late to count.
func (s *send) borrow(ctx context.Context) error {
	if !s.attempt.patch().Borrows() {
		return nil
	}
	e, id := s.editor(), s.attempt.lenderID()
	err := e.propose(ctx, id, []signed.Message{sign(e, statement.Loan{Delivery: id, Seq: s.attempt.Edition.LoanSeq, To: s.attempt.id()})}, nil)
	if errors.Is(err, quorum.ErrRefused) || errors.Is(err, quorum.ErrSplit) || errors.Is(err, quorum.ErrReleased) {
		return errUnborrowed
	}
	return err
}

func (s *send) custodyOf(ctx context.Context, lender *record.Record, lots delivery.LotSet) (census.Report, error) {
	return progress.Await(ctx, s.Progress, func() (census.Report, error) {
		return recipient.CustodyOfLots(ctx, recipient.Options{Home: s.Home, Client: s.Client, Progress: progress.New(s.Progress.Warn), Delivery: lender.ID, Records: s.records}, lots)
	})
}

// awaitLender returns nil once every borrowed lot has all its copies. It waits for their repair for about as long as a whole upload would take.
func (s *send) awaitLender(ctx context.Context) error {
	if !s.attempt.patch().Borrows() {
		return nil
	}
	t := s.Home.Network.Timers
	patience := max(2*(t.RelayDown+t.Grace+2*t.Turn), time.Duration(float64(s.attempt.bytes())/wholeUploadRate*float64(time.Second)))
	for began := time.Now(); ; {
		lender, err := s.editor().own(ctx, s.attempt.lenderID())
		if err != nil {
			return err
		} else if lender.Release != nil {
			return errUnborrowed
		}
		held, err := s.custodyOf(ctx, lender, s.patch.SharedLots(lender.Admitted.Geometry))
		if err != nil || held.Verdict == placement.Safe {
			return err
		} else if held.Verdict == placement.Lost || wait.Since(began) > patience {
			return errUnborrowed
		}
		s.Progress.Wait(fmt.Sprintf("%d parts of the earlier version lack a copy, which the relays make again", held.Health.Short))
		if err := wait.Sleep(ctx, min(tuning.SearchPause+wait.Since(began)/4, time.Minute)); err != nil {
			return err
		}
	}
}

// uploadAndCount is [send.upload]. For a patch that borrows, it then counts its own copies and the borrowed ones at one time.
func (s *send) uploadAndCount(ctx context.Context, known *record.Record) (Result, error) {
	for {
		result, err := s.upload(ctx, known)
		if err != nil || !s.attempt.patch().Borrows() {
			return result, err
		}
		if known, err = s.editor().own(ctx, s.attempt.id()); err != nil {
			return Result{}, err
		}
		if result, _, err = s.count(ctx, known); err != nil || result.Safe || result.Delivered {
			return result, err
		}
		if err := wait.Sleep(ctx, tuning.SearchPause); err != nil {
			return Result{}, err
		}
	}
}

// giveUpLoan ends an attempt that can't have what it borrows, so that the next uploads everything.
func (s *send) giveUpLoan(ctx context.Context) (Result, error) {
	known, err := s.read(ctx)
	if err != nil {
		return Result{}, err
	} else if known != nil && (known.Ended() || known.Arrived()) { // and the lender has gone with it
		return s.explainEnd(ctx, errUnborrowed)
	}
	s.unlent = true
	return Result{}, s.pass(known, unborrowed)
}

// liveVersions returns the other versions of known's package that have not ended.
func (e Editor) liveVersions(ctx context.Context, known *record.Record) ([]*record.Record, error) {
	all, err := progress.Await(ctx, e.Progress, func() ([]*record.Record, error) { return e.Records.Series(ctx, known, known.LentTo...) })
	return slices.DeleteFunc(all, func(other *record.Record) bool { return other == known || other.Ended() }), err
}

// nameWhatStays follows a cancel, and warns of the other versions that keep its bytes on the relays.
func (e Editor) nameWhatStays(ctx context.Context, known *record.Record) error {
	others, err := e.liveVersions(ctx, known)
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

// warnOfOtherVersions follows a revocation, and names the versions that are still for those people.
func (e Editor) warnOfOtherVersions(ctx context.Context, known *record.Record, revoked []identity.ID) error {
	others, err := e.liveVersions(ctx, known)
	var gone Addressees
	for _, who := range revoked {
		line, _ := known.Recipient(who)
		gone.To, gone.Links = append(gone.To, line.Signer()), append(gone.Links, line.Link)
	}
	for _, other := range others {
		still := standingIn(other)
		for _, line := range other.Recipients {
			if !line.Revoked && line.Owner != (identity.ID{}) {
				still.To = append(still.To, line.Owner)
			}
		}
		if still = still.among(gone); !still.empty() {
			e.Progress.Warn(fmt.Sprintf("version %d of this package, delivery %s, is still for %s; revoke them there too", other.Number(), other.ID.Short(), still.describe(e.Home)))
		}
	}
	return err
}

// checkWidening keeps the bytes that a restricted patch borrows on the relays that it allows.
func (e Editor) checkWidening(ctx context.Context, known *record.Record, wider roster.Filter) error {
	others, err := e.liveVersions(ctx, known)
	for _, other := range others {
		if slices.Contains(known.LentTo, other.ID) && other.Holders.Widened(wider).Key() != other.Holders.Key() {
			return fault.WithHint(fault.Usage.Errorf("the later version %s shares bytes with delivery %s, and may be held only on %s", other.ID.Short(), known.ID.Short(), other.Holders), "widen that one first")
		}
	}
	return err
}
