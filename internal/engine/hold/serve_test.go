package hold_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/hold"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// rates returns what each user gets in the next 20 s, as a share of a line of 100 Mbit/s.
func (r *rig) rates(users ...*user) (shares []float64) {
	r.run(5 * time.Second)
	for _, u := range users {
		u.DataIn = 0
	}
	r.run(20 * time.Second)
	for _, u := range users {
		shares = append(shares, float64(u.DataIn)/20/world.PayloadRate(100e6))
	}
	return shares
}

func sum(shares []float64) (total float64) {
	for _, share := range shares {
		total += share
	}
	return total
}

// asRelay returns a user that is on the roster.
func (r *rig) asRelay() *user {
	n := r.relay(mbit(1000))
	u := &user{Node: n.Node, budget: machine.Budget{Limit: 1 << 50}}
	u.Start(u, nil)
	n.fault = faults["frozen"] // its machine is gone
	return u
}

func TestAFullUplinkIsSharedByCallerAndNotByConnection(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n := r.relay(mbit(100), p.lot(0))
	var users []*user
	for _, conns := range []int{64, 32, 2, 2, 2, 2, 1, 1} {
		bandwidth := mbit(1000)
		bandwidth.Region = len(users) % 2
		users = append(users, r.user(bandwidth))
		users[len(users)-1].drain(n, p, conns, wire.Endangered, p.ticket())
	}
	shares := r.rates(users...)
	for _, share := range shares {
		if share < 0.5/8 || sum(shares) < 0.95 {
			t.Fatalf("the shares are %.3f", shares)
		}
	}
}

func TestTooModestAnUplinkCostsNothing(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n, u := r.relay(mbit(5), p.lot(0)), r.user(mbit(1000))
	n.SetLine(mbit(100))
	u.drain(n, p, 30, wire.Receiving, p.ticket())
	if shares := r.rates(u); shares[0] < 0.95 {
		t.Errorf("it carried %.2f of the link", shares[0])
	}
}

func TestAnUplinkThatWasFullIsUsedAgainOnceItGrows(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n, u := r.relay(mbit(20), p.lot(0)), r.user(mbit(1000))
	u.drain(n, p, 30, wire.Receiving, p.ticket())
	r.run(10 * time.Second)
	n.SetLine(mbit(100))
	r.run(time.Minute)
	if shares := r.rates(u); shares[0] < 0.95 {
		t.Errorf("it carried %.2f of the link", shares[0])
	}
}

// No number of repairers crowds a recipient out, and no number of recipients or senders does that to repair.
func TestRepairAndUsersEachKeepTheirPart(t *testing.T) {
	for _, c := range []struct {
		priority                wire.Priority
		repairers, users        int
		pace                    float64 // the share of the uplink to which a real relay holds repair, or 0
		leastRepair, leastUsers float64
	}{
		{wire.Repair, 30, 1, 0, 0.75, 0.19}, {wire.Endangered, 30, 1, 0, 0.9, 0.055},
		{wire.Repair, 20, 20, 0, 0.75, 0.19}, {wire.Repair, 5, 20, 0, 0.75, 0.19}, {wire.Endangered, 20, 20, 0, 0.9, 0.055},
		{wire.Repair, 1, 20, 0, 0.15, 0.19}, {wire.Endangered, 1, 20, 0, 0.15, 0.055}, // one connection can't use its whole part
		{wire.Repair, 30, 1, 0.8, 0.75, 0.19}, {wire.Repair, 20, 20, 0.8, 0.75, 0.19}, {wire.Endangered, 20, 20, 0.8, 0.8, 0.14},
		{wire.Repair, 0, 20, 0.8, 0, 0.95},
	} {
		r := newRig(t)
		p := r.parcel(1, 1, 1, 1<<20)
		n := r.relay(mbit(100), p.lot(0))
		n.Tell(hold.Spare{Up: c.pace * 100e6 / 8})
		var users []*user
		for range c.repairers {
			users = append(users, r.asRelay())
			users[len(users)-1].drain(n, p, 1, c.priority)
		}
		for range c.users { // their claim counts for nothing
			users = append(users, r.user(mbit(1000)))
			users[len(users)-1].drain(n, p, 2, wire.Endangered, p.ticket())
		}
		shares := r.rates(users...)
		repair, others := sum(shares[:c.repairers]), shares[c.repairers:]
		mostRepair := map[wire.Priority]float64{wire.Repair: 0.85, wire.Endangered: 0.96}[c.priority]
		starved := slices.Min(others) < c.leastUsers/2/float64(c.users)
		if repair < c.leastRepair || repair > mostRepair || sum(others) < c.leastUsers || starved || sum(shares) < 0.95 {
			t.Errorf("%+v: repair got %.3f of the link, and users %.3f, the least of them %.3f", c, repair, sum(others), slices.Min(others))
		}
	}
}

