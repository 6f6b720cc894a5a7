package heal

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/engine/tuning"
	"baton/internal/remote/census"
	"baton/internal/remote/holder"
	"baton/internal/role/recipient"
)

// A stock is what the relays have just shown of one delivery: the one that is healed, or its lender.
type stock struct {
	*census.Census
	report  census.Report
	roots   []digest.Hash   // of the lots; only a lender's stock has them
	held    delivery.LotSet // the lots that are [custody.Served]
	heads   sync.Map        // by lot, its checked [custody.Head]
	senders bool            // the user has the sender's key
}

// takeStock returns the delivery's own stock, and then its lender's if it borrows.
func takeStock(ctx context.Context, access *recipient.Access) ([]*stock, error) {
	stocks := []*stock{{Census: access.Census}}
	if access.Record.Borrows() {
		lent, roots, err := access.Lender(ctx)
		if err != nil {
			return nil, err
		}
		stocks = append(stocks, &stock{Census: lent, roots: roots})
	}
	var asking sync.WaitGroup
	for _, s := range stocks {
		asking.Go(func() {
			s.Take(ctx)
			s.report, s.senders = s.Report(), access.IsSender()
			s.held = s.served(ctx)
		})
	}
	asking.Wait()
	return stocks, context.Cause(ctx)
}

// served returns the lots that need no healing. It tries each reported holder at most once.
func (s *stock) served(ctx context.Context) delivery.LotSet {
	sources := make([][]custody.Source, s.Terms.Geometry.Lots())
	for _, h := range s.report.Evidence.Shown {
		source := custody.Source{Reported: s.IsReported(h.Relay.ID), Serves: sync.OnceValue(func() bool {
			ctx, cancel := context.WithTimeout(ctx, tuning.Stall)
			defer cancel()
			return s.caller().Serves(ctx, h.Relay.Peer(), h.Lots.At(holder.Unguessable().IntN(h.Lots.Len())))
		})}
		for lot := range h.Lots.All() {
			sources[lot] = append(sources[lot], source)
		}
	}
	var lots []int
	for lot := range sources {
		if custody.Served(sources[lot]) {
			lots = append(lots, lot)
		}
	}
	return delivery.Lots(lots...)
}

func verdictOf(stocks []*stock) placement.Verdict {
	report := stocks[0].report
	for _, lent := range stocks[1:] {
		report = report.Plus(lent.report)
	}
	return report.Verdict
}

// checkBorrowed returns an error if a lot that the user can't make is missing. That is a lender's, for anyone but the sender.
func checkBorrowed(stocks []*stock) error {
	for _, s := range stocks[1:] {
		g, lender, most := s.Terms.Geometry, s.Terms.Delivery.Short(), 0
		for stripe := range g.Stripes() {
			most = max(most, len(s.missing(stripe)))
		}
		state, hint := "lost", "ask its sender to heal it, or heal "+lender+" with that version's files"
		if most == 0 {
			continue
		} else if most <= g.Parity {
			state, hint = "missing", "it can be downloaded, and the relays rebuild those parts if they have room; if that lasts, "+hint
		}
		return s.unlessSilent(fault.WithHint(fmt.Errorf("parts that it borrows from delivery %s are %s, and %w", lender, state, ErrOutOfReach), hint))
	}
	return nil
}

func (s *stock) caller() holder.Auditor { return holder.Auditor(s.Finder) }

// missing returns the lots of a stripe that matter, and that no relay serves.
func (s *stock) missing(stripe int) (lots []int) {
	for column := range s.Terms.Geometry.Width() {
		if lot := s.Terms.Geometry.Lot(stripe, column); !s.held.Has(lot) && (s.Only.Len() == 0 || s.Only.Has(lot)) {
			lots = append(lots, lot)
		}
	}
	return lots
}

// begun returns the relays to go on with for a lot. One that is rebuilding it would take no rows that it has made
// itself, but nobody can rebuild in a lost stripe.
func (s *stock) begun(lot int) []roster.Relay {
	g := s.Terms.Geometry
	return slices.DeleteFunc(s.Begun(lot, len(s.missing(g.Stripe(lot))) > g.Parity), func(r roster.Relay) bool {
		return s.IsReported(r.ID) || !r.Counts() || !s.Terms.Holders.Allows(&r)
	})
}

// unlessSilent returns err, which rests on the lack of some lots. While they may yet turn up, it returns the reason to
// wait instead.
func (s *stock) unlessSilent(err error) error {
	switch id := s.Terms.Delivery.Short(); {
	case s.report.Verdict != custody.Unknown:
		return err
	case len(s.report.Evidence.Unsure) > 0:
		return fault.Later.Errorf("relays that may hold parts of delivery %s do not answer", id)
	case s.report.Evidence.Unsettled:
		return fault.Later.Errorf("the record nodes may not know all relays yet, and others may hold parts of delivery %s", id)
	default:
		return fault.Later.Errorf("parts of delivery %s are damaged, and their holders may yet mend them", id)
	}
}

// fromHolders returns the first answer that a holder of lot gives.
func fromHolders[T any](s *stock, lot int, ask func(network.Peer) (T, error)) (got T, err error) {
	err = fault.Later.Errorf("no relay has lot %d", lot)
	for _, peer := range s.report.HoldersOf(lot) {
		if got, err = ask(peer); err == nil {
			break
		}
		err = fault.Later.Errorf("relay %s does not serve lot %d: %s", peer.ID.Short(), lot, err.Error())
	}
	return got, err
}

// head returns the checked hashes of a lot that some relay holds.
func (s *stock) head(ctx context.Context, lot int) (custody.Head, error) {
	if known, ok := s.heads.Load(lot); ok {
		return known.(custody.Head), nil
	}
	head, err := fromHolders(s, lot, func(peer network.Peer) (custody.Head, error) { return s.caller().Head(ctx, peer, lot) })
	if err == nil {
		s.heads.Store(lot, head)
	}
	return head, err
}

// fetch downloads a checked piece into sealed. Its errors are of class [fault.Later].
func (s *stock) fetch(ctx context.Context, lot, row int, sealed []byte) error {
	head, err := s.head(ctx, lot)
	if err != nil {
		return err
	}
	piece, err := fromHolders(s, lot, func(peer network.Peer) ([]byte, error) {
		return s.caller().Piece(ctx, peer, lot, row, head.Pieces[row])
	})
	copy(sealed, piece)
	return err
}
