package liar

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/front"
	"baton/internal/mech/holder"
	"baton/internal/mech/progress"
	"baton/internal/mech/transport"
)

const (
	getPiece = http.MethodGet + " " + wire.PiecePattern
	putPiece = http.MethodPut + " " + wire.PiecePattern

	// A trickle is never silent for long, and moves 1,000 bytes a second.
	dripBytes = 100
	dripEvery = 100 * time.Millisecond
)

// deny signs and passes every audit, and gives no piece to anyone.
func deny(l *liar) { l.refuse(getPiece, wire.Busy.Refuse("ask again soon")) }

// discard signs fresh receipts for lots of which it can show nothing.
func discard(l *liar) {
	l.refuse(getPiece, wire.Unknown.Refuse("the relay does not have it"))
	bend(l, wire.Custody, func(_ identity.ID, _ wire.CustodyRequest, reply *wire.CustodyReply) { clear(reply.Proofs) })
}

// garble flips a bit in every piece and every audited slice.
func garble(l *liar) {
	l.mux.HandleFunc(getPiece, func(w http.ResponseWriter, r *http.Request) {
		l.pass(front.Rewriter{ResponseWriter: w, Rewrite: func(p []byte) (int, error) { return w.Write(flipped(p)) }}, r)
	})
	bend(l, wire.Custody, func(_ identity.ID, _ wire.CustodyRequest, reply *wire.CustodyReply) {
		for i := range reply.Proofs {
			reply.Proofs[i].Slice = flipped(reply.Proofs[i].Slice)
		}
	})
}

func flipped(data []byte) []byte {
	data = slices.Clone(data)
	if len(data) > 0 {
		data[rand.IntN(len(data))] ^= 1 << rand.IntN(8)
	}
	return data
}

// trickle takes lots at full speed, and gives pieces and audits drop by drop.
func trickle(l *liar) {
	drip := func(w http.ResponseWriter, r *http.Request) {
		l.pass(front.Rewriter{ResponseWriter: w, Rewrite: func(p []byte) (written int, err error) {
			for drop := range slices.Chunk(p, dripBytes) {
				if _, err := w.Write(drop); err != nil {
					return written, err
				}
				written += len(drop)
				_ = http.NewResponseController(w).Flush() // the next write tells
				if err := progress.Sleep(r.Context(), dripEvery); err != nil {
					return written, err
				}
			}
			return written, nil
		}}, r)
	}
	l.mux.HandleFunc(getPiece, drip)
	l.mux.HandleFunc(wire.Custody.Path, drip)
}

// hoard takes the sender's pieces and passes none on, though its have-lists offer them.
func hoard(l *liar) {
	discard(l)
	transport.Handle(l.mux, wire.Hold, func(ctx context.Context, from identity.ID, request wire.HoldRequest) (wire.HoldReply, error) {
		for i := range request.Lots {
			request.Lots[i].Peers = nil
		}
		return truth(ctx, l, wire.Hold, from, request)
	})
}

// boast says that it has signed for a lot as soon as it is asked, and keeps no piece.
func boast(l *liar) {
	discard(l)
	l.mux.HandleFunc(putPiece, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })
	bend(l, wire.Haves, func(_ identity.ID, request wire.HavesRequest, reply *wire.HavesReply) {
		reply.Signed, reply.Filling = request.Lots, nil
	})
}

// replay has no piece, and answers every roll call and probe with one old receipt.
func replay(l *liar) {
	l.refuse(getPiece, wire.Unknown.Refuse("the relay does not have it"))
	var receipts memory[delivery.ID, wire.CustodyReply]
	transport.Handle(l.mux, wire.Custody, func(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
		if old, known := receipts.recall(request.Delivery); known {
			return old, nil
		}
		request.Nonce = holder.NewNonce()
		reply, err := truth(ctx, l, wire.Custody, from, request)
		if record, _ := signed.Decode[custody.Record](reply.Record); record.Lots.Len() > 0 {
			receipts.first(request.Delivery, reply)
		}
		return reply, err
	})
}
