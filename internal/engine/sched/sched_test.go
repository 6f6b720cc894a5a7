package sched_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

func line(mbit float64) world.Line { return world.Line{Up: mbit * 1e6, Down: mbit * 1e6} }

func with(l world.Line, change func(*world.Line)) world.Line {
	change(&l)
	return l
}

func bothWays(t *testing.T, tr trial, test func(*testing.T, *rig)) {
	t.Helper()
	for _, way := range []string{"pull", "push"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			tr := tr
			tr.push = way == "push"
			test(t, newRig(t, 1, tr))
		})
	}
}

func noticesOf[N sched.Notice](u *user) (found []N) {
	for _, notice := range u.notices {
		if n, ok := notice.(N); ok {
			found = append(found, n)
		}
	}
	return found
}

// busiest returns the relay that owes the most.
func (r *rig) busiest() (most *server) {
	for _, s := range r.servers {
		if most == nil || r.user.s.Peer(s.node.ID).Owed > r.user.s.Peer(most.node.ID).Owed {
			most = s
		}
	}
	return most
}

func TestLinksAreFilledWithLittleWaste(t *testing.T) {
	long.Only(t)
	deep := func(l *world.Line) { l.Queue, l.Cubic = time.Second, true }
	for name, c := range map[string]struct {
		trial
		share float64 // of the line, from the first dial to the last byte
	}{
		"a limit of 20 kB a second":  {trial{bytes: 20e6, line: with(line(100), func(l *world.Line) { l.Limit = 20e3 })}, 0.93},
		"1 Mbit/s with a deep queue": {trial{bytes: 20e6, line: with(line(1), deep), relayOf: unequal}, 0.93},
		"2 Mbit/s with large pieces": {trial{bytes: 330e6, line: with(line(2), deep), relayOf: unequal}, 0.95},
		"unequal relays":             {trial{bytes: 375e6, line: line(50), relayOf: unequal}, 0.94},
		"1 Gbit/s at 200 ms":         {trial{bytes: 2500e6, line: line(1000)}, 0.85},
		"six relays at 200 ms":       {trial{bytes: 500e6, line: line(200), relays: 6}, 0.87},
		"2% loss with BBR":           {trial{bytes: 1e9, line: with(line(200), func(l *world.Line) { l.Loss = 0.02 })}, 0.89},
		"2% loss with CUBIC":         {trial{bytes: 1e9, line: with(line(200), func(l *world.Line) { l.Loss, l.Cubic = 0.02, true })}, 0.89},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bothWays(t, c.trial, func(t *testing.T, r *rig) {
				over, waste := r.run()
				if share := float64(r.ideal()) / float64(r.ideal()+over); share < c.share || waste > 0.05 {
					t.Errorf("it used %.3f of the link and wasted %.3f; want %v and at most 0.05", share, waste, c.share)
				}
				if down := noticesOf[sched.Down](r.user); len(down) > 0 {
					t.Errorf("%d sound relays were taken for down: %v", len(down), down[0].Err)
				}
			})
		})
	}
}

func TestARelayThatFailsNearTheEndCostsLittle(t *testing.T) {
	for name, strike := range map[string]func(*server){
		"dies":      func(s *server) { s.node.Kill() },
		"vanishes":  func(s *server) { s.node.Vanish() },
		"freezes":   func(s *server) { s.node.Freeze() },
		"crawls":    func(s *server) { s.node.Scale(1e-4) },
		"withholds": func(s *server) { s.withhold = true },
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, trial{bytes: 50e6, line: line(20), relayOf: unequal}, func(t *testing.T, r *rig) {
				r.world.After(r.ideal(), func() { strike(r.busiest()) })
				if over, waste := r.run(); over > 3500*time.Millisecond || waste > 0.05 {
					t.Errorf("it ended %v late, and wasted %.3f", over, waste)
				}
			})
		})
	}
}

