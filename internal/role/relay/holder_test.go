package relay_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/kit/lotkit"
	"baton/internal/role/relay"
	"baton/internal/storage/nodedir"
)

func TestHoldersSwarmSignAndSignAgainAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a, b, c := r.add(nil), r.add(nil), r.add(nil)
	p := r.parcel(2, 1, 7, 300<<10, 3)
	check(t, p.hold(a, 1, b, c)) // before its peers have heard of the delivery
	p.store(0, a, b, c)
	p.store(1, b, c)
	p.await(a, 1) // its peers don't know of it, so it pulls
	check(t, p.put(a, 0, 3))

	before, err := p.ask(a, 0, 1)
	check(t, err)
	a.stop()
	a.start()
	after, err := p.ask(a, 0, 1)
	check(t, err)
	if !after.Lots.Equal(delivery.Lots(0, 1)) || len(after.Failed) > 0 || after.Roots != before.Roots || after.Boot == before.Boot {
		t.Fatalf("before the restart %+v, after it %+v", before.Record, after.Record)
	}
	for _, n := range []*node{a, b, c} {
		check(t, errors.Join(p.read(n, 0), p.read(n, 1), p.get(p.client, n, request{lot: 1, row: 6, offset: 70_001})))
	}
}

func TestEachPieceReachesEachHolderAboutOnce(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		nodes := []*node{r.add(nil), r.add(nil), r.add(nil)}
		p := r.parcel(1, 1, 48, 256<<10, 3)
		p.store(0, nodes...)
		for _, n := range nodes {
			if got, lot := n.status().ReceivedBytes, p.Geometry.LotBytes(0); got > lot*5/4 {
				t.Errorf("a holder received %d bytes for a lot of %d", got, lot)
			}
		}
	})
}

func TestAFrozenHolderHoldsUpNeitherTheSenderNorTheOthers(t *testing.T) {
	t.Parallel()
	r, disk, thaw := newRig(t, 1), lotkit.NewDisk(), make(chan struct{})
	a, b, frozen := r.add(nil), r.add(nil), r.add(disk)
	p := r.parcel(1, 1, 80, 1<<20, 3) // more than a relay keeps in memory
	check(t, errors.Join(p.hold(a, 0, b, frozen), p.hold(b, 0, a, frozen), p.hold(frozen, 0, a, b)))
	disk.Before(func(op lotkit.Op, _ string) error {
		if op == lotkit.Write {
			select {
			case <-thaw:
			case <-t.Context().Done():
			}
		}
		return nil
	})
	for row := range p.Pieces[0] {
		check(t, p.put(a, 0, row))
	}
	p.await(b, 0)
	close(thaw)
	p.await(frozen, 0)
	check(t, errors.Join(p.read(b, 0), p.read(frozen, 0)))
}

func TestOnlyTheRightCallersAreServed(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 1), t.Context()
	a, b := r.add(nil), r.add(nil)
	p := r.parcel(2, 1, 1, 4096, 1)
	p.store(0, a)
	named, strange := r.NewKey(), r.NewKey()
	recipient, stranger, ticket := r.client(named), r.client(strange), p.Ticket(named.ID())

	check(t, p.get(recipient, a, request{ticket: &ticket}))
	check(t, p.get(r.client(b.Key), a, request{}))
	refused(t, "no ticket", wire.Forbidden, p.get(stranger, a, request{}))
	refused(t, "another's ticket", wire.Forbidden, p.get(stranger, a, request{ticket: &ticket}))
	other := r.parcel(2, 1, 1, 4096, 1)
	other.store(0, a)
	refused(t, "another delivery's ticket", wire.Forbidden, other.get(recipient, a, request{ticket: &ticket}))

	check(t, p.hold(a, 1))
	asStranger := &parcel{p.Delivery, r, stranger}
	refused(t, "hold", wire.Forbidden, asStranger.hold(a, 2))
	refused(t, "put", wire.Forbidden, asStranger.put(a, 1, 0))
	refused(t, "a push from a relay that is no holder", wire.Forbidden, (&parcel{p.Delivery, r, r.client(b.Key)}).put(a, 1, 0))
	_, err := asStranger.ask(a)
	refused(t, "custody", wire.Forbidden, err)
	_, err = asStranger.have(a, 0)
	refused(t, "haves", wire.Forbidden, err)
	refused(t, "a roll call by a relay", wire.Forbidden, a.exchange(r.client(b.Key), is[frame.Receipt], encode(frame.Roll{Delivery: p.ID})))
	_, err = transport.Do(ctx, p.client, a.Peer, wire.OrderRepair, wire.RepairRequest{Grant: p.Grant})
	refused(t, "mend", wire.Forbidden, err)
	_, err = transport.Do(ctx, r.client(b.Key), a.Peer, wire.Drain, wire.None{})
	refused(t, "drain", wire.Forbidden, err)
	if a.status().Draining {
		t.Error("another relay started a drain")
	}
}

