package statement

import (
	"cmp"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// A Grant is an offer and a quorum of votes for it. It shows a relay that the
// delivery was admitted, with no call to a record node.
type Grant struct {
	_     struct{} `cbor:",toarray"`
	Offer signed.Message
	Votes codec.List[signed.Message]
}

// ID returns the id of the delivery that g claims to admit.
func (g Grant) ID() delivery.ID { return delivery.ID(g.Offer.Hash()) }

// Admitted is a verified [Grant]. Its methods verify everything else that the sender signs for relays.
type Admitted struct {
	Offer
	ID      delivery.ID
	Sender  identity.ID
	Grant   Grant
	network identity.ID
}

// OpenOffer verifies an offer and checks it against the format's limits.
func OpenOffer(m signed.Message, net *network.Network) (Offer, error) {
	offer, err := signed.Open[Offer](m, net.ID)
	if err != nil {
		return Offer{}, err
	}
	if err := offer.checkFormat(); err != nil {
		return Offer{}, err
	}
	if offer.Copies < 1 || offer.Copies > MaxCopies || offer.Expires < 0 || offer.Keep < 0 {
		return Offer{}, fault.Integrity.Errorf("an offer asks for 1 to %d copies and no negative time", MaxCopies)
	}
	return offer, cmp.Or(offer.Geometry.Validate(), fault.Integrity.Wrap(offer.Holders.Check()))
}

// Open checks g. The result's grant has only the votes that count, so whoever
// passed it on can't have made it large.
func (g Grant) Open(net *network.Network) (*Admitted, error) {
	offer, err := OpenOffer(g.Offer, net)
	if err != nil {
		return nil, err
	}
	want := Vote{Delivery: g.ID(), For: digest.Hash(g.ID()), Epoch: VotedIn(g.Votes)}
	voters, err := offer.Voters(net, want.Epoch)
	if err != nil {
		return nil, err
	}
	if g.Votes, err = quorumOf(voters, g.Votes, func(v Vote) bool { return v == want }); err != nil {
		return nil, err
	}
	return g.Trust(net, offer), nil
}

// Voters returns the network as it was in an epoch. It fails if that epoch's nodes may not vote on the offer's delivery.
func (o Offer) Voters(net *network.Network, in Epoch) (*network.Network, error) {
	if in < o.Epoch {
		return nil, fault.Integrity.Errorf("the record nodes of epoch %d have no say on a delivery of epoch %d", in, o.Epoch)
	}
	return net.At(in)
}

// Trust is like [Grant.Open], for a grant that was checked earlier, and whose offer
// the caller has decoded.
func (g Grant) Trust(net *network.Network, offer Offer) *Admitted {
	return &Admitted{Offer: offer, ID: g.ID(), Sender: g.Offer.Author.ID(), Grant: g, network: net.ID}
}

// A Ticket lets one recipient read a delivery from relays. Only its signature is sent, since the reader can
// rebuild the body.
type Ticket struct {
	_         struct{} `cbor:",toarray"`
	Delivery  delivery.ID
	Recipient identity.ID
}

// A Piece vouches for a piece whose lot has no root yet. Only its signature is sent.
type Piece struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Lot, Row int
	Hash     digest.Hash
}

// StripeRoots are the roots of one stripe's lots, by column. Each holder keeps
// them with its lot, so a lost lot can be rebuilt and checked before the seal.
type StripeRoots struct {
	_        struct{} `cbor:",toarray"`
	Delivery delivery.ID
	Stripe   int
	Roots    codec.List[digest.Hash]
}

// Kind implements [signed.Body].
func (Ticket) Kind() signed.Kind { return "ticket" }

// Kind implements [signed.Body].
func (Piece) Kind() signed.Kind { return "piece" }

// Kind implements [signed.Body].
func (StripeRoots) Kind() signed.Kind { return "stripe" }

// CheckTicket reports whether the sender named recipient.
func (a *Admitted) CheckTicket(recipient identity.ID, sig identity.Signature) error {
	return a.CheckTicketBy(a.Grant.Offer.Author, recipient, sig)
}

// CheckTicketBy reports whether author named recipient. Relays accept only the sender's tickets.
func (a *Admitted) CheckTicketBy(author identity.Card, recipient identity.ID, sig identity.Signature) error {
	return signed.Attach(author, Ticket{Delivery: a.ID, Recipient: recipient}, sig).Verify(a.network)
}

// CheckPiece reports whether the sender signed the piece with hash for its place.
func (a *Admitted) CheckPiece(lot, row int, hash digest.Hash, sig identity.Signature) error {
	return signed.Attach(a.Grant.Offer.Author, Piece{Delivery: a.ID, Lot: lot, Row: row, Hash: hash}, sig).Verify(a.network)
}

// OpenRoots checks that m holds the sender's roots for a stripe of this delivery.
func (a *Admitted) OpenRoots(m signed.Message) (StripeRoots, error) {
	roots, err := signed.OpenFrom[StripeRoots](m, a.network, a.Sender)
	if err != nil {
		return StripeRoots{}, err
	}
	g := a.Geometry
	if roots.Delivery != a.ID || roots.Stripe < 0 || roots.Stripe >= g.Stripes() || len(roots.Roots) != g.Width() {
		return StripeRoots{}, fault.Integrity.Errorf("the signed roots fit no stripe of delivery %s", a.ID.Short())
	}
	return roots, nil
}
