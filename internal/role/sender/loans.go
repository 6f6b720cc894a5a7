package sender

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/engine/tuning"
	"baton/internal/home"
	"baton/internal/remote/quorum"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

// rereadRate, in bytes a second, prices a new plan against waiting for a repair. It is a spinning disk's.
const rereadRate = 200e6

// errUnborrowed means that the attempt can't have what it borrows, and a new one must upload more.
var errUnborrowed = errors.New("can't have all that it takes from the earlier version")

// borrow has the record nodes promise to keep each lender until the attempt is released. It
// proposes the loans in every run, since one that is on record may have come too late to count.
func (s *send) borrow(ctx context.Context) error {
	for i, id := range s.attempt.lenders() {
		loan := sign(s.editor(), statement.Loan{Delivery: id, Seq: s.attempt.Edition.LoanSeqs[i], To: s.attempt.id()})
		err := s.editor().propose(ctx, id, []signed.Message{loan}, nil)
		if errors.Is(err, quorum.ErrRefused) || errors.Is(err, quorum.ErrSplit) {
			s.unlent[id] = true
			return errUnborrowed
		} else if err != nil {
			return err
		}
	}
	return nil
}

// planAnew returns errStartAnew once an attempt that can't have what it borrows is out of the way.
func (s *send) planAnew(ctx context.Context) error {
	known, err := s.read(ctx)
	if err == nil && known != nil && known.State == record.InCustody && !s.attempt.HandedOff { // nobody was told that it is safe
		err = s.editor().Cancel(ctx, known.ID)
		known = new(*known)
		known.Cancelled = true
	}
	if err != nil {
		return err
	}
	return s.startAnew(ctx, known, errUnborrowed.Error())
}

// copiesOf returns how many copies each lot of a delivery has now, and none if it is released.
func (s *send) copiesOf(ctx context.Context, id delivery.ID) ([]int, error) {
	return progress.Await(ctx, s.Progress, func() ([]int, error) {
		held, err := recipient.OwnCustody(ctx, recipient.Options{Home: s.Home, Client: s.Client, Progress: progress.New(s.Progress.Warn), Delivery: id, Records: s.records})
		if err == nil && held.Verdict == custody.Unknown && len(held.Holders) == 0 && !held.Released {
			return nil, fault.Later.Errorf("the relays that hold delivery %s do not answer", id.Short())
		}
		return held.Copies, err
	})
}

// lotsWith returns the lots that have at least so many copies.
func lotsWith(copies []int, least int) delivery.LotSet {
	var lots []int
	for lot, n := range copies {
		if n >= least {
			lots = append(lots, lot)
		}
	}
	return delivery.Lots(lots...)
}

// awaitLenders returns nil once every borrowed lot has all its copies. It waits for their repair as long as
// a new plan would take. Of terabytes some lot always lacks one, so there it is enough that each
// has had them all since the loan, and that none is endangered.
func (s *send) awaitLenders(ctx context.Context) error {
	if s.patch == nil {
		return nil
	}
	for began := time.Now(); ; {
		short, endangered, unseen := 0, 0, 0
		for i, lender := range s.patch.lenders {
			copies, err := s.copiesOf(ctx, lender.Grant.ID())
			if err != nil {
				return err
			}
			lacking := lender.Lots.Without(lotsWith(copies, s.attempt.terms().Copies))
			s.patch.unseen[i] = s.patch.unseen[i].Intersect(lacking)
			short, endangered, unseen = short+lacking.Len(), endangered+lacking.Without(lotsWith(copies, 2)).Len(), unseen+s.patch.unseen[i].Len()
		}
		switch patience, huge := s.repairPatience(); {
		case short == 0 || huge && endangered+unseen == 0:
			return nil
		case wait.Since(began) >= patience:
			return errUnborrowed
		}
		s.Progress.Wait(fmt.Sprintf("%d parts of the earlier version lack a copy, which the relays make again", short))
		if err := wait.Sleep(ctx, tuning.SearchPause+wait.Since(began)/4); err != nil {
			return err
		}
	}
}

// repairPatience returns how long a patch waits for its lenders' repair, and whether reading the source again takes longer than any repair should.
func (s *send) repairPatience() (patience time.Duration, huge bool) {
	t := s.Home.Network.Timers
	repair, reread := max(t.RelayDown+t.Grace+2*t.Turn, time.Minute), time.Duration(float64(s.patch.Bytes())/rereadRate*float64(time.Second))
	return min(reread, 2*repair), reread > repair
}

