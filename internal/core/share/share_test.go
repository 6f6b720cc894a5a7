package share_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/share"
)

const hostile = 20 // 1% of 2,000

func sender(n int) share.Account { return share.Sender(identity.ID{1, byte(n)}) }

func TestGreedyUsersLeaveSomeForANewcomerAndAnEighthForRepair(t *testing.T) {
	const size = 1024
	s := share.NewSplit(size)
	take := func(a share.Account, forRepair bool) (got int) {
		for ; s.Fits(a, forRepair, 1); got++ {
			s.Add(a, forRepair, 1)
		}
		return got
	}
	total := take(sender(0), false)
	if total < size*6/10 {
		t.Errorf("alone, a user gets %d of %d", total, size)
	}
	for n := 1; n < 256; n++ {
		got := take(sender(n), false)
		if total += got; got < 7 && n <= hostile {
			t.Errorf("user %d gets %d", n, got)
		}
	}
	for n := range 256 {
		total += take(share.Volunteer(fmt.Sprint(n)), true)
	}
	if first := s.Held(share.Volunteer("0")); total != size || first != size/8*3/4 {
		t.Errorf("%d of %d were given out, and %d to the first repair", total, size, first)
	}
}

func TestRoomIsWhatFitsOneByOne(t *testing.T) {
	for _, size := range []int64{1, 16, 128, 1000} {
		p := share.NewPool(size)
		for n := range 64 {
			room := p.Room(sender(n))
			for p.Fits(sender(n), 1) {
				p.Add(sender(n), 1)
			}
			if got := p.Held(sender(n)); got != room || p.Room(sender(n)) != 0 {
				t.Fatalf("account %d had room for %d of %d, and got %d", n, room, size, got)
			}
		}
	}
}

// A fixture plays a relay's store.
type fixture struct {
	*share.Space
	unsigned map[delivery.ID]int
	rows     map[delivery.ID]int
	evicted  int
}

func newFixture(capacity int64, crowd share.Crowd, holdings ...share.Holding) *fixture {
	return &fixture{Space: share.NewSpace(capacity, capacity, crowd, holdings), unsigned: map[delivery.ID]int{}, rows: map[delivery.ID]int{}}
}

// fill reserves lots of one delivery until it has all, or one is refused.
func (s *fixture) fill(id delivery.ID, o share.Offer) (got int, err error) {
	s.rows[id] = o.Geometry.LotRows(0)
	for ; s.unsigned[id] < o.Geometry.Lots(); got++ {
		err := s.Reserve(id, o, 0, func(victim delivery.ID) int {
			s.unsigned[victim]--
			s.evicted++
			return s.rows[victim]
		})
		if err != nil {
			return got, err
		}
		s.unsigned[id]++
	}
	return got, nil
}

func planned(t *testing.T, from, copies int, bytes int64) share.Offer {
	g, err := geometry.Plan(1, bytes)
	if err != nil {
		t.Fatal(err)
	}
	return share.Offer{Sender: sender(from), Geometry: g, Copies: copies}
}

func TestSquattersGiveWayUntilAllHaveTheSame(t *testing.T) {
	for _, bytes := range []int64{1e11, 8e12} { // the first runs out of slots, the second of rows
		s := newFixture(1<<50, share.Crowd{Volunteers: 3})
		everyone := func() {
			for n := range hostile + 1 {
				o := planned(t, n, 3, bytes)
				if bytes < 1e12 {
					o.Geometry.StripeRows = 1
				}
				if _, err := s.fill(delivery.ID{byte(n)}, o); !errors.Is(err, share.ErrBusy) {
					t.Fatal(err)
				}
			}
		}
		everyone()
		everyone()
		settled, lots, rows := s.evicted, 0, 0
		for id, n := range s.unsigned {
			lots, rows = lots+n, rows+n*s.rows[id]
		}
		if last := s.unsigned[delivery.ID{hostile}]; last < lots/(hostile+1)*9/10 {
			t.Errorf("the last to come has %d of %d lots", last, lots)
		}
		if lots > share.MaxFillingLots-share.MaxRepairs || rows > share.MaxFillingRows*7/8 {
			t.Errorf("senders have %d lots and %d rows, which leaves repair too few", lots, rows)
		}
		if everyone(); s.evicted > settled+hostile {
			t.Errorf("%d more lots changed hands among equals", s.evicted-settled)
		}
	}
}

