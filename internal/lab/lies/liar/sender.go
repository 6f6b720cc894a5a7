package liar

import (
	"context"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/crypt"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/lab/lies/front"
	"baton/internal/system/progress"
)

const copies = 3

// A user is a member who cheats.
type user struct{ *front.Actor }

func newUser(h *home.Home) (user, error) {
	a, err := front.NewActor(h.Key, h.Network, h.Member)
	return user{a}, err
}

// A swindle is one send. It is the shortest way through the protocol: all is in
// memory, every holder gets every piece from the sender, and none is replaced.
type swindle struct {
	user
	*plot
	a        *statement.Admitted
	key      crypt.Key
	lots     [][][]byte
	lotRoots []digest.Hash
	roots    []signed.Message
}

// Send hands off a small file to the relays with every signature in order, but
// cheats in what only recipients can see.
func Send(ctx context.Context, h *home.Home, cheat, path string, to []identity.ID, tracker *progress.Tracker) (delivery.ID, error) {
	spoil, err := choose(cheats, cheat)
	if err != nil {
		return delivery.ID{}, err
	}
	s := new(swindle)
	if s.plot, err = newPlot(path); err != nil {
		return delivery.ID{}, err
	}
	if s.user, err = newUser(h); err != nil {
		return delivery.ID{}, err
	}
	defer s.Close()
	spoil(s.plot)
	if err := s.offer(ctx, tracker); err != nil {
		return delivery.ID{}, err
	}
	naming, err := progress.Await(ctx, tracker, func() (proposal, error) { return s.naming(ctx, to) })
	if err != nil {
		return s.a.ID, err
	}
	if err := tracker.Retry(ctx, func() error { return s.propose(ctx, naming) }); err != nil {
		return s.a.ID, err
	}
	if err := s.handOff(ctx, tracker); err != nil || !s.floods {
		return s.a.ID, err
	}
	return s.a.ID, s.flood(ctx)
}

// flood stores more copies than were admitted. Each placement names one lot, so as to hide the others.
func (s *swindle) flood(ctx context.Context) error {
	return everyRelay(ctx, s.Actor, func(relay roster.Relay) {
		for lot := range s.lots {
			_, _ = s.give(ctx, relay, []int{lot}, front.NewNonce()) // a refusal is the relay's right
		}
	})
}

func (s *swindle) offer(ctx context.Context, tracker *progress.Tracker) error {
	g, err := s.geometry()
	if err != nil {
		return err
	}
	offer := statement.Offer{Geometry: g, Copies: copies, Member: s.Member.Unnamed()}
	rand.Read(offer.Salt[:])
	s.key = crypt.PackageKey(s.Key, offer.Salt)
	offer.PackageKey, offer.ListingKey = s.key.Commitment(), s.key.Listing().Commitment()
	grant, err := progress.Await(ctx, tracker, func() (statement.Grant, error) { return s.Records.Admit(ctx, s.Sign(offer)) })
	if err != nil {
		return err
	}
	s.a = grant.Trust(s.Network, offer)
	if s.lots, err = s.pieces(g, s.key); err != nil {
		return err
	}
	for lot, pieces := range s.lots {
		var hashes []digest.Hash
		for _, sealed := range pieces {
			hashes = append(hashes, merkle.Piece(sealed))
		}
		s.lotRoots = append(s.lotRoots, merkle.Lot(s.a.ID, lot, hashes))
	}
	for roots := range slices.Chunk(s.lotRoots, g.Width()) {
		s.roots = append(s.roots, s.Sign(statement.StripeRoots{Delivery: s.a.ID, Stripe: len(s.roots), Roots: roots}))
	}
	return tracker.Retry(ctx, func() error { return s.Records.Confirm(ctx, grant) })
}

type proposal struct {
	statements  []signed.Message
	attachments [][]byte
}

func (p *proposal) attach(data []byte) digest.Hash {
	p.attachments = append(p.attachments, data)
	return statement.AttachmentHash(data)
}

