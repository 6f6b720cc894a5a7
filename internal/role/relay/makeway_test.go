package relay_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/merkle"
	"baton/internal/core/repair"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/remote/holder"
	"baton/internal/role/relay"
	"baton/internal/storage/lotstore"
	"baton/internal/storage/nodedir"
)

// A squeeze is three full relays that each have both lots of a delivery, of which either is enough. Another
// delivery's lots lack their second copies.
type squeeze struct {
	*rig
	full        []*node
	lone        *node
	rich, needy *parcel
	policy      repair.Policy
}

// newSqueeze stores so many of the first delivery's two lots. A shortage must last for patience.
func newSqueeze(t *testing.T, lots int, patience time.Duration) *squeeze {
	s := &squeeze{rig: newRig(t, 60)}
	s.Network.Timers.Scrub, s.Network.Timers.Audit = 2*patience, 2*time.Second
	s.policy = repair.NewPolicy(s.Network.Timers)
	s.rich, s.needy = s.parcel(1, 1, 3, 64<<10, 3), s.parcel(1, 1, 3, 64<<10, 2)
	roomFor := func(lots int) *node {
		return s.add(nil, func(r *nodedir.RelaySettings) {
			r.Capacity = lotstore.FileBytes(s.rich.Admitted, 0) * int64(2*lots+1) / 2
		})
	}
	s.lone, s.full = roomFor(2), []*node{roomFor(lots), roomFor(lots), roomFor(lots)}
	for _, n := range s.full {
		eventually(t, "the lone relay may ask for room", func() bool {
			_, err := transport.Do(t.Context(), s.client(s.lone.Key), n.Peer, wire.AskForRoom, wire.RepairRequest{Grant: s.needy.Grant})
			return err == nil
		})
	}
	// All room is reserved before the first lot is signed for, or repair might take some.
	check(t, errors.Join(s.needy.hold(s.lone, 0), s.needy.hold(s.lone, 1)))
	for _, n := range s.full {
		for lot := range lots {
			check(t, s.rich.hold(n, lot, s.full...))
		}
	}
	for lot := range lots {
		s.rich.store(lot, s.full...)
	}
	s.needy.store(0, s.lone)
	s.needy.store(1, s.lone)
	return s
}

// holders returns the set of the full relays that have a file of a lot.
func (s *squeeze) holders(p *parcel, lot int) (set int) {
	for i, n := range s.full {
		if files, _ := filepath.Glob(filepath.Join(n.StoreDir, relay.LotsFolder, fmt.Sprintf("%s-%d-*.lot", p.ID, lot))); len(files) > 0 {
			set |= 1 << i
		}
	}
	return set
}

const allThree = 0b111

// ample returns twice the time that making way takes.
func (s *squeeze) ample() time.Duration { return 2 * (s.policy.Shortage + 3*s.policy.Audit) }

func TestAThirdCopyMakesWayOnceRoomHasLongBeenShort(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s := newSqueeze(t, 2, 24*time.Second)
	began := time.Now()
	s.promised.Store(1 << 40)
	for time.Since(began) < s.policy.Shortage && s.holders(s.rich, 0)&s.holders(s.rich, 1) == allThree {
		time.Sleep(s.policy.Audit / 4)
	}
	eventually(t, "a copy has made way", func() bool { return s.holders(s.rich, 0)&s.holders(s.rich, 1) != allThree })
	if took := time.Since(began); took < s.policy.Shortage {
		t.Errorf("a copy was deleted after only %v", took)
	}
	eventually(t, "a needy lot has its second copy", func() bool { return s.holders(s.needy, 0)|s.holders(s.needy, 1) != 0 })
	time.Sleep(6 * s.policy.Audit) // for any further copy to make way
	first, second := s.holders(s.rich, 0), s.holders(s.rich, 1)
	if first|second != allThree || first&(first-1) == 0 || second&(second-1) == 0 {
		t.Errorf("the lots are left on the relays %03b and %03b, and must each have two and outlast any two", first, second)
	}
}

func TestNoCopyMakesWayUnlessAllConditionsHold(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lots int
		set  func(*squeeze)
	}{
		"the network has room":           {2, func(*squeeze) {}},
		"the stripe has used its parity": {1, func(s *squeeze) { s.promised.Store(1 << 40) }},
		"the record nodes fall silent": {2, func(s *squeeze) {
			s.promised.Store(1 << 40)
			time.Sleep(s.policy.Shortage / 4)
			s.silent.Store(true)
		}},
		"the named lots have two copies": {2, func(s *squeeze) {
			other := s.add(nil)
			eventually(s.t, "the needy lots are repaired", func() bool { return other.status().Lots == 2 })
			s.promised.Store(1 << 40)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSqueeze(t, c.lots, 8*time.Second)
			c.set(s)
			liar := s.client(s.lone.Key)
			request := wire.RepairRequest{Grant: s.needy.Grant, Lots: []wire.RepairOrder{{Endangered: true}}}
			for end := time.Now().Add(s.ample()); time.Now().Before(end); time.Sleep(s.policy.Audit / 2) {
				for _, n := range s.full {
					_, err := transport.Do(t.Context(), liar, n.Peer, wire.AskForRoom, request)
					check(t, err)
				}
			}
			for lot := range c.lots {
				if set := s.holders(s.rich, lot); set != allThree {
					t.Errorf("lot %d is left on the relays %03b", lot, set)
				}
			}
		})
	}
}

func TestReadingALotChecksEveryRow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	a, p := r.add(nil), r.parcel(1, 1, 3, 1<<20, 1)
	p.store(0, a)
	var pieces []digest.Hash
	for _, piece := range p.Pieces[0] {
		pieces = append(pieces, merkle.Piece(piece))
	}
	auditor := holder.Auditor{Client: p.client, Network: r.Network, Delivery: p.Admitted}
	check(t, auditor.ReadLot(t.Context(), a.Peer, 0, pieces))
	other := slices.Clone(pieces)
	other[len(other)-1][0]++
	if auditor.ReadLot(t.Context(), a.Peer, 0, other) == nil || auditor.ReadLot(t.Context(), a.Peer, 1, pieces) == nil {
		t.Error("a false last row, or a lot that the relay lacks, passes")
	}
}