func TestSendersLeaveSpaceForRepair(t *testing.T) {
	const capacity = 1e10
	o := planned(t, 0, 3, 1e11)
	got, err := newFixture(capacity, share.Crowd{Volunteers: 3}).fill(delivery.ID{}, o)
	if taken := int64(got) * o.Geometry.LotBytes(0); !errors.Is(err, share.ErrFull) || taken > capacity*0.95 || taken < capacity*0.94 {
		t.Errorf("a sender took %d bytes, and then got %v", taken, err)
	}
}

func TestTinyDeliveriesOfSomeLeaveRoomForOthers(t *testing.T) {
	var held []share.Holding
	for n := range hostile {
		for s := newFixture(1e12, share.Crowd{Volunteers: 5}, held...); ; {
			id, o := delivery.ID{1, byte(len(held)), byte(len(held) >> 8)}, planned(t, n, 3, 10)
			if err := s.Reserve(id, o, 0, func(delivery.ID) int { return 0 }); errors.Is(err, share.ErrFull) {
				break
			} else if err != nil { // the lots so far get signed for
				s = newFixture(1e12, share.Crowd{Volunteers: 5}, held...)
				continue
			}
			held = append(held, share.Holding{Delivery: id, Sender: o.Sender, Bytes: 8192, Lots: 1})
		}
	}
	if got, err := newFixture(1e12, share.Crowd{Volunteers: 5}, held...).fill(delivery.ID{2}, planned(t, hostile, 3, 5e10)); err != nil || len(held) > share.MaxDeliveries*7/8 {
		t.Errorf("beside %d tiny deliveries, another sender gets %d lots: %v", len(held), got, err)
	}
}

func TestAnInviteIsHeldToItsQuotaOverManyOffers(t *testing.T) {
	const quota, volunteers = 16e12, 2000
	var signed []share.Holding
	o, taken := planned(t, 0, 3, 5e10), int64(0)
	o.Quota = quota
	for n := range int(quota / 5e10) {
		id, crowd := delivery.ID{byte(n), byte(n >> 8)}, share.Crowd{Volunteers: volunteers, MedianRoom: 1e12}
		got, _ := (&fixture{share.NewSpace(1e12, 1e12-taken, crowd, signed), map[delivery.ID]int{}, map[delivery.ID]int{}, 0}).fill(id, o)
		signed = append(signed, share.Holding{Delivery: id, Sender: o.Sender, Lots: got, Bytes: int64(got) * o.Geometry.LotBytes(0)})
		taken += int64(got) * o.Geometry.LotBytes(0)
	}
	const admitted = quota * 3 * 70 / 64
	if float64(taken)*volunteers > 3*admitted || float64(taken)*volunteers < 2*admitted {
		t.Errorf("if every relay takes %d bytes, that is not two to three times the %g admitted", taken, admitted)
	}
}

func TestEveryAdmittedOfferFitsOnHalfOfTheVolunteers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		copies := 1 + rng.IntN(8)
		crowd := share.Crowd{Volunteers: 2*copies + rng.IntN(1<<rng.IntN(12)), MedianRoom: 1e12}
		o := planned(t, 0, copies, 1+rng.Int64N(1<<rng.IntN(44)))
		if most := crowd.MostLots(o, rng.Int64N(2e12)); most*(crowd.Volunteers/2) < copies*o.Geometry.Lots() {
			t.Fatalf("%d volunteers take %d lots each of %d copies of %s", crowd.Volunteers, most, copies, o.Geometry)
		}
	}
}

