// Package holder makes a user's or a relay's calls to one holder: it audits what the holder claims, tries a fetch
// from it, and asks it to copy lots.
package holder

import (
	"bytes"
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// An Auditor asks relays what they hold of one delivery.
type Auditor struct {
	Client   *transport.Client
	Network  *network.Network
	Delivery *statement.Admitted
	Ticket   identity.Signature // a recipient's; zero for the sender or a relay
}

// An Answer is a relay's own reply, fresh and verified.
type Answer struct {
	custody.Record
	Signed    signed.Message
	Placement custody.Placement
	Draining  bool
	Filling   delivery.LotSet
	Remnants  []custody.Remnant
	// Placements are those of [wire.CustodyReply].
	Placements custody.Placements
	// Failed has the audited lots that the relay signed for and could not prove.
	Failed []int
	// StripeRoots is the sender's statement on the stripe of the first lot that it proved, if any.
	StripeRoots signed.Message
	// These are those of [wire.CustodyReply]. They are only the relay's word.
	ReadAge       *time.Duration
	Overdue       bool
	Unread        bool
	AboveCapacity bool
	Shed          delivery.LotSet

	proved excerpt // of the first spot that passed, if any
}

// Holding returns what the answer shows of relay, to be counted.
func (a Answer) Holding(relay roster.Relay) placement.Holding {
	relay.Draining = relay.Draining || a.Draining
	return placement.Holding{Relay: relay, Lots: a.Lots, Placed: a.Placement.Lots}
}

// Sources returns the lots of which the relay may give rows: the signed ones and its remnants.
func (a Answer) Sources() delivery.LotSet {
	lots := make([]int, len(a.Remnants))
	for i, remnant := range a.Remnants {
		lots[i] = remnant.Lot
	}
	return a.Lots.Union(delivery.Lots(lots...))
}

// NewNonce returns a nonce that no relay can have signed before.
func NewNonce() (nonce custody.Nonce) {
	rand.Read(nonce[:])
	return nonce
}

// Ask gets peer's record under nonce, and audits a random spot in each of at
// most [wire.MaxSpots] lots. An answer that is forged or replayed gives an
// error of class [fault.Integrity].
func (a Auditor) Ask(ctx context.Context, peer network.Peer, nonce custody.Nonce, audit ...int) (Answer, error) {
	return a.askIn(ctx, peer, nonce, audit, false)
}

// AskFull is like [Auditor.Ask], but audits no piece's last slice if that is short. It may have only a few bytes.
func (a Auditor) AskFull(ctx context.Context, peer network.Peer, nonce custody.Nonce, audit ...int) (Answer, error) {
	return a.askIn(ctx, peer, nonce, audit, true)
}

func (a Auditor) askIn(ctx context.Context, peer network.Peer, nonce custody.Nonce, audit []int, full bool) (Answer, error) {
	request := wire.CustodyRequest{Delivery: a.Delivery.ID, Ticket: a.Ticket, Nonce: nonce}
	for _, lot := range audit {
		request.Spots = append(request.Spots, a.spotIn(lot, full))
	}
	return a.ask(ctx, peer, request)
}

func (a Auditor) spotIn(lot int, full bool) custody.Spot {
	g, random := a.Delivery.Geometry, Unguessable()
	spot := custody.RandomSpot(g, lot, random)
	if full {
		spot.Slice = random.IntN(max(g.SealedBytes()/merkle.SliceBytes, 1))
	}
	return spot
}

// AskAt is [Auditor.Ask] for one given spot.
func (a Auditor) AskAt(ctx context.Context, peer network.Peer, spot custody.Spot) (Answer, error) {
	return a.ask(ctx, peer, wire.CustodyRequest{Delivery: a.Delivery.ID, Ticket: a.Ticket, Nonce: NewNonce(), Spots: []custody.Spot{spot}})
}

// AskThrough is [Auditor.Ask] for one lot by way of another relay, which can forge nothing. It is for relays.
func (a Auditor) AskThrough(ctx context.Context, via, peer network.Peer, lot int) (Answer, error) {
	spot := custody.RandomSpot(a.Delivery.Geometry, lot, Unguessable())
	request := wire.PassRequest{Holder: peer.ID, Delivery: a.Delivery.ID, Nonce: NewNonce(), Spot: spot}
	reply, err := transport.Do(ctx, a.Client, via, wire.PassCustody, request)
	if err != nil {
		return Answer{}, err
	}
	return a.open(peer, request.Custody(), reply)
}

func (a Auditor) ask(ctx context.Context, peer network.Peer, request wire.CustodyRequest) (Answer, error) {
	reply, err := transport.Do(ctx, a.Client, peer, wire.Custody, request)
	if err != nil {
		return Answer{}, err
	}
	return a.open(peer, request, reply)
}

func (a Auditor) open(peer network.Peer, request wire.CustodyRequest, reply wire.CustodyReply) (Answer, error) {
	g := a.Delivery.Geometry
	record, err := custody.Open(reply.Record, a.Network.ID, a.Delivery.ID, g.Lots())
	if err == nil && (reply.Record.Author.ID() != peer.ID || record.Nonce != request.Nonce || !reply.Filling.Below(g.Lots())) {
		err = fault.Integrity.Errorf("its custody record is not a fresh one of its own")
	}
	if err == nil && slices.ContainsFunc(reply.Remnants, func(r custody.Remnant) bool { return !g.HasPiece(r.Lot, 0) }) {
		err = fault.Integrity.Errorf("it names a damaged lot that is not of the delivery")
	}
	if err == nil {
		err = custody.CheckPlacements(a.Network.ID, a.Delivery, peer.ID, reply.Placement, reply.Placements)
	}
	if err != nil {
		return Answer{}, transport.Blame(peer, err)
	}
	answer := Answer{Record: record, Signed: reply.Record, Placement: reply.Placement, Draining: reply.Draining || reply.Overdue, Filling: reply.Filling, Remnants: reply.Remnants, ReadAge: reply.ReadAge, Overdue: reply.Overdue}
	answer.Placements, answer.Unread = custody.Placements(reply.Placements), reply.Unread
	answer.AboveCapacity, answer.Shed = reply.AboveCapacity, reply.Shed.Intersect(record.Lots)
	for i, spot := range request.Spots {
		switch {
		case !record.Lots.Has(spot.Lot):
		case i >= len(reply.Proofs) || reply.Proofs[i].Check(a.Delivery, spot) != nil:
			answer.Failed = append(answer.Failed, spot.Lot)
		case answer.proved.data == nil:
			proof := reply.Proofs[i]
			answer.StripeRoots = proof.Head.Roots
			answer.proved = excerpt{spot, bytes.Clone(merkle.OpenSlice(proof.Slice, g.SealedBytes(), spot.Slice, proof.Head.Pieces[spot.Row]))}
		}
	}
	return answer, nil
}

// Unguessable returns a source of random numbers that relays can't predict.
func Unguessable() *mathrand.Rand { return mathrand.New(unguessable{}) }

// unguessable draws from the runtime's ChaCha8 generator, which the system seeds.
type unguessable struct{}

func (unguessable) Uint64() uint64 { return mathrand.Uint64() }
