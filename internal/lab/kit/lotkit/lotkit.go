// Package lotkit gives tests of holders what they need without a sender: a
// network whose record nodes' keys are known, signed deliveries of random
// pieces, and a disk that loses what was not synced.
package lotkit

import (
	"math/rand/v2"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/network"
	"baton/internal/core/parity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A World is a network with one record node. Equal seeds give equal worlds.
type World struct {
	Network    *network.Network
	NetworkKey *identity.Key
	RecordKey  *identity.Key
	random     *rand.ChaCha8
}

// NewWorld returns a private network whose timers are divided by scale.
func NewWorld(seed byte, scale int) *World {
	w := &World{random: rand.NewChaCha8([32]byte{seed})}
	w.NetworkKey, w.RecordKey = w.NewKey(), w.NewKey()
	w.Network = &network.Network{
		ID: w.NetworkKey.ID(), Name: "test", Records: []network.Peer{{ID: w.RecordKey.ID(), Addr: "127.0.0.1:1"}},
		Private: true, TimeScale: scale, Timers: network.DefaultTimers(scale),
	}
	return w
}

// Fill fills p with the world's next random bytes.
func (w *World) Fill(p []byte) { _, _ = w.random.Read(p) }

// NewKey returns a new identity.
func (w *World) NewKey() *identity.Key {
	var seed identity.Seed
	w.Fill(seed[:])
	return identity.FromSeed(seed)
}

// Shape returns the geometry of one full stripe.
func Shape(data, parity, rows, pieceBytes int) geometry.Geometry {
	return geometry.Geometry{
		ListingBytes: 1, ContentBytes: int64(data*rows-1) * int64(pieceBytes),
		PieceBytes: pieceBytes, Data: data, Parity: parity, StripeRows: rows,
	}
}

// A Delivery is admitted, and has all its pieces in memory.
type Delivery struct {
	*statement.Admitted
	Key    *identity.Key // the sender's
	Pieces [][][]byte    // by lot and row; a test may change them to play a bad sender
	world  *World
}

// NewDelivery returns a delivery of random pieces with true parity.
func (w *World) NewDelivery(g geometry.Geometry, copies int) *Delivery {
	return w.NewDeliveryFrom(w.NewKey(), statement.Offer{Geometry: g, Copies: copies})
}

// NewDeliveryFrom is [World.NewDelivery] for a given sender and offer.
func (w *World) NewDeliveryFrom(sender *identity.Key, offer statement.Offer) *Delivery {
	g := offer.Geometry
	d := &Delivery{Key: sender, Pieces: make([][][]byte, g.Lots()), world: w}
	grant := statement.Grant{Offer: signed.Sign(d.Key, w.Network.ID, offer)}
	grant.Votes = append(grant.Votes, signed.Sign(w.RecordKey, w.Network.ID, statement.Vote{Delivery: grant.ID(), For: digest.Hash(grant.ID())}))
	var err error
	if d.Admitted, err = grant.Open(w.Network); err != nil {
		panic(err)
	}
	code := parity.New(g)
	for stripe := range g.Stripes() {
		for range g.RowsIn(stripe) {
			row := make([][]byte, g.Width())
			for column := range row {
				row[column] = make([]byte, g.SealedBytes())
				w.Fill(row[column])
				lot := g.Lot(stripe, column)
				d.Pieces[lot] = append(d.Pieces[lot], row[column])
			}
			if err := code.Encode(row); err != nil {
				panic(err)
			}
		}
	}
	return d
}

// Signature returns the sender's signature on a piece.
func (d *Delivery) Signature(lot, row int) identity.Signature {
	piece := statement.Piece{Delivery: d.ID, Lot: lot, Row: row, Hash: merkle.Piece(d.Pieces[lot][row])}
	return signed.Sign(d.Key, d.world.Network.ID, piece).Signature
}

func (d *Delivery) hashes(lot int) (hashes []digest.Hash) {
	for _, piece := range d.Pieces[lot] {
		hashes = append(hashes, merkle.Piece(piece))
	}
	return hashes
}

// Roots returns the signed roots of a stripe.
func (d *Delivery) Roots(stripe int) signed.Message {
	roots := statement.StripeRoots{Delivery: d.ID, Stripe: stripe}
	for column := range d.Geometry.Width() {
		lot := d.Geometry.Lot(stripe, column)
		roots.Roots = append(roots.Roots, merkle.Lot(d.ID, lot, d.hashes(lot)))
	}
	return signed.Sign(d.Key, d.world.Network.ID, roots)
}

// Head returns a lot's head.
func (d *Delivery) Head(lot int) custody.Head {
	return custody.Head{Roots: d.Roots(d.Geometry.Stripe(lot)), Pieces: d.hashes(lot)}
}

// Ticket returns the sender's ticket for a recipient.
func (d *Delivery) Ticket(recipient identity.ID) identity.Signature {
	return signed.Sign(d.Key, d.world.Network.ID, statement.Ticket{Delivery: d.ID, Recipient: recipient}).Signature
}

// Release returns a valid release of the delivery.
func (d *Delivery) Release() statement.Release {
	vote := statement.ReleaseVote{Delivery: d.ID, Reason: statement.Expired}
	return statement.Release{signed.Sign(d.world.RecordKey, d.world.Network.ID, vote)}
}