func TestBytesAreKeptWhenTunnelsAreCut(t *testing.T) {
	cut := with(line(20), func(l *world.Line) { l.CutAfter = 60e3 })
	bothWays(t, trial{bytes: 100e6, line: cut, relayOf: unequal}, func(t *testing.T, r *rig) {
		if over, waste := r.run(); waste > 0.4 {
			t.Errorf("it ended %v late, and wasted %.2f", over, waste)
		}
	})
}

// Relays that restart together look like a proxy that cuts connections, so flows are spent early.
func TestASmallPutToNearPeersOutlastsItsFirstFlows(t *testing.T) {
	cut := world.Line{Up: 1e9, Down: 1e9, Limit: 500e3, CutAfter: 60e3}
	near := func(*world.World, int) world.Line { return world.Line{Up: 1e9, Down: 1e9} }
	r := newRig(t, 1, trial{bytes: 1e6, push: true, line: cut, lan: true, relays: 12, relayOf: near})
	if err := r.world.Run(20*time.Second, nil); err != nil {
		t.Fatal(err)
	}
	if left := r.user.s.Totals().Left; left > 0 {
		t.Errorf("%d bytes are left", left)
	}
}

func TestTunnelsThatCarryNothingShowNoProgressAndAreDialledSeldom(t *testing.T) {
	cut := with(line(20), func(l *world.Line) { l.CutAfter = 8e3 })
	bothWays(t, trial{bytes: 20e6, line: cut, relays: 10}, func(t *testing.T, r *rig) {
		if err := r.world.Run(2*time.Minute, nil); err != nil {
			t.Fatal(err)
		}
		if kept := r.user.s.Totals().Kept; kept > 0 || r.node.Dials > 600 {
			t.Errorf("it kept %d bytes over %d connections", kept, r.node.Dials)
		}
	})
}

func TestSaturatedRelaysAreNotTakenForDown(t *testing.T) {
	long.Only(t)
	thin := func(_ *world.World, i int) world.Line { return world.Line{Region: i % 3, Up: 10e6, Down: 10e6} }
	bothWays(t, trial{bytes: 20e6, line: line(100), relays: 12, relayOf: thin}, func(t *testing.T, r *rig) {
		users := []*user{r.user}
		for i := range 15 {
			users = append(users, r.newUser(r.world.Add(fmt.Sprint("user", i), with(line(100), func(l *world.Line) { l.Region = i % 3 }))))
		}
		var last time.Duration
		for _, u := range users {
			if err := r.world.Run(5*time.Minute, func() bool { return u.node.Finished }); err != nil {
				t.Fatal(err)
			}
			if down := noticesOf[sched.Down](u); len(down) > 0 {
				t.Errorf("%s took %d busy relays for down", u.node.Name, len(down))
			}
			last = max(last, u.node.FinishedAt)
		}
		need := world.TimeFor(int64(len(users))*r.user.bytes, 12*world.PayloadRate(10e6))
		if t.Log(last, need); last > need*13/10 {
			t.Errorf("all were done after %v; the relays' links need %v", last, need)
		}
	})
}

func TestALotWithNoWorkingSourceIsStuckUntilOneComesBack(t *testing.T) {
	for name, strike := range map[string]func(*server){
		"dead":        func(s *server) { s.node.Kill() },
		"frozen":      func(s *server) { s.node.Freeze() },
		"withholding": func(s *server) { s.withhold = true },
		"refusing":    func(s *server) { s.refusal = wire.Unknown.Refuse("no such lot") },
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, trial{bytes: 1e6, line: line(20), copies: 1}, func(t *testing.T, r *rig) {
				holder := r.user.holders[2][0]
				strike(holder)
				if err := r.world.Run(time.Minute, func() bool { return len(noticesOf[sched.Stuck](r.user)) > 0 }); err != nil {
					t.Fatal(err)
				}
				if stuck := noticesOf[sched.Stuck](r.user)[0].Lot; r.user.holders[stuck.Index][0] != holder || r.user.s.Stuck(stuck).Len() != 1 {
					t.Fatalf("%v is stuck with %d rows", stuck, r.user.s.Stuck(stuck).Len())
				}
				holder.withhold, holder.refusal = false, nil
				holder.start()
				r.run()
			})
		})
	}
}

