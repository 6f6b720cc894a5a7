// Package babble has a modelled peer say well-formed frames with arbitrary fields, in
// arbitrary order. Most fields are close to what was just said, so they get past the first checks.
package babble

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/lab/seeded/world"
)

// A Babbler makes up frames about one delivery.
type Babbler struct {
	Rand     *rand.Rand
	Delivery delivery.ID
	Geometry geometry.Geometry
	Grant    *statement.Grant
	Peers    []network.Peer

	recent  []frame.Range
	buffers machine.Buffer
}

// spoiling is the job of putting false bytes of a range at the start of a buffer, at once.
type spoiling struct {
	machine.Work
	Buffer machine.Buffer
	Range  frame.Range
}

// Beside returns do for a node that babbles.
func Beside(n *world.Node, do func(machine.Job)) func(machine.Job) {
	return func(job machine.Job) {
		if spoil, ok := job.(spoiling); ok {
			n.Buffer(spoil.Buffer).Put(0, spoil.Range, false)
		} else {
			do(job)
		}
	}
}

// Interject adds made-up frames to one in so many of the steps in which a machine got a frame.
func (b *Babbler) Interject(event machine.Event, oneIn int, out *machine.Effects) {
	got, ok := event.(machine.Got)
	if !ok {
		return
	}
	switch f := got.Frame.(type) {
	case frame.Want:
		b.note(f.Range)
	case frame.Data:
		b.note(f.Range)
	case frame.Reserve:
		b.Delivery = f.Delivery
		for _, order := range f.Lots {
			b.note(frame.Range{Piece: frame.Piece{Lot: frame.Lot{Delivery: f.Delivery, Index: order.Lot}}, Length: b.Geometry.SealedBytes()})
		}
	}
	for n := 1 + b.Rand.IntN(4); n > 0 && b.Rand.IntN(oneIn) == 0; n-- {
		b.say(got.Conn, b.Frame(), out)
	}
}

// say sends a Data with false bytes, from a buffer whose number no machine reaches.
func (b *Babbler) say(conn machine.Conn, f frame.Frame, out *machine.Effects) {
	data, ok := f.(frame.Data)
	if !ok {
		out.Add(machine.Send{Conn: conn, Frame: f})
		return
	}
	b.buffers++
	buffer := 1<<40 + b.buffers
	out.Add(machine.Lend{Buffer: buffer, Bytes: data.Range.Length})
	out.Add(spoiling{Buffer: buffer, Range: data.Range})
	out.Add(machine.SendData{Conn: conn, Range: data.Range, From: buffer})
	out.Add(machine.Return{Buffer: buffer})
}

func (b *Babbler) note(r frame.Range) {
	const most = 8
	b.recent = append(b.recent[max(0, len(b.recent)+1-most):], r)
}

func oneOf[T any](b *Babbler, choices ...T) T { return choices[b.Rand.IntN(len(choices))] }