func TestBadRequestsAreRefusedAndCostNothing(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t, 1), t.Context()
	a := r.add(nil, func(s *nodedir.RelaySettings) { s.Capacity = 50 << 10 })
	p := r.parcel(2, 1, 2, 4096, 1)
	p.store(0, a)
	refused(t, "a lot that is not reserved", wire.Unknown, p.put(a, 1, 0))
	check(t, p.hold(a, 1))
	refused(t, "over capacity", wire.Full, p.hold(a, 2))
	refused(t, "no such lot", wire.Malformed, p.hold(a, 3))
	refused(t, "a negative lot", wire.Malformed, p.hold(a, -1))
	refused(t, "a row that has not come", wire.Unavailable, p.read(a, 1))

	refused(t, "other bytes", wire.Malformed, p.putBytes(a, 1, 0, p.Pieces[1][1]))
	refused(t, "too long", wire.Malformed, p.putBytes(a, 1, 0, append(p.Pieces[1][0], 0)))
	for _, offset := range []int{-1, 4100, 1 << 62} {
		want := frame.Want{Range: frame.Range{Piece: p.piece(0, 0), Offset: offset, Length: 100}}
		refused(t, "a range outside the piece", wire.Malformed, a.exchange(p.client, is[frame.Data], encode(want)))
	}
	for _, spot := range []custody.Spot{{Row: 2}, {Lot: -1}, {Slice: 1}} {
		_, err := transport.Do(ctx, p.client, a.Peer, wire.Custody, wire.CustodyRequest{Delivery: p.ID, Spots: []custody.Spot{spot}})
		refused(t, "a spot outside the delivery", wire.Malformed, err)
	}
	for _, spot := range []custody.Spot{{Row: 2}, {Lot: -1}, {Slice: 5}} {
		refused(t, "a roll call's spot outside the delivery", wire.Malformed, a.exchange(p.client, is[frame.Receipt], encode(frame.Roll{Delivery: p.ID, Spots: []custody.Spot{spot}})))
	}
	unvoted := r.parcel(2, 1, 1, 4096, 1)
	unvoted.Grant.Votes = p.Grant.Votes
	refused(t, "a grant without its votes", wire.Malformed, unvoted.hold(a, 0))
	_, err := unvoted.ask(a)
	refused(t, "custody of an unknown delivery", wire.Unknown, err)

	check(t, errors.Join(p.tell(a, frame.Forget{Delivery: p.ID, Lots: delivery.Lots(0, 1)}), p.read(a, 0)))
	eventually(t, "the forgotten lot's space is back", func() bool { return p.hold(a, 2) == nil })
}

func TestOnlyAValidReleaseDeletes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3600)
	r.Network.Timers.Turn = time.Hour
	a := r.add(nil)
	live, expired, slow := r.parcel(1, 1, 2, 4096, 1), r.parcel(1, 1, 2, 4096, 1), r.parcel(1, 1, 6, 4096, 1)
	live.store(0, a)
	expired.store(0, a)
	check(t, slow.hold(a, 0))
	for row, trouble := range []func(){
		func() {},
		func() { r.down.Store(true) },
		func() { r.down.Store(false); r.ended.Store(live.ID, statement.Release{}) },
		func() { r.ended.Store(live.ID, expired.Release()) },
		func() { r.ended.Store(live.ID, statement.Release(live.Grant.Votes)) },
		func() { r.ended.Delete(live.ID); r.ended.Store(expired.ID, expired.Release()) },
	} {
		trouble()
		asked := r.asked.Load()
		eventually(t, "the relay has asked", func() bool {
			r.registry.NoteRelease(live.ID)
			return r.asked.Load() > asked+1
		})
		check(t, errors.Join(slow.put(a, 0, row), live.read(a, 0)))
	}
	slow.await(a, 0)
	eventually(t, "the expired delivery is gone", func() bool { return a.status().Deliveries == 2 })
	_, err := expired.ask(a)
	for what, err := range map[string]error{"custody": err, "hold": expired.hold(a, 1), "put": expired.put(a, 0, 0), "get": expired.read(a, 0), "mend": expired.orderRepair(a, a, wire.RepairOrder{})} {
		if refusal, ok := errors.AsType[*wire.Refusal](err); !ok || refusal.Release.Check(r.Network, expired.ID) != nil {
			t.Errorf("%s after the release: %v", what, err)
		}
	}
	check(t, errors.Join(slow.read(a, 0), live.read(a, 0)))

	a.stop() // a start asks for the releases that it missed
	r.ended.Store(live.ID, live.Release())
	r.ended.Store(slow.ID, slow.Release())
	a.start()
	eventually(t, "all space is back", func() bool { return a.status().Used == 0 })
}