func TestConnectionsStayWithinTheirBound(t *testing.T) {
	bothWays(t, trial{bytes: 300e6, line: line(200), relayOf: unequal, conns: 40}, func(t *testing.T, r *rig) {
		if over, _ := r.run(); r.node.PeakConns > 42 || over > r.ideal()/2 {
			t.Errorf("it had %d connections, and ended %v late", r.node.PeakConns, over)
		}
	})
}

func TestItGivesWayOnceToCallsThatFail(t *testing.T) {
	r := newRig(t, 1, trial{bytes: 200e6, line: line(50), relays: 24, relayOf: unequal, conns: 32})
	r.user.audited = true
	var conns []int
	for i, failing := range []bool{true, true, true, false, false} {
		r.node.TellAfter(time.Duration(i+1)*4*time.Second, errand{do: func(*machine.Effects) {
			conns = append(conns, r.user.s.Conns())
			r.user.s.GiveWay(failing)
		}})
	}
	r.run()
	if left := conns[0] - 2*tuning.CallConns; slices.Max(conns[1:4]) > left || conns[3] < left-2 || conns[4] <= left {
		t.Errorf("it had %v connections", conns)
	}
}

func TestAVeryFastLinkIsFilledWithFewFlows(t *testing.T) {
	long.Only(t)
	region := func(*world.World, int) world.Line { return world.Line{Region: 1, Up: 1e9, Down: 1e9} }
	bothWays(t, trial{bytes: 20e9, line: line(10_000), relays: 32, relayOf: region}, func(t *testing.T, r *rig) {
		if over, _ := r.run(); r.node.PeakConns > 600 || over > r.ideal()/8 {
			t.Errorf("it had %d connections, and ended %v late", r.node.PeakConns, over)
		}
	})
}

func TestASmallPackageTakesOneFlowToEachNearHolder(t *testing.T) {
	lan := func(*world.World, int) world.Line { return world.Line{Up: 1e9, Down: 1e9} }
	r := newRig(t, 1, trial{bytes: 1e6, line: line(1000), relays: 6, relayOf: lan, lan: true})
	if r.run(); r.node.PeakConns > 6 {
		t.Errorf("it had %d connections", r.node.PeakConns)
	}
}

func TestASinglePullHasOneAuthor(t *testing.T) {
	r := newRig(t, 1, trial{bytes: 300e6, line: line(200), relays: 6, single: true})
	r.world.After(5*time.Second, func() { r.busiest().node.Freeze() })
	r.run()
	for _, moved := range noticesOf[sched.Moved](r.user) {
		if len(moved.Peers) != 1 {
			t.Fatalf("%v came from %d peers", moved.Piece, len(moved.Peers))
		}
	}
}

func TestAComingPieceIsAskedForButNotOwed(t *testing.T) {
	r := newRig(t, 1, trial{bytes: 100, line: line(20), relays: 1, copies: 1})
	relay, s, lot := r.servers[0], r.user.s, frame.Lot{Index: 1}
	r.user.left = -1 // it never finishes
	r.world.After(2*time.Second, func() {
		relay.withhold = true
		r.node.Tell(errand{do: func(*machine.Effects) {
			s.Offer(lot, sched.Source{Peer: relay.node.Peer(), Coming: delivery.FirstRows(1)})
			s.Pull(sched.Pull{Lot: lot, Rows: delivery.FirstRows(1), Bytes: relay.sealed})
		}})
	})
	if err := r.world.Run(2*time.Minute, nil); err != nil {
		t.Fatal(err)
	}
	if peer := s.Peer(relay.node.ID); peer.Owed > 0 || peer.Down || r.node.Memory == 0 || len(noticesOf[sched.Stuck](r.user)) > 0 {
		t.Errorf("while the piece is coming, its peer is %+v, and %d bytes are lent", peer, r.node.Memory)
	}
}

