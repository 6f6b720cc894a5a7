package hold_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

// signedParity is the signature that the rig takes for true.
var signedParity = identity.Signature{2}

// build returns an order for a row whose data is all on some holders.
func (p *parcel) build(row int, signature identity.Signature, holders ...*relay) frame.Build {
	order := frame.Build{Row: frame.Row{Delivery: p.ID, Index: row}, Signatures: slices.Repeat([]identity.Signature{signature}, p.Geometry.Parity)}
	for column := range p.Geometry.Data {
		input := frame.Input{Column: column, Have: 1}
		for _, n := range holders {
			input.Holders = append(input.Holders, n.ID)
		}
		order.Inputs = append(order.Inputs, input)
	}
	return order
}

func (p *parcel) has(lot, row int) bool {
	return slices.ContainsFunc(all[frame.Have](p.sender), func(h frame.Have) bool { return h.Lot == p.lot(lot) && h.Rows.Has(row) })
}

func (p *parcel) wantDeclines(t *testing.T, want ...wire.Code) {
	t.Helper()
	var got []wire.Code
	for _, f := range all[frame.Decline](p.sender) {
		got = append(got, f.Refusal.Code)
	}
	if !slices.Equal(got, want) {
		t.Errorf("the builder declines with %v, want %v", got, want)
	}
}

// The builder holds one parity lot, and another relay the second. The first holder of the data is frozen.
func TestBuiltParityReachesItsHoldersAndIsBuiltOnce(t *testing.T) {
	r := newRig(t)
	p := r.parcel(4, 2, 2, 256<<10)
	frozen, data := r.relay(mbit(100), p.lots(0, 4)...), r.relay(mbit(100), p.lots(0, 4)...)
	builder, holder := r.relay(mbit(100)), r.relay(mbit(100))
	frozen.fault = func(*relay, machine.Event, *machine.Effects) bool { return true }
	p.sender.say(p.reserve(holder, 5), frame.Await{Piece: p.whole(5, 1).Piece, Builder: builder.ID})
	conn, order := p.reserve(builder, 4), p.build(1, signedParity, frozen, data)
	p.sender.say(conn, order)
	r.until("both parity pieces are written", 20*time.Second, func() bool { return p.has(4, 1) && p.has(5, 1) })

	pulled := builder.DataIn
	p.sender.say(conn, frame.Scrap{Row: order.Row}, order)
	r.run(5 * time.Second)
	if p.wantDeclines(t, wire.Conflict); builder.DataIn != pulled || builder.Memory != 0 {
		t.Errorf("the builder pulls %d bytes more, and keeps %d", builder.DataIn-pulled, builder.Memory)
	}
}

func TestParityThatMissesItsSignatureIsOfferedToNobody(t *testing.T) {
	r := newRig(t)
	p := r.parcel(4, 2, 2, 64<<10)
	data, builder, holder := r.relay(mbit(100), p.lots(0, 4)...), r.relay(mbit(100)), r.relay(mbit(100))
	p.sender.say(p.reserve(holder, 5), frame.Await{Piece: p.whole(5, 0).Piece, Builder: builder.ID})
	p.sender.say(p.reserve(builder, 4), p.build(0, identity.Signature{}, data))
	r.settles()
	if p.wantDeclines(t, wire.Conflict); p.has(4, 0) || holder.DataIn > 0 {
		t.Error("false parity has been passed on")
	}
}

func TestOnlyASenderWithALotInTheStripeHasARowBuilt(t *testing.T) {
	r := newRig(t)
	p := r.parcel(4, 2, 2, 64<<10)
	data, builder := r.relay(mbit(100), p.lots(0, 4)...), r.relay(mbit(100))
	conn, beyond := p.reserve(builder, 4), p.build(2, signedParity, data)
	p.sender.say(conn, beyond)
	beyond.Row.Stripe, beyond.Row.Index = -1, 0
	p.sender.say(conn, beyond)
	r.run(time.Second)
	r.user(mbit(100)).dial(builder, p.ticket(), p.build(0, signedParity, data))
	r.run(5 * time.Second)
	if p.wantDeclines(t, wire.Unknown, wire.Unknown); builder.DataIn > 0 {
		t.Errorf("the builder pulls %d bytes", builder.DataIn)
	}
}

// One sender orders all its rows and names no holder. Another's row is built all the same.
func TestASenderGetsOnlyItsShareOfABuilder(t *testing.T) {
	r := newRig(t)
	greedy, modest := r.parcel(4, 4, 50, 1<<20), r.parcel(4, 2, 2, 1<<20)
	data, builder := r.relay(mbit(100), modest.lots(0, 4)...), r.relay(mbit(100))
	conn := greedy.reserve(builder, 4)
	for row := range 50 {
		greedy.sender.say(conn, greedy.build(row, signedParity))
	}
	r.run(2 * time.Second)
	modest.sender.say(modest.reserve(builder, 4), modest.build(0, signedParity, data))
	r.until("the modest sender's parity is written", 10*time.Second, func() bool { return modest.has(4, 0) })
	if r.settles(); builder.PeakMemory > tuning.BuildBytes {
		t.Errorf("the builder has taken %d bytes", builder.PeakMemory)
	}
}

// A second row comes while the first has borrowed the memory that its sums need.
func TestInputsUseTheMemoryThatSumsLeaveAndGiveItBack(t *testing.T) {
	r := newRig(t)
	p := r.parcel(64, 12, 2, 1<<20)
	data, builder := r.relay(mbit(1000), p.lots(0, 64)...), r.relay(mbit(1000))
	conn := p.reserve(builder, 64)
	p.sender.say(conn, p.build(0, signedParity, data))
	r.until("the inputs exceed their own memory", 10*time.Second, func() bool { return builder.Memory > tuning.SumBytes-(4<<20) })
	p.sender.say(conn, p.build(1, signedParity, data))
	r.until("both rows are built", 20*time.Second, func() bool { return p.has(64, 0) && p.has(64, 1) })
	if p.wantDeclines(t); builder.PeakMemory > tuning.BuildBytes {
		t.Errorf("the builder has taken %d bytes", builder.PeakMemory)
	}
}