func TestARollCallIsAnsweredOnceItsLotsAreSignedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a, p := r.add(nil), r.parcel(2, 1, 2, 1<<20, 1)
	p.store(0, a)
	check(t, p.hold(a, 1))
	roll := frame.Roll{Delivery: p.ID, Nonce: custody.Nonce{7}, Lots: delivery.Lots(0, 1), Spots: []custody.Spot{{Lot: 1, Row: 1, Slice: 1024}}}
	l, err := a.dial(p.client, encode(roll, frame.Ping{}))
	check(t, err)
	defer l.Close()
	check(t, errors.Join(l.await(t.Context(), is[frame.Pong]), p.put(a, 1, 0), p.put(a, 1, 1)))
	var receipt frame.Receipt
	check(t, l.await(t.Context(), func(f frame.Frame, _ []byte) (ok bool) {
		receipt, ok = f.(frame.Receipt)
		return ok
	}))
	record, err := custody.Open(receipt.Record, r.Network.ID, p.ID, p.Geometry.Lots())
	if err != nil || record.Nonce != roll.Nonce || !record.Lots.Equal(roll.Lots) {
		t.Fatalf("the receipt is %+v: %v", record, err)
	}
	size, hash := p.Geometry.SealedBytes(), merkle.Piece(p.Pieces[1][1])
	if !merkle.CheckChunk(receipt.Proofs[0], size, 1024, hash) || merkle.CheckChunk(receipt.Proofs[0], size, 1023, hash) || frame.Size(receipt) > 2500 {
		t.Errorf("a receipt of %d bytes does not prove just its spot", frame.Size(receipt))
	}
}

func flipLastPiece(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	check(t, err)
	data[len(data)-8192]++
	check(t, os.WriteFile(path, data, 0o600))
}

func TestAnAuditWithdrawsWhatIsDeletedOrDamaged(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a := r.add(nil)
	p := r.parcel(3, 1, 1, 8192, 1)
	for lot := range 3 {
		p.store(lot, a)
	}
	before, err := p.ask(a)
	check(t, errors.Join(err, os.Remove(a.lotFile(p, 0))))
	flipLastPiece(t, a.lotFile(p, 1))
	after, err := p.ask(a, 0, 1, 2)
	if err != nil || !after.Lots.Equal(delivery.Lots(2)) || len(after.Failed) > 0 || after.Seq <= before.Seq {
		t.Fatalf("the answer is %+v: %v", after.Record, err)
	}
	refused(t, "the deleted lot", wire.Unknown, p.read(a, 0))
	refused(t, "the damaged lot", wire.Conflict, p.read(a, 1))
}

func TestAScrubFindsDamageAndTheLotIsHealed(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 60)
	r.Network.Timers.Scrub, r.Network.Timers.Audit = time.Second, time.Hour
	a, b := r.add(nil), r.add(nil)
	// An audit reads one row of a lot, and the few that keepers make meanwhile can't hit the last of each.
	parcels := []*parcel{r.parcel(1, 1, 100, 8192, 2), r.parcel(1, 1, 100, 8192, 2), r.parcel(1, 1, 100, 8192, 2)}
	for _, p := range parcels {
		p.store(0, a, b)
		p.store(1, a, b) // or a rebuild would read the first
	}
	for _, p := range parcels {
		flipLastPiece(t, a.lotFile(p, 0))
	}
	eventually(t, "it is found and healed", func() bool { s := a.status(); return s.Lost == len(parcels) && s.Lots == 2*len(parcels) })
	for _, p := range parcels {
		check(t, p.read(a, 0))
	}
}