// uploadPatch is [send.upload], and for a patch then counts its own copies and those that it borrows at one time.
func (s *send) uploadPatch(ctx context.Context, known *record.Record) (Result, error) {
	for {
		result, err := s.upload(ctx, known)
		if err != nil || s.patch == nil {
			return result, err
		}
		if known, err = s.editor().own(ctx, s.attempt.id()); err != nil {
			return Result{}, err
		}
		result, held, err := s.count(ctx, known)
		if _, huge := s.repairPatience(); err != nil || result.Safe || result.Delivered || huge && held.Verdict == placement.Short {
			return result, err
		}
		if err := wait.Sleep(ctx, tuning.SearchPause); err != nil {
			return Result{}, err
		}
	}
}

// passes returns what goes along with a recipient's listing key: the key to the keys of the
// borrowed pieces, and its ticket for each lender.
func passes(h *home.Home, a *statement.Admitted, who identity.ID, lenders []delivery.ID) (more []byte) {
	if len(lenders) == 0 {
		return nil
	}
	key := keysKey(h, a.Salt)
	more = key[:]
	for _, id := range lenders {
		ticket := signed.Sign(h.Key, h.Network.ID, statement.Ticket{Delivery: id, Recipient: who}).Signature
		more = append(more, ticket[:]...)
	}
	return more
}

// checkMayBorrow keeps a patch from giving anyone bytes of an earlier version that does not name them.
func (e Editor) checkMayBorrow(ctx context.Context, known *record.Record, to Addressees) error {
	lenders, err := recipient.Lenders(ctx, e.Records, e.Progress, known)
	for _, lender := range slices.DeleteFunc(lenders, func(l statement.Lender) bool { return !l.Partly }) {
		earlier, err := e.own(ctx, lender.Grant.ID())
		if err != nil {
			return err
		} else if !to.allNamedIn(earlier) {
			return fault.WithHint(
				fmt.Errorf("delivery %s is stored together with bytes that only its earlier version %s has, so it can be for nobody whom that does not name", known.ID.Short(), earlier.ID.Short()),
				"send the same files to all recipients with --replaces "+known.ID.Short()+", which uploads little more than those places")
		}
	}
	return err
}

// borrowers returns the patches that keep a delivery's data on the relays now.
func (e Editor) borrowers(ctx context.Context, known *record.Record) (patches []*record.Record, _ error) {
	for _, id := range known.LentTo {
		patch, err := e.own(ctx, id)
		if err != nil {
			return nil, err
		} else if patch.Release == nil && known.Release == nil && (!patch.Ended() || len(patch.LentTo) > 0) {
			patches = append(patches, patch)
		}
	}
	return patches, nil
}

// warnOfBorrowers names those whom known has revoked, and who can still have its bytes through a later version.
func (e Editor) warnOfBorrowers(ctx context.Context, known *record.Record, revoked []identity.ID) error {
	patches, err := e.borrowers(ctx, known)
	for _, patch := range patches {
		for _, who := range revoked {
			line, _ := known.Recipient(who)
			if later, named := patch.Recipient(line.Signer()); named && !later.Revoked && !patch.Ended() {
				e.Progress.Warn(fmt.Sprintf("%s is still a recipient of the later version %s, which shares bytes with this one; revoke them there too", line.Signer(), patch.ID.Short()))
			}
		}
	}
	return err
}

// checkWidening keeps bytes that a restricted patch borrows on the relays that it allows.
func (e Editor) checkWidening(ctx context.Context, known *record.Record, wider roster.Filter) error {
	patches, err := e.borrowers(ctx, known)
	for _, patch := range patches {
		if !allowsAll(patch.Holders, wider) {
			return fault.WithHint(fmt.Errorf("the later version %s shares bytes with delivery %s, and may be held only on %s", patch.ID.Short(), known.ID.Short(), patch.Holders), "widen that one first")
		}
	}
	return err
}

func allowsAll(f, other roster.Filter) bool {
	return covers(f.Regions, other.Regions) && covers(f.Volunteers, other.Volunteers)
}

// NameWhatStays warns of all that a cancel of the delivery leaves on the relays.
func (e Editor) NameWhatStays(ctx context.Context, id delivery.ID) error {
	known, err := e.own(ctx, id)
	if err != nil {
		return err
	}
	patches, err := e.borrowers(ctx, known)
	for _, patch := range patches {
		e.Progress.Warn(fmt.Sprintf("the data of delivery %s stays on the relays, because its later version %s needs it; only that one's recipients can fetch it, and it is deleted when that ends",
			known.ID.Short(), patch.ID.Short()))
	}
	for _, id := range known.Lenders() {
		lender, err := e.own(ctx, id)
		if err != nil {
			return err
		} else if !lender.Ended() {
			e.Progress.Warn(fmt.Sprintf("the earlier version %s stays on the relays under its own terms, with most of the same bytes; `baton cancel %[1]s` ends that too", id.Short()))
		}
	}
	return err
}
