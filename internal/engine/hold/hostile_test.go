package hold_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/lies/babble"
)

var seeds = flag.Int("seeds", 25, "how many runs of arbitrary frames to make")

// A sender, a recipient, a stranger and a fellow holder say anything, while lots are filled, served and repaired.
func TestArbitraryFramesLeaveARelayServingAndItsMemoryFree(t *testing.T) {
	for seed := range uint64(long.Or(*seeds, 3)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			p := r.parcel(2, 2, 3, 64<<10<<random.IntN(3))
			n, fellow, sound := r.relay(mbit(100), p.lot(0)), r.relay(mbit(100), p.lots(0, 4)...), r.relay(mbit(100), p.lots(0, 2)...)
			b := &babble.Babbler{Rand: random, Delivery: p.ID, Geometry: p.Geometry, Grant: &p.Grant, Peers: peers(n, sound, fellow)}
			fellow.fault = func(_ *relay, event machine.Event, out *machine.Effects) bool {
				b.Interject(event, 2, out)
				return random.IntN(8) == 0 && isGot(event)
			}
			callers := []*user{p.sender, p.sender, r.user(mbit(100)), r.user(mbit(100))}
			for range 60 {
				u := callers[random.IntN(len(callers))]
				frames := someFrames(b)
				if u == callers[2] {
					frames = slices.Insert(frames, 0, frame.Frame(p.ticket()))
				} else { // the rig takes anyone's ticket
					frames = slices.DeleteFunc(frames, func(f frame.Frame) bool { return f == frame.Frame(p.ticket()) })
				}
				conn := u.dial(n, frames...)
				if random.IntN(4) == 0 {
					u.TellAfter(time.Duration(random.IntN(300))*time.Millisecond, act{do: func(out *machine.Effects) { out.Add(machine.Close{Conn: conn}) }})
				}
				if lot := 1 + random.IntN(3); random.IntN(6) == 0 {
					n.order(p, someOrder(b, lot))
				}
				r.run(time.Duration(random.IntN(1000)) * time.Millisecond)
			}
			if callers[3].DataIn > 0 || slices.ContainsFunc(all[frame.Hashes](callers[3]), func(h frame.Hashes) bool { return h.Refusal == nil }) {
				t.Error("a stranger has read something")
			}
			reader := r.user(mbit(100))
			reader.dial(n, p.ticket(), frame.Want{Range: p.whole(0, 0)})
			r.until("the signed lot is served", time.Minute, func() bool { return reader.DataIn == int64(p.Geometry.SealedBytes()) })
			n.Tell(hold.Drain{})
			r.settles()
		})
	}
}

// someFrames follows most puts with their piece.
func someFrames(b *babble.Babbler) (frames []frame.Frame) {
	for range b.Rand.IntN(30) {
		f := b.Frame()
		frames = append(frames, f)
		if put, ok := f.(frame.Put); ok && b.Rand.IntN(3) > 0 {
			frames = append(frames, frame.Data{Range: frame.Range{Piece: put.Piece, Length: b.Geometry.SealedBytes()}})
		}
	}
	return frames
}

func someOrder(b *babble.Babbler, lot int) wire.RepairOrder {
	order := wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot, Peers: b.Peers[1+b.Rand.IntN(3):]}}
	for other := range b.Geometry.Width() {
		order.Stripe = append(order.Stripe, wire.LotOrder{Lot: other, Peers: b.Peers[1+b.Rand.IntN(2):]})
	}
	return order
}

func isGot(event machine.Event) bool {
	_, got := event.(machine.Got)
	return got
}

func TestAStrangerDrawsNoMoreBytesThanItSends(t *testing.T) {
	var lots []int
	var orders []wire.LotOrder
	for lot := range wire.MaxOrders {
		lots, orders = append(lots, lot), append(orders, wire.LotOrder{Lot: lot})
	}
	r := newRig(t)
	p := r.parcel(2, 1, 1, 64<<10)
	n := r.relay(mbit(100), p.lot(0))
	for _, f := range []frame.Frame{
		frame.Follow{Delivery: p.ID, Lots: delivery.Lots(lots...)}, frame.Follow{Lots: delivery.Lots(lots...)},
		frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: p.placingAll(), Lots: orders}, frame.Reserve{Lots: orders},
	} {
		u := r.user(mbit(100))
		u.dial(n, slices.Repeat([]frame.Frame{f}, 50)...)
		if r.run(time.Minute); u.StreamIn > u.StreamOut || len(u.got) == 0 || len(u.got) > 50 {
			t.Errorf("it sent %d bytes of %T, and got %d in %d frames", u.StreamOut, f, u.StreamIn, len(u.got))
		}
	}
}

func TestAHolderCannotDisownTheInputsThatAMenderHasItself(t *testing.T) {
	r := newRig(t)
	p := r.parcel(2, 2, 1, 64<<10)
	n, liar := r.relay(mbit(100), p.lots(0, 2)...), r.relay(mbit(100), p.lot(2))
	slow := true
	n.fault = func(n *relay, event machine.Event, _ *machine.Effects) bool { // its disk takes a second
		if _, read := event.(hold.Reply); read && slow {
			n.TellAfter(time.Second, event)
			n.After(time.Second/2, func() { slow = false })
			return true
		}
		return false
	}
	liar.fault = func(_ *relay, event machine.Event, out *machine.Effects) bool {
		if got, ok := event.(machine.Got); ok {
			for lot := range 3 {
				out.Add(machine.Send{Conn: got.Conn, Frame: frame.Hashes{Lot: p.lot(lot), Refusal: wire.Unknown.Refuse("no")}})
			}
		}
		return false
	}
	n.order(p, wire.RepairOrder{LotOrder: wire.LotOrder{Lot: 3}, Stripe: []wire.LotOrder{{Lot: 2, Peers: peers(liar)}}})
	if r.run(time.Minute); !n.signed[p.lot(3)] {
		t.Errorf("the mend ended as %v", n.outcomes)
	}
}

// All of a sender's recipients are charged to one account.
func TestOneRecipientCannotUseUpTheRequestsOfTheOthers(t *testing.T) {
	r := newRig(t)
	p := r.parcel(2, 2, 3, 1<<20)
	n, greedy, modest := r.relay(mbit(10), p.lot(0)), r.user(mbit(1000)), r.user(mbit(100))
	want := frame.Want{Range: p.whole(0, 0)}
	for range 50 {
		greedy.say(greedy.dial(n, p.ticket()), slices.Repeat([]frame.Frame{want}, 1000)...)
	}
	r.run(10 * time.Second)
	modest.say(modest.dial(n, p.ticket()), slices.Repeat([]frame.Frame{want}, 100)...)
	r.run(2 * time.Second)
	if refused := all[frame.Lack](modest); len(refused) > 0 {
		t.Errorf("%d of the other recipient's wants were refused, the first as %v", len(refused), refused[0].Refusal)
	}
}
