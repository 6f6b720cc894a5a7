package recipient

import (
	"cmp"
	"context"
	"errors"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/remote/census"
	"baton/internal/remote/holder"
)

var errNotAtHand = errors.New("that piece is no part of this version")

// beside returns a session that downloads for s, and ends with it. It signs nothing.
func (s *session) beside(rec *record.Record, lotRoots []digest.Hash, ticket identity.Signature) *session {
	other := &session{Options: s.Options, tasks: s.tasks, named: s.named, relays: s.relays, clock: s.clock, record: rec, geometry: rec.Admitted.Geometry, lotRoots: lotRoots}
	if other.me.Ticket, other.finder = ticket, s.finder; rec.ID != s.Delivery {
		other.Delivery, other.SingleNodeRead, other.Roster = rec.ID, nil, nil
		other.finder = s.finder.copyFor(other)
		other.finder.aim(rec, ticket)
	}
	return other
}

// lender returns a session on the delivery that a patch borrows from, and the lots that the patch needs of it. It
// does without the lender's record, which the patch's recipients may have no right to read.
func (s *session) lender(ctx context.Context) (*session, delivery.LotSet, error) {
	encoded, err := s.attachment(ctx, s.record.Patch().Lender)
	if err != nil {
		return nil, delivery.LotSet{}, err
	}
	lender, err := s.record.Patch().OpenLender(s.Home.Network, s.record.Sender, encoded)
	if err != nil {
		return nil, delivery.LotSet{}, err
	}
	rec := &record.Record{ID: lender.ID, Admitted: lender.Admitted, Sender: lender.Sender, Holders: s.record.Holders, HandedOff: s.record.HandedOff}
	ticket := cmp.Or(s.me.LenderTicket, s.me.Ticket) // for a deputy, any ticket makes the relays ask whether the record vouches for the deputy
	return s.beside(rec, lender.LotRoots, ticket), lender.Lots, nil
}

// CustodyOfLots takes the census of [Custody] for some lots of a delivery of the user's own, whether or not it has
// ended. An empty set means all lots. Each is judged by whether it has so many copies.
func CustodyOfLots(ctx context.Context, opts Options, lots delivery.LotSet, copies int) (*census.Census, error) {
	s := newSession(ctx, opts)
	defer s.close()
	c, err := s.newCensus(ctx, holder.NewWindow(opts.Client.Line()))
	if err != nil {
		return nil, err
	}
	c.Only, c.Copies = lots, copies
	c.Take(ctx)
	return c, context.Cause(ctx)
}

// lendersCensus returns the census of the lots that a patch borrows. own is the patch's own census.
func (s *session) lendersCensus(ctx context.Context, own *census.Census) (*census.Census, error) {
	lender, lots, err := s.lender(ctx)
	if err != nil {
		return nil, err
	}
	return lender.borrowedCensus(own, lots), nil
}

// borrowedCensus is [session.lendersCensus], on the lender's session.
func (s *session) borrowedCensus(own *census.Census, lots delivery.LotSet) *census.Census {
	return own.OfLender(s.finder.lookup, s.record.Placement(), lots)
}