// Frame returns any frame that a machine can get.
func (b *Babbler) Frame() frame.Frame {
	r, signature := b.span(), identity.Signature{byte(b.Rand.IntN(2))}
	id := r.Lot.Delivery
	row := frame.Row{Delivery: id, Stripe: oneOf(b, 0, 0, b.Geometry.Stripe(r.Lot.Index), -1), Index: oneOf(b, r.Row, r.Row, r.Row, -1)}
	return oneOf[frame.Frame](b,
		frame.Ping{}, frame.Pong{},
		frame.Ticket{Delivery: id, Signature: signature},
		frame.Want{Range: r, Priority: wire.Priority(b.Rand.IntN(int(wire.Endangered) + 1))},
		frame.Data{Range: r},
		frame.Cancel{Piece: r.Piece},
		frame.Lack{Range: r, Refusal: b.refusal()},
		frame.WantHashes{Lot: r.Lot, Roots: oneOf(b, true, false)},
		frame.Hashes{Lot: r.Lot, Pieces: make([]digest.Hash, b.Rand.IntN(b.Geometry.StripeRows+2)), Roots: oneOf(b, nil, &signed.Message{}), Refusal: b.refusal()},
		frame.Reserve{Delivery: id, Grant: oneOf(b, nil, b.Grant, b.Grant), Lots: []wire.LotOrder{{Lot: oneOf(b, r.Lot.Index, r.Lot.Index, r.Lot.Index, -1), Peers: b.Peers[b.Rand.IntN(len(b.Peers)+1):]}}},
		frame.Roots{Delivery: id, Stripe: b.Rand.IntN(b.Geometry.Stripes()+2) - 1},
		frame.Forget{Delivery: id, Lots: b.lots()},
		frame.Put{Piece: r.Piece, Signature: signature},
		frame.Ack{Bytes: oneOf(b, 0, int64(r.End()), 1<<62)},
		frame.Credit{Delivery: id, Bytes: oneOf(b, 0, r.Length, 1<<31-1)},
		frame.Roll{Delivery: id, Lots: b.lots(), Spots: []custody.Spot{{Lot: r.Lot.Index, Row: r.Row, Slice: oneOf(b, 0, 0, -1, 1<<30)}}},
		frame.Receipt{Delivery: id, Proofs: make([][]byte, b.Rand.IntN(3)), Draining: b.Rand.IntN(8) == 0, Refusal: b.refusal()},
		frame.Follow{Delivery: id, Lots: b.lots()},
		frame.Have{Lot: r.Lot, Rows: b.rows(), Coming: b.rows(), Signed: b.Rand.IntN(4) == 0, Refusal: b.refusal()},
		frame.Vouch{Piece: r.Piece, Signature: signature},
		b.build(row), frame.Scrap{Row: row},
		frame.Decline{Row: row, Refusal: b.refusal()},
		frame.Await{Piece: r.Piece, Builder: b.relay()},
	)
}

func (b *Babbler) relay() identity.ID {
	return oneOf(b, append(slices.Clone(b.Peers), network.Peer{})...).ID
}

func (b *Babbler) build(row frame.Row) frame.Build {
	g, signature := b.Geometry, identity.Signature{byte(b.Rand.IntN(3))}
	order := frame.Build{Row: row, Signatures: slices.Repeat([]identity.Signature{signature}, oneOf(b, g.Parity, g.Parity, 0, 1))}
	for column := range oneOf(b, g.Data, g.Data, 1, g.Width()) {
		order.Inputs = append(order.Inputs, frame.Input{Column: column, Holders: []identity.ID{b.relay(), b.relay()}, Have: oneOf(b, 1, 2, 0, -1, 9)})
	}
	return order
}

func (b *Babbler) span() frame.Range {
	g := b.Geometry
	r := frame.Range{Piece: frame.Piece{Lot: frame.Lot{Delivery: b.Delivery, Index: b.Rand.IntN(g.Lots())}, Row: b.Rand.IntN(g.StripeRows)}, Length: g.SealedBytes()}
	if len(b.recent) > 0 && b.Rand.IntN(4) > 0 {
		r = oneOf(b, b.recent...)
	}
	b.note(r)
	switch b.Rand.IntN(16) {
	case 0:
		r.Lot.Delivery[0]++
	case 1:
		r.Lot.Index = oneOf(b, g.Lots(), delivery.MaxLots-1)
	case 2:
		r.Row = oneOf(b, b.Rand.IntN(g.StripeRows), delivery.MaxRows-1)
	case 3:
		r.Offset = b.Rand.IntN(g.SealedBytes() + 2)
	case 4, 5:
		r.Length = 1 + b.Rand.IntN(r.Length+1)
	case 6:
		cut := b.Rand.IntN(r.Length)
		r.Offset, r.Length = r.Offset+cut, r.Length-cut
	}
	return r
}

func (b *Babbler) lots() delivery.LotSet {
	lots := []int{b.span().Lot.Index}
	for lot := range oneOf(b, 0, 0, 0, b.Geometry.Lots(), wire.MaxOrders+1) {
		lots = append(lots, lot)
	}
	return delivery.Lots(lots...)
}

func (b *Babbler) rows() delivery.RowSet {
	return delivery.FirstRows(oneOf(b, 0, b.Rand.IntN(b.Geometry.StripeRows+1), delivery.MaxRows))
}

func (b *Babbler) refusal() *wire.Refusal {
	if oneOf(b, true, false) {
		return nil
	}
	code := oneOf(b, wire.Unknown, wire.Conflict, wire.Busy, wire.Full, wire.Forbidden, wire.Released, "new")
	return &wire.Refusal{Code: code, RetryAfter: oneOf(b, 0, -time.Hour, 1<<62)}
}
