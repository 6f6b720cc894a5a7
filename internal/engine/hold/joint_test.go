package hold_test

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
)

// rebuildOrder asks for a lot that has no holder, and names rest for the lots from first on.
func rebuildOrder(p *parcel, lot, first int, rest *relay) wire.RepairOrder {
	order := wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot}}
	for ; first < p.Geometry.Width(); first++ {
		order.Stripe = append(order.Stripe, wire.LotOrder{Lot: first, Peers: peers(rest)})
	}
	return order
}

// One reading takes the line for over two minutes, so a relay would refuse a second.
func TestOneReadingRebuildsAllThatAStripeLacks(t *testing.T) {
	const data, gone, rows, piece = 16, 5, 24, 1 << 20
	for _, lastAfter := range []time.Duration{0, time.Minute} {
		r := newRig(t)
		p := r.parcel(data, gone, rows, piece)
		rest, n := r.relay(mbit(1000), p.lots(gone, data+gone)...), r.relay(mbit(20))
		for lot := range gone {
			if lot == gone-1 {
				r.run(lastAfter)
			}
			order := rebuildOrder(p, lot, gone, rest)
			order.Endangered = lot == gone-1 && lastAfter > 0 // or it would be refused, since it needs a reading of its own
			n.order(p, order)
		}
		r.until("the lots are rebuilt", 10*time.Minute, func() bool { return len(n.outcomes) == gone })
		r.settles()
		readings := float64(rest.DataOut) / (data * rows * piece)
		if most := 1.05 + lastAfter.Minutes()/2; readings > most || slices.ContainsFunc(n.outcomes, func(o hold.Outcome) bool { return o != hold.Rebuilt }) {
			t.Errorf("with the last order %v late, the stripe was read %.2f times, for %v", lastAfter, readings, n.outcomes)
		}
	}
}

func TestAJointRebuildGoesOnPastABadHolder(t *testing.T) {
	eachFault(t, func(t *testing.T, f fault) {
		r := newRig(t)
		p := r.parcel(5, 3, 3, 8192)
		bad, good, n := r.relay(mbit(100), p.lots(3, 8)...), r.relay(mbit(100), p.lots(3, 8)...), r.relay(mbit(100))
		bad.fault = f
		for lot := range 3 {
			order := rebuildOrder(p, lot, 3, bad)
			for i := range order.Stripe {
				order.Stripe[i].Peers = peers(bad, good)
			}
			n.order(p, order)
		}
		r.until("the mends end", 5*time.Minute, func() bool { return len(n.outcomes) == 3 })
		if r.settles(); len(n.signed) != 3 {
			t.Errorf("the mends have %v", n.outcomes)
		}
	})
}

// The keepers have such a lot rebuilt with the others of its stripe. Among few volunteers they don't.
func TestACopyWhoseHoldersHaveLeftGoesBackToTheKeepers(t *testing.T) {
	for volunteers, want := range map[int]hold.Outcome{placement.Window: hold.Rebuilt, placement.Window + 1: hold.Failed} {
		r := newRig(t)
		p := r.parcel(5, 2, 3, 8192)
		rest, n := r.relay(mbit(100), p.lots(1, 7)...), r.relay(mbit(100))
		for len(r.relays) < volunteers {
			r.relay(mbit(100))
		}
		order := rebuildOrder(p, 0, 1, rest)
		order.Peers = []network.Peer{r.Add("left", mbit(100)).Peer()}
		n.order(p, order)
		r.until("the mend ends", time.Minute, func() bool { return len(n.outcomes) > 0 })
		if r.settles(); n.outcomes[0] != want || (rest.DataOut > 0) != (want == hold.Rebuilt) {
			t.Errorf("among %d volunteers the mend has %s, after %d bytes", volunteers, n.outcomes[0], rest.DataOut)
		}
	}
}

// The stripe has no parity to spare, and one of its lots is being copied to the relay that rebuilds.
func TestARebuildWaitsForAnInputThatIsBeingCopiedToItsRelay(t *testing.T) {
	for _, copyAfter := range []time.Duration{-time.Second, 2 * time.Second} {
		r := newRig(t)
		p := r.parcel(5, 2, 8, 1<<20)
		rest, n := r.relay(mbit(1000), p.lots(2, 7)...), r.relay(mbit(20))
		first, second := rebuildOrder(p, 0, 2, rest), wire.RepairOrder{LotOrder: wire.LotOrder{Lot: 2, Peers: peers(rest)}}
		if copyAfter < 0 {
			first, second = second, first
		}
		n.order(p, first)
		r.run(copyAfter.Abs())
		n.order(p, second)
		r.until("the mends end", 5*time.Minute, func() bool { return len(n.outcomes) == 2 })
		if r.settles(); !slices.Equal(n.outcomes, []hold.Outcome{hold.Copied, hold.Rebuilt}) {
			t.Errorf("with the copy ordered after %v, the mends have %v", copyAfter, n.outcomes)
		}
	}
}