func TestAFewVolunteersCannotMoveTheEvenShare(t *testing.T) {
	var relays []roster.Relay
	for n := range 100 {
		relay := roster.Relay{ID: identity.ID{byte(n)}, Volunteer: fmt.Sprint(min(n, 60)), Capacity: 1e9, Free: 1e9}
		if n >= 50 {
			relay.Capacity, relay.Free, relay.Uplink = 1<<60, 1<<60, 1<<60
		}
		relays = append(relays, relay)
	}
	if crowd := share.CrowdOf(roster.New(relays)); crowd != (share.Crowd{Volunteers: 61, MedianRoom: 1e9}) {
		t.Errorf("got %+v", crowd)
	}
}

func TestReservationsAloneTakeLittleOfALargeNetwork(t *testing.T) {
	const capacity, volunteers = 2e12, 2000
	o := planned(t, 0, 16, 2e12)
	o.Quota, o.Geometry.PieceBytes = 16e12, geometry.MaxPieceBytes
	got, err := newFixture(capacity, share.Crowd{Volunteers: volunteers, MedianRoom: capacity / 10}).fill(delivery.ID{}, o)
	if taken := int64(got) * o.Geometry.LotBytes(0); !errors.Is(err, share.ErrBusy) || taken > capacity/50 || got < o.Geometry.Parity {
		t.Errorf("a sender that has sent nothing holds %d lots, %d bytes, and then got %v", got, taken, err)
	}
}

// Whole lots that wait for a slow disk can't be evicted.
func TestOneSendersWholeLotsLeaveSlotsForAnother(t *testing.T) {
	for _, bytes := range []int64{10, 8e12} { // the first runs out of slots, the second of rows
		s, o := share.NewSpace(1<<50, 1<<50, share.Crowd{Volunteers: 3}, nil), planned(t, 0, 3, bytes)
		keep := func(delivery.ID) int { return 0 }
		var err error
		for n := 0; err == nil; n++ {
			err = s.Reserve(delivery.ID{1, byte(n), byte(n >> 8)}, o, 0, keep)
		}
		if !errors.Is(err, share.ErrBusy) {
			t.Fatal(err)
		}
		if err := s.Reserve(delivery.ID{2}, planned(t, 1, 3, bytes), 0, keep); err != nil {
			t.Errorf("beside one sender's deliveries of %d bytes, another is refused: %v", bytes, err)
		}
	}
}

func TestManySendersWholeLotsLeaveSlotsForANewcomer(t *testing.T) {
	for _, bytes := range []int64{10, 8e12} { // the first runs out of slots, the second of rows
		s := share.NewSpace(1<<50, 1<<50, share.Crowd{Volunteers: 3}, nil)
		for from := range hostile + 1 {
			o, got := planned(t, from, 3, bytes), 0
			for s.Reserve(delivery.ID{byte(from), byte(got), byte(got >> 8)}, o, 0, func(delivery.ID) int { return 0 }) == nil {
				got++
			}
			if got == 0 {
				t.Errorf("beside %d senders' deliveries of %d bytes, another gets no lot", from, bytes)
				break
			}
		}
	}
}

// An expected failure: see journal/bugs/whole-lots-shut-out-other-senders.md.
func TestWholeLotsOfThirtyThreeInvitesShutOutANewcomer(t *testing.T) {
	const enough = 33
	s := share.NewSpace(1<<50, 1<<50, share.Crowd{Volunteers: 3}, nil)
	for from := range enough + 1 {
		o, got := planned(t, from, 3, 10), 0
		for s.Reserve(delivery.ID{byte(from), byte(got), byte(got >> 8)}, o, 0, func(delivery.ID) int { return 0 }) == nil {
			got++
		}
		switch {
		case got == 0 && from < enough:
			t.Fatalf("only %d invites shut out a newcomer", from)
		case got == 0:
			t.Logf("expected failure of an open bug: beside %d invites, another gets no lot", from)
		case from == enough:
			t.Error("the newcomer got a lot; take the bug out of the README's known issues")
		}
	}
}