// On a slow line a user's turn lasts many times as long as a step of repair's pace, and a crowd's first turns fill its sockets.
func TestRepairKeepsItsPartOfASlowLine(t *testing.T) {
	const part = 0.2 // of the line that rates counts in
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n := r.relay(mbit(100*part), p.lot(0))
	n.Tell(hold.Spare{Up: 0.8 * part * 100e6 / 8})
	var repairers, users []*user
	for i := range 10 {
		repairers, users = append(repairers, r.asRelay()), append(users, r.user(mbit(1000)))
		repairers[i].drain(n, p, 1, wire.Repair)
		users[i].drain(n, p, 2, wire.Receiving, p.ticket())
	}
	shares := r.rates(slices.Concat(repairers, users)...)
	if repair, others := sum(shares[:10])/part, sum(shares[10:])/part; repair < 0.75 || others < 0.16 {
		t.Errorf("repair got %.3f of the link, and users %.3f", repair, others)
	}
}

func TestABusyRelayAnswersAtOnceAndRefusesNobody(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n := r.relay(mbit(20), p.lot(0))
	var users []*user
	for range 200 {
		users = append(users, r.user(mbit(100)))
		users[len(users)-1].drain(n, p, 2, wire.Receiving, p.ticket())
		r.run(time.Second / 2)
	}
	r.run(30 * time.Second)
	for _, u := range users {
		u.say(1, frame.Ping{})
	}
	r.run(tuning.AnswerTimeout)
	for _, u := range users {
		if len(all[frame.Pong](u)) != 1 || len(all[frame.Lack](u)) > 0 || u.DataIn == 0 {
			t.Fatalf("%s got %d bytes, and %v", u.Name, u.DataIn, u.got)
		}
	}
}

func TestReadersThatStallPinLittleAndAreCutOff(t *testing.T) {
	r := newRig(t)
	hog, other := r.parcel(1, 1, 1, 4<<20), r.parcel(1, 1, 1, 1<<20)
	n := r.relay(mbit(1000), hog.lot(0), other.lot(0))
	for range 300 {
		u := r.user(mbit(1000))
		u.drain(n, hog, 1, wire.Receiving, hog.ticket())
		r.run(20 * time.Millisecond)
		u.Vanish()
	}
	other.sender.dial(n, frame.Want{Range: other.whole(0, 0)})
	r.until("another delivery is served", time.Second, func() bool { return other.sender.DataIn > 1<<20 })
	if r.run(10 * time.Minute); n.PeakMemory > tuning.ServeBytes || n.Memory > 0 {
		t.Errorf("at most %d bytes were lent, and %d are", n.PeakMemory, n.Memory)
	}
}

func TestEveryWantedByteIsAnsweredOnceWhateverIsCancelled(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 4, 1<<20)
	n, u := r.relay(mbit(50), p.lot(0)), r.user(mbit(100))
	var open []frame.Range
	u.on = func(f frame.Frame, _ machine.Conn, _ *machine.Effects) {
		var answered frame.Range
		if data, ok := f.(frame.Data); ok {
			answered = data.Range
		} else {
			answered = f.(frame.Lack).Range
		}
		for i, w := range open {
			if w.Piece == answered.Piece && w.Offset == answered.Offset && w.Length >= answered.Length {
				open[i].Offset, open[i].Length = answered.End(), w.Length-answered.Length
				return
			}
		}
		t.Fatalf("nothing asked for %v", f)
	}
	conn := u.dial(n, p.ticket())
	for range 500 {
		want := p.whole(r.Rand.IntN(2), r.Rand.IntN(4))
		want.Offset = r.Rand.IntN(want.Length)
		want.Length = 1 + r.Rand.IntN(want.Length-want.Offset)
		if r.Rand.IntN(4) == 0 {
			u.say(conn, frame.Cancel{Piece: want.Piece})
		} else {
			open = append(open, want)
			u.say(conn, frame.Want{Range: want})
		}
		r.run(time.Duration(r.Rand.IntN(20)) * time.Millisecond)
	}
	r.settles()
	for _, w := range open {
		if w.Length > 0 {
			t.Fatalf("%v is never answered", w)
		}
	}
}

