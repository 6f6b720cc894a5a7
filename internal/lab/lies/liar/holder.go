package liar

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
)

const (
	// A trickle is never silent for long, and moves 1,000 bytes a second.
	dripBytes = 100
	dripEvery = 100 * time.Millisecond
)

func (l *liar) refusePieces(refusal *wire.Refusal) {
	l.front.OnPieceServed(func(x *front.Exchange) { x.Refuse(refusal) })
}

// deny signs and passes every audit, and gives no piece to anyone.
func deny(l *liar) { l.refusePieces(wire.Busy.Refuse("ask again soon")) }

// nibble is deny, but serves the kilobyte with which an audit ends.
func nibble(l *liar) {
	beyondAudits(l, func(x *front.Exchange) { x.Refuse(wire.Busy.Refuse("ask again soon")) })
}

// discard signs fresh receipts for lots of which it can show nothing.
func discard(l *liar) {
	l.refusePieces(wire.Unknown.Refuse("the relay does not have it"))
	l.front.BendProbeAnswers(func(_ front.Probe, answer *front.ProbeAnswer) { clear(answer.Proofs) })
}

// garble flips a bit in every piece and every audited slice.
func garble(l *liar) {
	l.front.OnPieceServed(passFlipped)
	l.front.BendProbeAnswers(func(_ front.Probe, answer *front.ProbeAnswer) {
		for i := range answer.Proofs {
			answer.Proofs[i].Slice = flipped(answer.Proofs[i].Slice)
		}
	})
}

// smudge flips a bit in every piece, and passes audits and the kilobyte with which they end.
func smudge(l *liar) { beyondAudits(l, passFlipped) }

// beyondAudits has lie answer the requests for more than the kilobyte with which an audit ends.
func beyondAudits(l *liar, lie func(*front.Exchange)) {
	l.front.OnPieceServed(func(x *front.Exchange) {
		if x.BytesAsked() > merkle.ChunkBytes {
			lie(x)
		} else {
			x.Pass()
		}
	})
}

// spoil flips a bit in the parity that it builds, and is an honest holder.
func spoil(l *liar) { l.front.OnBuiltPieceServed(passFlipped) }

// shirk neither builds the parity that it is asked to, nor says so.
func shirk(l *liar) { l.front.SwallowBuilds() }

func passFlipped(x *front.Exchange) {
	x.PassThrough(func(data []byte, send func([]byte) error) error { return send(flipped(data)) })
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
	drip := func(x *front.Exchange) { x.Drip(dripBytes, dripEvery) }
	l.front.OnPieceServed(drip)
	l.front.OnProbeBytes(drip)
}

// hoard takes the sender's pieces and passes none on, though its have-lists offer them.
func hoard(l *liar) {
	discard(l)
	l.front.HideFellowHolders()
}

// gulp acknowledges every piece that is put, and keeps none.
func gulp(l *liar) {
	hoard(l)
	l.front.SwallowPieces()
}

// boast says that it has signed for a lot as soon as it is asked, and keeps no piece.
func boast(l *liar) {
	gulp(l)
	l.front.ReportLotsSigned()
}

// replay has no piece, and answers every roll call and probe with one old receipt.
func replay(l *liar) {
	l.refusePieces(wire.Unknown.Refuse("the relay does not have it"))
	var receipts memory[delivery.ID, front.ProbeAnswer]
	l.front.OnProbe(func(_ identity.ID, probe front.Probe, truth func(front.Probe) (front.ProbeAnswer, error)) (front.ProbeAnswer, error) {
		if old, known := receipts.recall(probe.Delivery); known {
			return old, nil
		}
		probe.Nonce = front.NewNonce()
		answer, err := truth(probe)
		if record, _ := signed.Decode[custody.Record](answer.Record); record.Lots.Len() > 0 {
			receipts.first(probe.Delivery, answer)
		}
		return answer, err
	})
}
