package front

import (
	"context"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/engine/frame"
)

// A roll is a caller's request for a receipt, which the hooks see as a [Probe].
type roll struct {
	*splice
	frame    frame.Roll
	stop     context.CancelFunc
	receipts chan frame.Receipt
}

func (s *splice) roll(ctx context.Context, asked frame.Roll) {
	hooks := &s.front.hooks
	hooks.meet(Probes, hooks.probe != nil || hooks.probeBytes != nil)
	if hooks.boast {
		asked.Lots = delivery.LotSet{} // so that the node waits for none
	}
	ctx, stop := context.WithCancel(ctx)
	r := &roll{splice: s, frame: asked, stop: stop, receipts: make(chan frame.Receipt, 1)}
	s.mu.Lock()
	defer s.mu.Unlock()
	if replaced := s.rolls[asked.Delivery]; replaced != nil {
		replaced.stop()
	}
	s.rolls[asked.Delivery] = r
	s.tasks.Go(func() {
		defer stop()
		s.exchange(ctx, hooks.forProbes(), r)
	})
}

func (s *splice) receipt(got frame.Receipt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.rolls[got.Delivery]; r != nil {
		select {
		case r.receipts <- got:
		default:
		}
	}
}

func (r *roll) truth(ctx context.Context, probe Probe) (ProbeAnswer, error) {
	if err := r.node.send(frame.Roll{Delivery: probe.Delivery, Nonce: probe.Nonce, Lots: r.frame.Lots, Spots: probe.Spots}); err != nil {
		return ProbeAnswer{}, err
	}
	select {
	case got := <-r.receipts:
		return answerOf(got)
	case <-ctx.Done():
		return ProbeAnswer{}, ctx.Err()
	}
}

func answerOf(receipt frame.Receipt) (ProbeAnswer, error) {
	if receipt.Refusal != nil {
		return ProbeAnswer{}, receipt.Refusal
	}
	answer := ProbeAnswer{Record: receipt.Record, Draining: receipt.Draining}
	for _, proof := range receipt.Proofs {
		answer.Proofs = append(answer.Proofs, custody.Proof{Slice: proof})
	}
	return answer, nil
}

func (r *roll) receiptOf(ctx context.Context) frame.Receipt {
	probe := Probe{Delivery: r.frame.Delivery, Nonce: r.frame.Nonce, Spots: r.frame.Spots}
	truth := func(probe Probe) (ProbeAnswer, error) { return r.truth(ctx, probe) }
	ask := truth
	if hook := r.front.hooks.probe; hook != nil {
		ask = func(probe Probe) (ProbeAnswer, error) { return hook(r.from, probe, truth) }
	}
	answer, err := ask(probe)
	if err != nil {
		return frame.Receipt{Delivery: probe.Delivery, Refusal: transport.RefusalOf(err)}
	}
	receipt := frame.Receipt{Delivery: probe.Delivery, Record: answer.Record, Draining: answer.Draining}
	for _, proof := range answer.Proofs {
		receipt.Proofs = append(receipt.Proofs, proof.Slice)
	}
	return receipt
}

// pass filters the receipt's own bytes, so nothing else reaches the caller meanwhile.
func (r *roll) pass(ctx context.Context, filter Filter) {
	receipt := r.receiptOf(ctx)
	if ctx.Err() != nil {
		return
	}
	r.caller.writing.Lock()
	defer r.caller.writing.Unlock()
	if filter(frame.Append(nil, r.bent(receipt)), func(data []byte) error { return r.caller.Write(data) }) != nil {
		r.end()
	}
}

func (r *roll) passAndRecord(ctx context.Context, _ func([]byte)) { r.pass(ctx, unfiltered) } // as its opening was

func (r *roll) refuse(err error) {
	_ = r.toCaller(frame.Receipt{Delivery: r.frame.Delivery, Refusal: transport.RefusalOf(err)}, nil) // the pumps see a failure
}
