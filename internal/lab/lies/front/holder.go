package front

import (
	"context"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// A Probe asks a holder what it has of a delivery. Audits and roll calls are probes too.
type Probe wire.CustodyRequest

// A ProbeAnswer is a holder's signed record, its proofs, and the lots that it says it is fetching.
type ProbeAnswer wire.CustodyReply

// OnPieceServed has handle take every request for a piece.
func (f *Front) OnPieceServed(handle func(*Exchange)) {
	f.hooks.pieces = handle
}

// SwallowPieces takes every piece that is put, and keeps it from the node.
func (f *Front) SwallowPieces() {
	f.hooks.swallow = true
}

// OnProbe has answer take every probe. truth asks the node, as the probe's caller.
func (f *Front) OnProbe(answer func(from identity.ID, probe Probe, truth func(Probe) (ProbeAnswer, error)) (ProbeAnswer, error)) {
	f.hooks.probe = answer
	Handle(f, wire.Custody, func(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.CustodyReply, error) {
		reply, err := answer(from, Probe(request), func(probe Probe) (ProbeAnswer, error) {
			reply, err := Truth(ctx, f, wire.Custody, from, wire.CustodyRequest(probe))
			return ProbeAnswer(reply), err
		})
		return wire.CustodyReply(reply), err
	})
}

// BendProbeAnswers has edit change each answer that the node gives to a probe.
func (f *Front) BendProbeAnswers(edit func(Probe, *ProbeAnswer)) {
	f.OnProbe(func(_ identity.ID, probe Probe, truth func(Probe) (ProbeAnswer, error)) (ProbeAnswer, error) {
		answer, err := truth(probe)
		if err == nil {
			edit(probe, &answer)
		}
		return answer, err
	})
}

// OnProbeBytes has handle take every probe, to change how its answer travels.
func (f *Front) OnProbeBytes(handle func(*Exchange)) {
	f.hooks.probeBytes = handle
	f.on(wire.Custody.Path, handle)
}

// BeforeReservation calls see with the grant of each reservation, before the node has it.
func (f *Front) BeforeReservation(see func(context.Context, statement.Grant)) {
	f.hooks.reservations = append(f.hooks.reservations, func(ctx context.Context, r *frame.Reserve) {
		if r.Grant != nil {
			see(ctx, *r.Grant)
		}
	})
}

// HideFellowHolders keeps from the node who else holds its lots, so it fetches no piece from them.
func (f *Front) HideFellowHolders() {
	f.hooks.reservations = append(f.hooks.reservations, func(_ context.Context, r *frame.Reserve) {
		for i := range r.Lots {
			r.Lots[i].Peers = nil
		}
	})
}

// ReportLotsSigned tells the sender and fellow holders that each lot they wait for is signed for.
func (f *Front) ReportLotsSigned() {
	f.hooks.boast = true
}

// OnOrder has take answer every order to repair, and keeps it from the node. It
// returns the lots that it says it will fetch.
func (f *Front) OnOrder(take func(from identity.ID, grant statement.Grant, lots delivery.LotSet) delivery.LotSet) {
	Handle(f, wire.OrderRepair, func(_ context.Context, from identity.ID, request wire.RepairRequest) (wire.RepairReply, error) {
		var lots []int
		for _, order := range request.Lots {
			lots = append(lots, order.Lot)
		}
		return wire.RepairReply{Accepted: take(from, request.Grant, delivery.Lots(lots...))}, nil
	})
}

// BeforeReread calls see before it passes on a healer's request that the holder read all its lots.
func (f *Front) BeforeReread(see func(context.Context)) {
	Handle(f, wire.Reread, func(ctx context.Context, from identity.ID, request wire.CustodyRequest) (wire.RereadReply, error) {
		see(ctx)
		return Truth(ctx, f, wire.Reread, from, request)
	})
}
