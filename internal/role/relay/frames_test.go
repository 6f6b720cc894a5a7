package relay_test

import (
	"bytes"
	"context"
	"fmt"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// A line is a test's connection to a relay.
type line struct {
	*transport.Stream
	decoder frame.Decoder
	in      []byte
}

func encode(frames ...frame.Frame) (encoded []byte) {
	for _, f := range frames {
		encoded = frame.Append(encoded, f)
	}
	return encoded
}

// dial connects to n, and says something.
func (n *node) dial(client *transport.Client, said ...[]byte) (*line, error) {
	stream, err := client.Dial(n.rig.t.Context(), n.Peer)
	if err != nil {
		return nil, err
	}
	return &line{Stream: stream}, stream.Write(append([][]byte{encode(frame.Ours())}, said...)...)
}

// await reads until done reports true, or the relay refuses something.
func (l *line) await(ctx context.Context, done func(f frame.Frame, data []byte) bool) error {
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	buffer := make([]byte, 32<<10)
	for {
		f, data, err := l.decoder.Next(&l.in)
		if refusal := refusalIn(f); refusal != nil {
			return refusal
		}
		if err != nil || f != nil && done(f, data) {
			return err
		}
		if f == nil && len(l.in) == 0 {
			n, err := l.Read(buffer)
			if l.in = buffer[:n]; n == 0 && err != nil {
				return err
			}
		}
	}
}

func refusalIn(f frame.Frame) *wire.Refusal {
	switch f := f.(type) {
	case frame.Have:
		return f.Refusal
	case frame.Lack:
		return f.Refusal
	case frame.Receipt:
		return f.Refusal
	case frame.Goodbye:
		return f.Refusal
	}
	return nil
}

// exchange says something on a new connection, and waits for the answer.
func (n *node) exchange(client *transport.Client, done func(frame.Frame, []byte) bool, said ...[]byte) error {
	l, err := n.dial(client, said...)
	if l != nil {
		defer l.Close()
	}
	if err != nil {
		return err
	}
	return l.await(n.rig.t.Context(), done)
}

func is[F frame.Frame](f frame.Frame, _ []byte) bool {
	_, ok := f.(F)
	return ok
}

// tell returns once n has read some frames.
func (p *parcel) tell(n *node, frames ...frame.Frame) error {
	return n.exchange(p.client, is[frame.Pong], encode(append(frames, frame.Ping{})...))
}

func (p *parcel) piece(lot, row int) frame.Piece {
	return frame.Piece{Lot: frame.Lot{Delivery: p.ID, Index: lot}, Row: row}
}

// placeAll returns the sender's placement of every lot on n.
func (p *parcel) placeAll(n *node) custody.Placement {
	lots := make([]int, p.Geometry.Lots())
	for lot := range lots {
		lots[lot] = lot
	}
	return custody.Place(p.Key, p.rig.Network.ID, p.ID, n.ID, delivery.Lots(lots...))
}

// hold reserves a lot, and gives the roots with it.
func (p *parcel) hold(n *node, lot int, others ...*node) error {
	reserve := frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Lots: []wire.LotOrder{{Lot: lot, Peers: peers(others...)}}}
	reserve.Placement = p.placeAll(n)
	return p.tell(n, reserve, frame.Roots{Delivery: p.ID, Signed: p.Roots(0)})
}

// put returns once the piece is written.
func (p *parcel) put(n *node, lot, row int) error { return p.putBytes(n, lot, row, p.Pieces[lot][row]) }

func (p *parcel) putBytes(n *node, lot, row int, sealed []byte) error {
	said := encode(frame.Follow{Delivery: p.ID, Lots: delivery.Lots(lot)}, frame.Put{Piece: p.piece(lot, row), Signature: p.Signature(lot, row)},
		frame.Data{Range: frame.Range{Piece: p.piece(lot, row), Length: len(sealed)}})
	return n.exchange(p.client, func(f frame.Frame, _ []byte) bool {
		have, ok := f.(frame.Have)
		return ok && have.Rows.Has(row)
	}, said, sealed)
}

func (p *parcel) have(n *node, lot int) (have frame.Have, err error) {
	err = n.exchange(p.client, func(f frame.Frame, _ []byte) (ok bool) {
		have, ok = f.(frame.Have)
		return ok
	}, encode(frame.Follow{Delivery: p.ID, Lots: delivery.Lots(lot)}))
	return have, err
}

func (p *parcel) await(n *node, lot int) {
	p.rig.t.Helper()
	eventually(p.rig.t, fmt.Sprint("lot ", lot, " is signed for"), func() bool {
		have, _ := p.have(n, lot)
		return have.Signed
	})
}

// store gives each piece of a lot to one of its holders, and waits until all have signed.
func (p *parcel) store(lot int, holders ...*node) {
	p.rig.t.Helper()
	for _, n := range holders {
		check(p.rig.t, p.hold(n, lot, holders...))
	}
	for row := range p.Pieces[lot] {
		check(p.rig.t, p.put(holders[row%len(holders)], lot, row))
	}
	for _, n := range holders {
		p.await(n, lot)
	}
}

// A request is a piece from some offset on, and the ticket to show for it, if any.
type request struct {
	lot, row, offset int
	ticket           *identity.Signature
}

func (p *parcel) want(r request) []byte {
	want := encode(frame.Want{Range: frame.Range{Piece: p.piece(r.lot, r.row), Offset: r.offset, Length: p.Geometry.SealedBytes() - r.offset}})
	if r.ticket != nil {
		return append(encode(frame.Ticket{Delivery: p.ID, Signature: *r.ticket}), want...)
	}
	return want
}

// get fails the test if the relay serves a wrong byte.
func (p *parcel) get(client *transport.Client, n *node, r request) error {
	var got []byte
	err := n.exchange(client, func(_ frame.Frame, data []byte) bool {
		got = append(got, data...)
		return r.offset+len(got) >= p.Geometry.SealedBytes()
	}, p.want(r))
	if len(got) > 0 && !bytes.HasPrefix(p.Pieces[r.lot][r.row][r.offset:], got) {
		p.rig.t.Errorf("row %d of lot %d was served with wrong bytes", r.row, r.lot)
	}
	return err
}

func (p *parcel) read(n *node, lot int) error {
	for row := range p.Pieces[lot] {
		if err := p.get(p.client, n, request{lot: lot, row: row}); err != nil {
			return err
		}
	}
	return nil
}