// Both frames wait for the grant to be read, and the first ends the connection.
func TestAWantBehindAnOversizedFollowLeavesNothingLent(t *testing.T) {
	r := newRig(t)
	p := r.parcel(1, 1, 1, 1<<20)
	n := r.relay(mbit(100), p.lot(0))
	n.fault = func(n *relay, event machine.Event, _ *machine.Effects) bool {
		if _, known := event.(hold.Known); known {
			n.fault = nil
			n.TellAfter(time.Second, event)
			return true
		}
		return false
	}
	lots := make([]int, wire.MaxOrders+1)
	for i := range lots {
		lots[i] = i
	}
	p.sender.dial(n, frame.Follow{Delivery: p.ID, Lots: delivery.Lots(lots...)}, frame.Want{Range: p.whole(0, 0)})
	r.settles()
}

// randomFrame returns anything that a peer's bytes could decode to.
func randomFrame(rng *rand.Rand, p *parcel, holders []*relay) frame.Frame {
	r := p.whole(rng.IntN(5), rng.IntN(4))
	if rng.IntN(3) == 0 {
		r.Offset = rng.IntN(r.Length)
		r.Length = 1 + rng.IntN(r.Length-r.Offset+10)
	}
	lots := delivery.Lots(rng.IntN(5), rng.IntN(5))
	frames := []frame.Frame{
		p.ticket(), frame.Want{Range: r, Priority: wire.Priority(rng.IntN(6) - 1)}, frame.Want{Range: r}, frame.Cancel{Piece: r.Piece},
		frame.Put{Piece: r.Piece}, frame.Put{Piece: r.Piece}, frame.Data{Range: r}, frame.Data{Range: r}, frame.Data{Range: r},
		frame.Reserve{Delivery: p.ID, Grant: &p.Grant, Placement: p.placingAll(), Lots: []wire.LotOrder{{Lot: rng.IntN(4), Peers: peers(holders[:rng.IntN(len(holders)+1)]...)}}},
		frame.Roots{Delivery: p.ID, Stripe: rng.IntN(2)}, frame.Forget{Delivery: p.ID, Lots: lots}, frame.Follow{Delivery: p.ID, Lots: lots},
		frame.Roll{Delivery: p.ID, Lots: lots, Spots: []custody.Spot{{Lot: rng.IntN(6) - 1}}}, frame.WantHashes{Lot: r.Lot},
		frame.Have{Lot: r.Lot, Signed: true}, frame.Lack{Range: r}, frame.Hashes{Lot: r.Lot},
	}
	return frames[rng.IntN(len(frames))]
}

func TestNoOrderOfFramesAndNewsBreaksARelayOrLeavesAnythingLent(t *testing.T) {
	for seed := range long.Or[uint64](60, 5) {
		r, rng := newRig(t), rand.New(rand.NewPCG(seed, 0))
		p := r.parcel(3, 1, 3, 96<<10)
		holders := []*relay{r.relay(mbit(20), p.lots(1, 3)...), r.relay(mbit(20), p.lots(2, 4)...), r.relay(mbit(20))}
		users := []*user{p.sender, p.sender, p.sender, r.user(mbit(100)), r.asRelay()}
		for range 3000 {
			u, n, lot := users[rng.IntN(len(users))], holders[rng.IntN(len(holders))], rng.IntN(4)
			switch conn, what := u.conns-machine.Conn(rng.IntN(4)), rng.IntN(1000); {
			case conn <= 0 || what < 40:
				u.dial(n)
			case what < 50:
				u.Tell(act{do: func(out *machine.Effects) { out.Add(machine.Close{Conn: conn}) }})
			case what < 65:
				order := stripeOrder(p, holders[:rng.IntN(3)], holders)
				order.Lot, n.short = lot, rng.IntN(4) > 0
				n.order(p, order)
			case what < 80:
				n.Tell(hold.Changed{Lot: p.lot(lot), State: []hold.State{hold.Gone, hold.Signed, hold.Damaged}[rng.IntN(3)]})
			case what < 95:
				n.Tell(hold.Fetch{Delivery: p.Admitted, Piece: p.whole(lot, rng.IntN(3)).Piece, Stripe: [][]network.Peer{peers(holders...), nil, peers(holders...), peers(holders...)}})
			case what < 96:
				n.Tell(hold.Released{Delivery: p.ID})
			default:
				u.say(conn, randomFrame(rng, p, holders))
			}
			r.run(time.Duration(rng.IntN(30)) * time.Millisecond)
		}
		r.run(time.Hour)
		r.settles()
		for _, n := range holders {
			if repairing := n.machine.Counts().Repairing; repairing > 0 {
				t.Errorf("seed %d: %s has %d mends left", seed, n.Name, repairing)
			}
		}
	}
}
