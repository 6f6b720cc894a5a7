// Package frame defines the messages (frames) that users and relays exchange while pieces move. Either end of a
// connection may send any frame, whoever dialled.
package frame

import (
	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// A Frame is one of the types in this package.
type Frame interface{ isFrame() }

// A Lot names a lot of some delivery.
type Lot struct {
	Delivery delivery.ID
	Index    int
}

// A Piece names a sealed piece.
type Piece struct {
	Lot Lot
	Row int
}

// A Range is some bytes of a sealed piece.
type Range struct {
	Piece
	Offset, Length int
}

// End returns the offset after r.
func (r Range) End() int { return r.Offset + r.Length }

// These frames show that a peer is alive. A frozen process keeps its connections, but answers no ping.
type (
	// Ping asks for a [Pong] with the same number.
	Ping struct{ Number uint32 }
	// Pong answers a [Ping].
	Pong struct{ Number uint32 }
)

// Recipients and holders fetch pieces with these frames. Every byte of a [Want] is answered once, on its
// connection and in rising order: by [Data], or for all the rest by a [Lack]. Wants of one priority are answered
// in order, except those that wait for their piece.
type (
	// Ticket shows that the sender named the caller as a recipient, for all that follows on the connection.
	Ticket struct {
		Delivery  delivery.ID
		Signature identity.Signature
	}
	// Want asks for a range. It may name a piece that a [Have] showed as coming.
	Want struct {
		Range    Range
		Priority wire.Priority // a relay's claim; a recipient's is always Receiving
	}
	// Data is followed by the bytes of its range.
	Data struct{ Range Range }
	// Cancel takes back what is left of a piece's wants on this connection, or a [Put].
	Cancel struct{ Piece Piece }
	// Lack ends a [Want] early, or refuses a [Put].
	Lack struct {
		Range Range
		// Refusal is nil after a Cancel. To a Want, wire.Unknown says that the relay
		// lacks the lot, and wire.Conflict that its copy of this piece is damaged.
		Refusal *wire.Refusal
	}

	// WantHashes asks for the [Hashes] of a lot that is signed for.
	WantHashes struct {
		Lot   Lot
		Roots bool // the asker lacks the lot's root
	}
	// Hashes are a lot's piece hashes, or why there are none.
	Hashes struct {
		Lot     Lot
		Pieces  codec.List[digest.Hash]
		Roots   *signed.Message // statement.StripeRoots
		Refusal *wire.Refusal
	}
)

// The sender places lots with these frames. It need not wait for an answer before it goes on.
type (
	// Reserve asks a relay to hold lots, and names their other holders. Repeating it replaces the list of other
	// holders. Each lot is answered by a [Have], and from then on as after a [Follow]. A refusal of the whole
	// frame comes for the first lot alone, and ends the connection.
	Reserve struct {
		Delivery  delivery.ID
		Grant     *statement.Grant // needed only in a connection's first Reserve for the delivery
		Lots      codec.List[wire.LotOrder]
		Placement custody.Placement // all that is placed on the relay, Lots included
	}
	// Roots gives a stripe's signed lot roots, to the lots that are reserved by then. A holder that is still far
	// from whole passes them on to the others, which spares the sender's uplink.
	Roots struct {
		Delivery delivery.ID
		Stripe   int
		Signed   signed.Message // statement.StripeRoots
	}
	// Forget gives up lots that are not yet signed for.
	Forget struct {
		Delivery delivery.ID
		Lots     delivery.LotSet
	}
	// Put comes before the [Data] of a piece that was not asked for, on each
	// connection that carries some of it. The lot's [Reserve] must have come, so on a
	// new connection it is repeated. A [Lack] of the whole piece refuses it.
	Put struct {
		Piece     Piece
		Signature identity.Signature // on statement.Piece
	}
	// Ack counts the bytes of put pieces that have arrived on this connection, kept or not.
	Ack struct{ Bytes int64 }
	// Credit says how many bytes of pieces a sender may have put and not yet seen in a [Have].
	// It answers a Reserve, and comes again when it changes. Until then it is one piece.
	// At 0 the relay is well but overloaded, and the sender waits.
	Credit struct {
		Delivery delivery.ID
		Bytes    int
	}

	// Roll asks for a [Receipt] as soon as none of Lots is filling. It replaces the connection's last Roll for the delivery.
	Roll struct {
		Delivery delivery.ID
		Nonce    custody.Nonce
		Lots     delivery.LotSet
		Spots    codec.List[custody.Spot] // whose slices are of merkle.ChunkBytes
	}
	// Receipt answers a [Roll].
	Receipt struct {
		Delivery delivery.ID
		Record   signed.Message     // custody.Record
		Proofs   codec.List[[]byte] // for each spot from merkle.ProveChunk, or empty
		Draining bool
		Refusal  *wire.Refusal
	}
)

// The sender and a lot's other holders follow the state of the lot with these frames.
type (
	// Follow asks for a [Have] of each of these lots now, and whenever it changes.
	// It adds to what the connection follows. A lot that is signed for stays followed.
	// A refusal of the whole delivery comes for the first lot alone.
	Follow struct {
		Delivery delivery.ID
		Lots     delivery.LotSet
	}
	// Have is the state of one lot on a relay.
	Have struct {
		Lot     Lot
		Rows    delivery.RowSet // checked and written
		Coming  delivery.RowSet // rows on their way from the sender; the sender itself is not told of them
		Signed  bool            // whole, checked and synced
		Rooted  bool            // it has the stripe's [Roots]
		Alone   bool            // none of the other holders follows it, so a piece would go no further
		Refusal *wire.Refusal   // why the relay neither holds nor fills it
	}
	// Vouch carries the sender's signature on a piece. A holder sends it to a relay before the first [Data] of a
	// wanted range, if it has the signature. Otherwise the holder has the lot's [Hashes].
	Vouch struct {
		Piece     Piece
		Signature identity.Signature // the sender's, on statement.Piece
	}
)

func (Ping) isFrame()       {}
func (Pong) isFrame()       {}
func (Ticket) isFrame()     {}
func (Want) isFrame()       {}
func (Data) isFrame()       {}
func (Cancel) isFrame()     {}
func (Lack) isFrame()       {}
func (WantHashes) isFrame() {}
func (Hashes) isFrame()     {}
func (Reserve) isFrame()    {}
func (Roots) isFrame()      {}
func (Forget) isFrame()     {}
func (Put) isFrame()        {}
func (Ack) isFrame()        {}
func (Credit) isFrame()     {}
func (Roll) isFrame()       {}
func (Receipt) isFrame()    {}
func (Follow) isFrame()     {}
func (Have) isFrame()       {}
func (Vouch) isFrame()      {}