func (s *swindle) propose(ctx context.Context, p proposal) error {
	return s.Records.Propose(ctx, s.a.ID, p.statements, p.attachments)
}

func (s *swindle) naming(ctx context.Context, to []identity.ID) (p proposal, _ error) {
	for i, id := range to {
		public, err := s.Records.User(ctx, id)
		if err != nil {
			return p, err
		}
		keys := []crypt.Key{s.key, s.key.Listing()}
		if s.otherKey != nil && i == len(to)-1 {
			keys[0] = *s.otherKey
		}
		var hashes []digest.Hash
		for _, key := range keys {
			wrapped, err := key.Wrap(public.Public, s.a.ID)
			if err != nil {
				return p, err
			}
			hashes = append(hashes, p.attach(wrapped))
		}
		ticket := s.Sign(statement.Ticket{Delivery: s.a.ID, Recipient: id}).Signature
		named := statement.Recipient{ID: id, Ticket: ticket, PackageKey: hashes[0], ListingKey: hashes[1]}
		p.statements = append(p.statements, s.Sign(statement.Recipients{Delivery: s.a.ID, Seq: 1, From: s.Member.Name, Named: []statement.Recipient{named}}))
	}
	return p, nil
}

func (s *swindle) handOff(ctx context.Context, tracker *progress.Tracker) error {
	relays, err := progress.Await(ctx, tracker, func() (*roster.Roster, error) { return s.Roster(ctx) })
	if err != nil {
		return err
	}
	placer := placement.New(placement.Config{Geometry: s.a.Geometry, Copies: copies}, relays, mathrand.New(mathrand.NewPCG(1, 2)))
	held := map[roster.Relay][]int{}
	for i := range copies * len(s.lots) {
		relay, err := placer.Pick(i / copies)
		if err != nil {
			return err
		}
		held[relay] = append(held[relay], i/copies)
	}
	call := custody.RollCall{Nonce: front.NewNonce(), Share: placer.Share()}
	var receipts []signed.Message
	for relay, lots := range held {
		receipt, err := progress.Await(ctx, tracker, func() (signed.Message, error) { return s.give(ctx, relay, lots, call.Nonce) })
		if err != nil {
			return err
		}
		receipts, call.Receipts = append(receipts, receipt), append(call.Receipts, custody.Receipt{Addr: relay.Addr, Record: receipt})
		call.Placements = append(call.Placements, custody.Place(s.Key, s.Network.ID, s.a.ID, relay.ID, delivery.Lots(lots...)))
	}
	var p proposal
	root := merkle.Root(s.a.ID, s.lotRoots)
	p.statements = []signed.Message{
		s.Sign(statement.Seal{Delivery: s.a.ID, Seq: 2, Root: root, LotRoots: p.attach(digest.Join(s.lotRoots))}),
		s.Sign(statement.Certificate{Delivery: s.a.ID, Seq: 3, Root: root, Receipts: p.attach(codec.Encode(call))}),
	}
	if err := tracker.Retry(ctx, func() error { return s.propose(ctx, p) }); err != nil {
		return err
	}
	return tracker.Retry(ctx, func() error { return s.Publish(ctx, relays, s.a, receipts) })
}

// give puts lots on relay, and returns its receipt once it has signed for them.
func (s *swindle) give(ctx context.Context, relay roster.Relay, lots []int, nonce custody.Nonce) (none signed.Message, _ error) {
	if _, err := s.Reserve(ctx, relay.Peer(), front.Reservation{Grant: s.a.Grant, Lots: lots, Roots: s.roots}); err != nil {
		return none, err
	}
	for _, lot := range lots {
		for row, sealed := range s.lots[lot] {
			if err := s.PutPiece(ctx, relay.Peer(), s.a.ID, lot, row, sealed); err != nil {
				return none, err
			}
		}
	}
	held, receipt, err := s.Probe(ctx, relay.Peer(), s.a, nonce)
	if err == nil && delivery.Lots(lots...).Without(held).Len() > 0 {
		err = fault.Later.Errorf("%s has yet to sign", relay.ID.Short())
	}
	return receipt, err
}
