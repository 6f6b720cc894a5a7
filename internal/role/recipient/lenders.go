package recipient

import (
	"context"
	"errors"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/remote/quorum"
	"baton/internal/system/progress"
)

var (
	errLenders  = fault.Integrity.Errorf("what the sender says of the earlier versions that this one borrows from is not valid")
	errBorrowed = errors.New("a borrowed piece can't be sealed again")
)

// Lenders returns what a patch borrows from. Any other delivery has none.
func Lenders(ctx context.Context, records *quorum.Client, tracker *progress.Tracker, rec *record.Record) ([]statement.Lender, error) {
	if !rec.IsPatch() {
		return nil, nil
	}
	encoded, err := progress.Await(ctx, tracker, func() ([]byte, error) { return records.Attachment(ctx, rec.ID, rec.Version.Loans) })
	if err != nil {
		return nil, err
	}
	lenders, err := codec.Decode[codec.List[statement.Lender]](encoded)
	if err != nil || !slices.EqualFunc(lenders, rec.Lenders(), func(l statement.Lender, id delivery.ID) bool { return l.Grant.ID() == id }) {
		return nil, errLenders
	}
	return lenders, nil
}

// A loan is a session on a lender, for a party to the patch. It needs nothing of the lender's record.
type loan struct {
	*session
	lots delivery.LotSet // that are borrowed from
}

// loans returns one for each lender, which end with s, and for a recipient the key to the borrowed pieces' keys.
func (s *session) loans(ctx context.Context) (loans []loan, key crypt.Key, _ error) {
	lenders, err := Lenders(ctx, s.Records, s.Progress, s.record)
	if err != nil || len(lenders) == 0 {
		return nil, key, err
	}
	tickets := make([]identity.Signature, len(lenders))
	if s.me.ID != (identity.ID{}) {
		if key, err = s.readPasses(ctx, tickets); err != nil {
			return nil, key, err
		}
	}
	for i, lender := range lenders {
		a, err := lender.Grant.Open(s.Home.Network)
		roots, unsplit := digest.Split(lender.LotRoots)
		if err != nil || unsplit != nil || a.Sender != s.record.Sender || len(roots) != a.Geometry.Lots() || !lender.Lots.Below(len(roots)) {
			return nil, key, errLenders
		}
		l := &session{Options: s.Options, tasks: s.tasks, named: s.named, relays: s.relays, clock: s.clock, geometry: a.Geometry, lotRoots: roots}
		l.Delivery, l.Glimpse, l.me.Ticket = a.ID, nil, tickets[i]
		l.record = &record.Record{ID: a.ID, Admitted: a, Sender: a.Sender, Holders: lender.Holders, HandedOff: s.record.HandedOff}
		l.finder = newFinder(l)
		l.finder.aim(l.record, l.me.Ticket)
		loans = append(loans, loan{l, lender.Lots})
	}
	return loans, key, nil
}

// readPasses takes what the sender has wrapped with the listing key.
func (s *session) readPasses(ctx context.Context, tickets []identity.Signature) (key crypt.Key, _ error) {
	wrapped, err := s.attachment(ctx, s.me.ListingKey)
	if err != nil {
		return key, err
	}
	_, more, err := crypt.UnwrapMore(wrapped, s.named, s.Delivery, s.record.Admitted.ListingKey)
	if err != nil || len(more) != len(key)+len(tickets)*len(identity.Signature{}) {
		return key, errLenders
	}
	more = more[copy(key[:], more):]
	for i := range tickets {
		more = more[copy(tickets[i][:], more):]
	}
	return key, nil
}

// A borrowing is the errand that fetches some of a lender's pieces.
type borrowing struct {
	*transfer
	pieces download.Pieces
	use    func(index int, plain []byte, off int64) error
}

// fetch gives use the plain bytes of each of the pieces, and their place in the lender's contents.
func (l loan) fetch(ctx context.Context, keys func(index int) (crypt.PieceKey, bool), pieces download.Pieces, use func(index int, plain []byte, off int64) error) error {
	b := &borrowing{l.transferOf(&knownPackage{geometry: l.geometry, kept: true, borrowed: keys}), pieces, use}
	b.errand = b
	b.newHost(b.do, false)
	return b.host.Run(ctx)
}

func (b *borrowing) do(ctx context.Context, job machine.Job) machine.Event {
	switch job.(type) {
	case download.Prepare:
		return download.Plan{Fetch: b.pieces, First: download.OwnStripe(b.geometry, b.Home.Key.ID())}
	case download.Collect:
		return download.Collected{}
	}
	return b.transfer.do(ctx, job)
}

func (*borrowing) step(context.Context, machine.Job) (machine.Event, error) {
	return download.Ended{}, nil
}

func (b *borrowing) store(ctx context.Context, index int, sealed []byte) (bool, error) {
	plain, off, err := b.pkg.open(ctx, index, sealed)
	if err != nil {
		return false, err
	}
	return false, b.use(index, plain, off)
}

// withLoans adds the lots that a patch borrows to its report. by gives a lender's.
func (s *session) withLoans(ctx context.Context, report CustodyReport, by func(*census, context.Context) CustodyReport) (CustodyReport, error) {
	if report.Released || !s.record.IsPatch() || s.record.Ended() {
		return report, context.Cause(ctx)
	}
	loans, _, err := s.loans(ctx)
	if err != nil {
		return CustodyReport{}, err
	}
	for _, l := range loans {
		c, err := l.startCensus(ctx)
		if err != nil {
			return CustodyReport{}, err
		}
		report.add(by(c, ctx), l)
	}
	return report, context.Cause(ctx)
}

// add takes the borrowed lots of a lender's report.
func (r *CustodyReport) add(lent CustodyReport, l loan) {
	g, lost := l.geometry, r.Verdict == placement.Lost
	for lot := range l.lots.All() {
		n := lent.counts[lot]
		r.Lots, r.Copies, r.MinCopies = r.Lots+1, append(r.Copies, n.Copies), min(r.MinCopies, n.Copies)
		if n.Missing(r.Wanted) > 0 {
			r.Health.Short++
		}
		if n.Endangered(r.Wanted) {
			r.Health.Endangered++
		}
		if stripe := lent.counts[g.Lot(g.Stripe(lot), 0):][:g.Width()]; n.Sources > 0 || placement.Judge(g, r.Wanted, stripe).Lost == 0 {
			continue
		}
		if lent.Verdict == placement.Lost {
			r.Health.Lost, lost = r.Health.Lost+1, true
		} else {
			r.Verdict = custody.Unknown
		}
	}
	if lost || r.Verdict != custody.Unknown {
		r.Verdict = r.Health.Verdict()
	}
	for _, h := range lent.Holders {
		h.Lots = h.held.Intersect(l.lots).Len()
		if at := slices.IndexFunc(r.Holders, func(own Holder) bool { return own.ID == h.ID }); at >= 0 {
			r.Holders[at].Lots += h.Lots
		} else if h.Lots > 0 {
			r.Holders = append(r.Holders, h)
		}
	}
	slices.SortFunc(r.Holders, func(a, b Holder) int { return identity.Compare(a.ID, b.ID) })
	r.Silent = max(r.Silent, lent.Silent)
}
