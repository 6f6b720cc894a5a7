package holder

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/system/wait"
)

const (
	// rowsAhead pieces are put before the relay has confirmed the first. That allows 40 MB/s at 100 ms.
	rowsAhead = 4
	// partBytes of a piece go into one frame.
	partBytes = 256 << 10
)

var errStalled = errors.New("it takes no more of the lot")

// A Filling is one lot on its way to one relay.
type Filling struct {
	Lot  int
	Head custody.Head
	// Placement is the sender's for that relay. If it is zero, the lot is a gift: see [wire.Give].
	Placement custody.Placement
	// From are the holders from which the relay copies the lot, if Piece is nil.
	From []network.Peer
	// Piece writes a sealed piece into a buffer of its size, and returns the sender's signature, or zero for a gift.
	Piece func(ctx context.Context, row int, sealed []byte) (identity.Signature, error)
	// Patience is how long the relay may show no progress.
	Patience time.Duration
	// Moved is told how many rows the relay has, whenever it takes bytes. An error ends the filling.
	Moved func(rows int) error
}

// Fill returns once peer says that it has signed for the lot. It puts only the rows that peer lacks.
func (a Auditor) Fill(ctx context.Context, peer network.Peer, f Filling) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p := &putter{
		Filling: f, name: frame.Lot{Delivery: a.Delivery.ID, Index: f.Lot}, pieceBytes: a.Delivery.Geometry.SealedBytes(),
		all: delivery.FirstRows(a.Delivery.Geometry.LotRows(f.Lot)), queue: make(chan int, rowsAhead),
	}
	p.stall = time.AfterFunc(f.Patience, func() {
		if !p.making.Load() {
			cancel(errStalled)
		}
	})
	defer p.stall.Stop()
	t, err := a.begin(ctx, peer, f)
	if err == nil {
		defer t.close()
		tasks.Go(func() { cancel(p.write(ctx, t)) })
		err = p.follow(ctx, t)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// begin has the relay set the lot aside, and returns a talk on which it tells the lot's state.
func (a Auditor) begin(ctx context.Context, peer network.Peer, f Filling) (*talk, error) {
	id := a.Delivery.ID
	if !f.Placement.IsZero() {
		return a.talk(ctx, peer,
			frame.Reserve{Delivery: id, Grant: &a.Delivery.Grant, Lots: []wire.LotOrder{{Lot: f.Lot, Peers: f.From}}, Placement: f.Placement},
			frame.Roots{Delivery: id, Stripe: a.Delivery.Geometry.Stripe(f.Lot), Signed: f.Head.Roots})
	}
	if _, err := transport.Do(ctx, a.Client, peer, wire.Give, wire.GiftRequest{Grant: a.Delivery.Grant, Ticket: a.Ticket, Lot: f.Lot, Head: f.Head}); err != nil {
		return nil, err
	}
	return a.talk(ctx, peer, frame.Follow{Delivery: id, Lots: delivery.Lots(f.Lot)})
}

// A putter is the state of one call of [Auditor.Fill].
type putter struct {
	Filling
	name       frame.Lot
	pieceBytes int
	all        delivery.RowSet
	queue      chan int // the rows to write
	stall      *time.Timer
	making     atomic.Bool // the relay waits for the caller's own disk

	held, out delivery.RowSet // the rows that the relay has, and those on their way
	acked     int64
}

// follow reads the relay's answers, and queues the rows that it lacks.
func (p *putter) follow(ctx context.Context, t *talk) error {
	for {
		next, _, err := t.next()
		switch f := next.(type) {
		case frame.Have:
			if f.Refusal != nil {
				return f.Refusal
			} else if f.Signed {
				return nil
			} else if gained := f.Rows.Intersect(p.all).Without(p.held); gained.Len() > 0 {
				p.held, p.out = p.held.Union(gained), p.out.Without(gained)
				err = p.moved()
			}
		case frame.Ack:
			if f.Bytes > p.acked && f.Bytes <= int64(p.held.Len()+rowsAhead)*int64(p.pieceBytes) { // a row that is put again is no progress
				p.acked, err = f.Bytes, p.moved()
			}
		case frame.Lack:
			if f.Refusal == nil || f.Refusal.Code != wire.Busy {
				return cmp.Or(f.Refusal, wire.Unavailable.Refuse("it gives no reason"))
			} else if p.out.Has(f.Range.Row) {
				p.out.Remove(f.Range.Row)
				err = wait.Sleep(ctx, busyPause)
			}
		default:
			if err == nil {
				continue
			}
		}
		if err = cmp.Or(err, p.queueRows(ctx)); err != nil {
			return err
		}
	}
}

func (p *putter) moved() error {
	p.stall.Reset(p.Patience)
	return p.Moved(p.held.Len())
}

func (p *putter) queueRows(ctx context.Context) error {
	for row := range p.all.Without(p.held).Without(p.out).All() {
		if p.Piece == nil || p.out.Len() == rowsAhead {
			break
		}
		select {
		case p.queue <- row:
			p.out.Add(row)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// write puts the queued rows until ctx ends.
func (p *putter) write(ctx context.Context, t *talk) error {
	var sealed []byte
	for made := (delivery.RowSet{}); ; {
		var row int
		select {
		case row = <-p.queue:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if sealed == nil {
			sealed = make([]byte, p.pieceBytes)
		}
		p.making.Store(!made.Has(row))
		signature, err := p.Piece(ctx, row, sealed)
		if !made.Has(row) {
			made.Add(row)
			p.stall.Reset(p.Patience)
			p.making.Store(false)
		}
		piece := frame.Piece{Lot: p.name, Row: row}
		head := frame.Append(nil, frame.Put{Piece: piece, Signature: signature})
		for at := 0; at < len(sealed) && err == nil; at, head = at+partBytes, nil {
			part := frame.Range{Piece: piece, Offset: at, Length: min(partBytes, len(sealed)-at)}
			err = t.stream.Write(frame.Append(head, frame.Data{Range: part}), sealed[at:part.End()])
		}
		if err != nil {
			return err
		}
	}
}
