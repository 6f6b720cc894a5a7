package relay

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/mech/buffer"
	"baton/internal/mech/holder"
	"baton/internal/mech/lotstore"
	"baton/internal/mech/transport"
)

// An inbound is the request that carries a piece.
type inbound struct {
	*http.Request
	control   *http.ResponseController
	from      identity.ID
	lot       *lotstore.Lot
	row       int
	signature identity.Signature
	aborted   atomic.Bool
}

func (in *inbound) abort() {
	in.aborted.Store(true)
	_ = in.control.SetReadDeadline(time.Now())
}

func (r *relay) servePut(w http.ResponseWriter, req *http.Request) error {
	at, err := r.place(req)
	if err != nil {
		return err
	}
	put, err := holder.Header[wire.PutPiece](req.Header)
	part := *cmp.Or(put.Part, &wire.Part{Of: 1})
	if err != nil || !part.Valid() {
		return wire.Malformed.Refuse("a piece has a signature, and at most " + strconv.Itoa(wire.MaxParts) + " parts")
	}
	if from, to := part.Range(at.delivery.Geometry.SealedBytes()); req.ContentLength != int64(to-from) {
		return wire.Malformed.Refuse("the body must have " + strconv.Itoa(to-from) + " bytes")
	}
	in := &inbound{
		Request: req, control: http.NewResponseController(w), from: transport.Caller(req),
		lot: at.shelf.Lot(at.lot), row: at.row, signature: put.Signature,
	}
	if in.lot == nil {
		return lotstore.ErrAbsent
	}
	if in.from != at.delivery.Sender {
		return r.putFromPeer(in, part)
	}
	if part.Of > 1 {
		return r.putPart(in, part)
	}
	lent, err := r.receive(in, r.intake, func(int) {})
	if err != nil {
		return err
	}
	return r.takeFromSender(in, lent)
}

// takeFromSender stores a piece and pushes it on, both from one buffer. The reply
// waits for the write, and not for the peers.
func (r *relay) takeFromSender(in *inbound, lent loan) error {
	if err := in.lot.Check(lent.Piece); err != nil {
		lent.release()
		return err
	}
	var finished atomic.Bool
	releaseLast := func() {
		if finished.Swap(true) {
			lent.release()
		}
	}
	defer releaseLast()
	r.metrics.piecesIn.WithLabelValues("sender").Inc()
	r.swarm.Push(in.Context(), in.lot, lent.Piece, releaseLast)
	return in.lot.Put(lent.Piece)
}

// putFromPeer has a gate of its own. With one for both, relays whose intake is
// full of pieces for each other would all wait.
func (r *relay) putFromPeer(in *inbound, part wire.Part) (err error) {
	if part.Of > 1 {
		return wire.Forbidden.Refuse("only a delivery's sender puts pieces in parts")
	}
	arrival, err := r.swarm.Expect(in.lot, in.row, in.from, in.abort)
	if err != nil {
		return err
	}
	defer func() { arrival.End(err) }()
	lent, err := r.receive(in, r.pushed, arrival.Moved)
	if err != nil {
		return err
	}
	defer lent.release()
	r.metrics.piecesIn.WithLabelValues("peer").Inc()
	return in.lot.Put(lent.Piece)
}

// A loan is a piece's buffer, and its share of a gate.
type loan struct {
	*lotstore.Piece
	leave func()
}

func (l loan) release() {
	l.Release()
	l.leave()
}

func (r *relay) borrow(ctx context.Context, in *inbound, g *gate) (loan, error) {
	a := in.lot.Admitted()
	leave, err := g.enter(ctx, r.reader(a, in.from, in.from != a.Sender), r.swarm.Priority(in.lot), buffer.RoundUp(a.Geometry.SealedBytes()))
	if err != nil {
		return loan{}, err
	}
	piece, err := in.lot.NewPiece(ctx, in.row)
	if err != nil {
		leave()
		return loan{}, err
	}
	piece.Signature = &in.signature
	return loan{piece, leave}, nil
}

// receive returns a whole piece, which is not yet checked.
func (r *relay) receive(in *inbound, g *gate, moved func(n int)) (loan, error) {
	lent, err := r.borrow(in.Context(), in, g)
	if err != nil {
		return lent, err
	}
	err = r.readBody(in, lent.Sealed, func(n int) {
		moved(n)
		lent.Arrived(n)
	})
	if err != nil {
		lent.release()
	}
	return lent, err
}

func (r *relay) readBody(in *inbound, into []byte, moved func(n int)) error {
	for chunk := range slices.Chunk(into, chunkBytes) {
		_ = in.control.SetReadDeadline(chunkDeadline(intakeBytes, r.node.Relay.DownloadLimit))
		for block := range slices.Chunk(chunk, lotstore.BlockBytes) {
			if in.aborted.Load() {
				return errBusy()
			}
			if _, err := io.ReadFull(in.Body, block); err != nil {
				return wire.Unavailable.Refuse("the piece did not arrive whole")
			}
			moved(len(block))
		}
	}
	return in.control.SetReadDeadline(time.Time{})
}
