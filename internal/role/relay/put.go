package relay

import (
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
	if size := at.delivery.Geometry.SealedBytes(); err != nil || req.ContentLength != int64(size) {
		return wire.Malformed.Refuse("a piece has " + strconv.Itoa(size) + " bytes and a signature")
	}
	in := &inbound{
		Request: req, control: http.NewResponseController(w), from: transport.Caller(req),
		lot: at.shelf.Lot(at.lot), row: at.row, signature: put.Signature,
	}
	if in.lot == nil {
		return lotstore.ErrAbsent
	}
	if in.from != at.delivery.Sender {
		return r.putFromPeer(in)
	}
	at.shelf.Touch()
	return r.putFromSender(in)
}

// putFromSender stores a piece and pushes it on, both from one buffer. The reply
// waits for the write, and not for the peers.
func (r *relay) putFromSender(in *inbound) error {
	piece, release, err := r.receive(in, r.intake, func(int) {})
	if err != nil {
		return err
	}
	var finished atomic.Bool
	releaseLast := func() {
		if finished.Swap(true) {
			release()
		}
	}
	defer releaseLast()
	r.metrics.piecesIn.WithLabelValues("sender").Inc()
	r.swarm.Push(in.Context(), in.lot, piece, releaseLast)
	return in.lot.Put(piece)
}

// putFromPeer has a gate of its own. With one for both, relays whose intake is
// full of pieces for each other would all wait.
func (r *relay) putFromPeer(in *inbound) (err error) {
	arrival, err := r.swarm.Expect(in.lot, in.row, in.from, in.abort)
	if err != nil {
		return err
	}
	defer func() { arrival.End(err) }()
	piece, release, err := r.receive(in, r.pushed, arrival.Moved)
	if err != nil {
		return err
	}
	defer release()
	r.metrics.piecesIn.WithLabelValues("peer").Inc()
	return in.lot.Put(piece)
}

// receive returns the checked piece, which holds its share of a gate until release.
func (r *relay) receive(in *inbound, g *gate, moved func(n int)) (piece *lotstore.Piece, release func(), err error) {
	leave, err := g.enter(in.Context(), in.from, r.swarm.Priority(in.lot), buffer.RoundUp(int(in.ContentLength)))
	if err != nil {
		return nil, nil, err
	}
	if piece, err = in.lot.NewPiece(in.Context(), in.row); err != nil {
		leave()
		return nil, nil, err
	}
	release = func() {
		piece.Release()
		leave()
	}
	piece.Signature = &in.signature
	if err = r.readBody(in, piece, moved); err == nil {
		err = in.lot.Check(piece)
	}
	if err != nil {
		release()
		return nil, nil, err
	}
	return piece, release, nil
}

func (r *relay) readBody(in *inbound, piece *lotstore.Piece, moved func(n int)) error {
	for chunk := range slices.Chunk(piece.Sealed, chunkBytes) {
		_ = in.control.SetReadDeadline(chunkDeadline(intakeBytes, r.node.Relay.DownloadLimit))
		for block := range slices.Chunk(chunk, lotstore.BlockBytes) {
			if in.aborted.Load() {
				return errBusy()
			}
			if _, err := io.ReadFull(in.Body, block); err != nil {
				return wire.Unavailable.Refuse("the piece did not arrive whole")
			}
			moved(len(block))
			piece.Arrived(len(block))
		}
	}
	return in.control.SetReadDeadline(time.Time{})
}