func TestAScrubKeepsItsPaceWhileTheStoreIsInUse(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := newRig(t, 60)
	r.Network.Timers.Scrub, r.Network.Timers.Audit = 24*time.Second, time.Hour
	a := r.add(nil)
	idle, popular := r.parcel(1, 1, 200, 8192, 1), r.parcel(1, 1, 3, 8192, 1) // an audit is unlikely to hit the row
	idle.store(0, a)
	idle.store(1, a) // or a rebuild would read the first
	popular.store(0, a)
	flipLastPiece(t, a.lotFile(idle, 0))
	flipLastPiece(t, a.lotFile(idle, 1))
	eventually(t, "the damage is found", func() bool {
		check(t, popular.read(a, 0))
		return a.status().Lost == 2
	})
}

func TestAMendCopiesOnlyWhatIsShort(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a, b, c := r.add(nil), r.add(nil), r.add(nil)
		p := r.parcel(1, 1, 3, 8192, 2)
		p.store(0, a, b)
		order := wire.RepairOrder{LotOrder: wire.LotOrder{Peers: peers(a, b)}, Endangered: true}
		check(t, p.orderRepair(a, c, order))
		eventually(t, "the mend has ended", func() bool { s := c.status(); return s.Repairing == 0 && s.Filling == 0 })
		if lots := c.status().Lots; lots != 0 {
			t.Fatalf("a lot with enough holders was copied")
		}
		b.stop()
		check(t, p.orderRepair(a, c, order))
		p.await(c, 0)
		check(t, p.read(c, 0))
	})
}

func TestALostLotIsRebuiltAndBadParityIsFinal(t *testing.T) {
	inFakeTime(t, 1, func(t *testing.T, r *rig) {
		a, dead, c := r.add(nil), r.add(nil), r.add(nil)
		dead.stop()
		rebuild := func(p *parcel, lost int) wire.RepairOrder {
			order := wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lost}}
			for lot := range p.Geometry.Width() {
				if lot == 0 {
					order.Stripe = append(order.Stripe, wire.LotOrder{Lot: lot, Peers: peers(dead)})
				} else if lot != lost {
					p.store(lot, a)
					order.Stripe = append(order.Stripe, wire.LotOrder{Lot: lot, Peers: peers(dead, a)})
				}
			}
			check(t, p.orderRepair(a, c, order))
			return order
		}
		for _, lost := range []int{2, 5} { // data and parity
			p := r.parcel(4, 2, 3, 68<<10, 1)
			rebuild(p, lost)
			p.await(c, lost)
			check(t, p.read(c, lost))
		}
		p := r.parcel(4, 2, 3, 8192, 1)
		p.Pieces[4][1][9]++
		order := rebuild(p, 2)
		eventually(t, "the mend has ended", func() bool { return c.status().Repairing == 0 })
		refused(t, "a second rebuild", wire.Conflict, p.orderRepair(a, c, order))
		refused(t, "reading what was rebuilt", wire.Unknown, p.read(c, 2))
	})
}

func TestADrainEndsOnlyOnceOthersHoldEverything(t *testing.T) {
	inFakeTime(t, 60, func(t *testing.T, r *rig) {
		a, b := r.add(nil), r.add(nil)
		p := r.parcel(1, 1, 2, 8192, 2)
		p.store(0, a, b)
		p.store(1, a, b)
		polls, drained := make(chan relay.Status, 1000), make(chan error, 1)
		go func() { drained <- relay.Drain(t.Context(), a.Node, func(s relay.Status) { polls <- s }) }()
		for range 8 {
			if s := <-polls; s.Drained || s.DrainLeft != 2 {
				t.Fatalf("with nobody to take the lots, the status is %+v", s)
			}
		}
		refused(t, "a new lot", wire.Full, r.parcel(1, 1, 1, 4096, 1).hold(a, 0))
		c := r.add(lotkit.NewDisk())
		check(t, <-drained)
		if err := <-a.ended; !errors.Is(err, relay.ErrDrained) {
			t.Fatalf("the relay ended with %v", err)
		}
		check(t, errors.Join(p.read(c, 0), p.read(c, 1)))
	})
}