func TestPiecesThatNeverComeLeaveMemoryForOthers(t *testing.T) {
	r := newRig(t, 1, trial{bytes: 50e6, line: line(20), relays: 4, memory: 8 << 20})
	liar := newServer(r.world.Add("liar", far(nil, 0)))
	liar.withhold = true
	r.node.Tell(errand{do: func(*machine.Effects) {
		lot, all := frame.Lot{Index: 1000}, delivery.FirstRows(delivery.MaxRows)
		r.user.s.Warm(liar.node.Peer())
		r.user.s.Offer(lot, sched.Source{Peer: liar.node.Peer(), Coming: all})
		r.user.s.Pull(sched.Pull{Lot: lot, Rows: all, Bytes: 1 << 20, Rank: -1})
	}})
	r.run()
}

// meddle strikes a relay or makes a call at random, and undoes that a little later.
func (r *rig) meddle() {
	random, s := r.world.Rand, r.user.s
	lot := frame.Lot{Index: random.IntN(r.user.columns)}
	relay := r.user.holders[lot.Index][random.IntN(3)]
	offer := func(source sched.Source) func() {
		source.Peer = relay.node.Peer()
		return func() { s.Offer(lot, source) }
	}
	all := delivery.FirstRows(delivery.MaxRows)
	pairs := [][2]func(){
		{relay.node.Kill, relay.start},
		{relay.node.Freeze, relay.node.Thaw},
		{func() { relay.node.Scale(0.01) }, func() { relay.node.Scale(100) }},
		{func() { relay.refusal = wire.Busy.Refuse("later") }, func() { relay.refusal = nil }},
		{func() { s.Withdraw(lot, relay.node.ID) }, offer(sched.Source{Rows: all})},
		{func() { s.Distrust(relay.node.ID, r.world.Now().Add(time.Second)) }, func() { s.Send(relay.node.Peer(), frame.Ping{}) }},
		{func() { s.Warm(relay.node.Peer()) }, func() { s.Cool(relay.node.ID) }},
		{offer(sched.Source{Coming: all}), offer(sched.Source{Rows: all})},
	}
	if r.push {
		pairs = pairs[:len(pairs)-1]
	}
	for i, do := range pairs[random.IntN(len(pairs))] {
		r.node.TellAfter(time.Duration(i*random.IntN(5000))*time.Millisecond, errand{do: func(*machine.Effects) { do() }})
	}
}

func TestInvariantsHoldAndRunsReplayWhateverHappens(t *testing.T) {
	play := func(seed uint64) uint64 {
		r := newRig(t, seed, trial{
			bytes: 12e6, line: line(20), relays: 8, relayOf: unequal,
			push: seed%3 == 0, single: seed%3 == 1, memory: 1 << (19 + seed%5),
		})
		r.user.audited = true
		for i := range 40 {
			r.world.After(time.Duration(i+1)*150*time.Millisecond, r.meddle)
		}
		r.run()
		if room := r.user.budget.Room(); room != r.user.budget.Limit {
			t.Errorf("seed %d: %d bytes are still lent", seed, r.user.budget.Limit-room)
		}
		return r.world.Hash()
	}
	for seed := range long.Or[uint64](30, 3) {
		if first := play(seed); first != play(seed) {
			t.Errorf("seed %d does not replay", seed)
		}
	}
}

// A relay can build a row's parity only once the whole row has left the sender.
func TestRowsArePutInOrder(t *testing.T) {
	for seed := range uint64(3) {
		r := newRig(t, seed, trial{bytes: 36e6, push: true, byRow: true, relays: 6, relayOf: unequal, lan: true, line: world.Line{Up: 1e9, Down: 1e9, Limit: 3e6}})
		r.run()
		furthest, behind := 0, 0
		for _, notice := range r.user.notices {
			if moved, is := notice.(sched.Moved); is {
				if furthest = max(furthest, moved.Piece.Row); furthest > moved.Piece.Row+1 {
					behind++
				}
			}
		}
		if behind > 5 { // a few flows are slow by chance
			t.Errorf("seed %d: %d pieces end over a row behind another", seed, behind)
		}
	}
}
