package roster_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

func entry(n int) roster.Relay {
	return roster.Relay{
		ID: identity.ID{byte(n), byte(n >> 8)}, Serial: network.Serial{byte(n), byte(n >> 8)},
		Volunteer: "volunteer-1234", Region: "europe", Addr: "203.0.113.100:7440", Capacity: 300e9, Free: 100e9, Uplink: 12e6,
	}
}

func settled(relays ...roster.Relay) roster.Opinion {
	return roster.Opinion{View: roster.New(relays).View(), Settled: true}
}

func TestMerge(t *testing.T) {
	type opinions = []roster.Opinion
	type relays = []roster.Relay
	a, starting := entry(1), roster.Opinion{}
	moved, boastful, rebooted, twin := a, a, a, entry(2)
	moved.Addr, boastful.Free, rebooted.Boot, twin.Serial = "198.51.100.1:1", 299e9, roster.Boot{1}, a.Serial
	for name, c := range map[string]struct {
		last  relays
		views opinions
		want  relays
	}{
		"two of three list it":         {nil, opinions{settled(a), settled(a), settled()}, relays{a}},
		"one can't add":                {nil, opinions{settled(a), settled(), settled()}, nil},
		"one can't keep":               {relays{a}, opinions{settled(a), settled(), settled()}, nil},
		"one can't move":               {relays{a}, opinions{settled(moved), settled(a), settled()}, relays{a}},
		"one can't move a newcomer":    {nil, opinions{settled(moved), settled(a), settled()}, nil},
		"one can't inflate":            {nil, opinions{settled(boastful), settled(a), settled(a)}, relays{a}},
		"two views change nothing":     {relays{a}, opinions{settled(), settled()}, relays{a}},
		"starting nodes drop nobody":   {relays{a}, opinions{starting, starting, starting, settled(), settled()}, relays{a}},
		"most see the new boot":        {relays{a}, opinions{settled(a), settled(rebooted), settled(rebooted)}, relays{rebooted}},
		"a tie changes nothing":        {relays{rebooted}, opinions{settled(a), settled(a), settled(rebooted), settled(rebooted)}, relays{rebooted}},
		"an invite spent twice is one": {nil, opinions{settled(a), settled(a), settled(twin), settled(twin), settled(twin)}, relays{twin}},
	} {
		last := roster.New(c.last)
		got := roster.Merge(last, c.views, 1)
		if !slices.Equal(got.Relays(), c.want) || slices.Equal(c.last, c.want) != (got == last) {
			t.Errorf("%s: got %+v", name, got.Relays())
		}
	}
}

// Followers of every age must end with the ledger's view, also across restarts
// from a save that they are ahead of.
func TestLedgerBringsAnyFollowerUpToDate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	ledger, saved := roster.NewLedger(roster.Epoch{1}, roster.SavedLedger{}), roster.SavedLedger{}
	views, cursors := make([]roster.View, 20), make([]roster.Cursor, 20)
	for i := range views {
		views[i] = roster.View{}
	}
	deltas := 0
	for step := range 50_000 {
		relay := entry(random.IntN(30))
		relay.Free, relay.Boot[0] = random.Int64N(3), byte(random.IntN(20)/19)
		switch n := random.IntN(1000); {
		case n < 2:
			ledger = roster.NewLedger(roster.Epoch{2, byte(step), byte(step >> 8)}, saved)
			saved = ledger.Save()
		case n < 30:
			saved = ledger.Save()
		case n < 150:
			ledger.Drop(relay.ID)
		case n < 700:
			ledger.Put(relay)
		default:
			i := random.IntN(len(views))
			from := cursors[i]
			if i%2 == 0 {
				if from = ledger.Rewind(from); 4*ledger.Behind(from) > 5*ledger.Behind(cursors[i]) {
					t.Fatalf("step %d: rewinding took a follower from %d to %d behind", step, ledger.Behind(cursors[i]), ledger.Behind(from))
				}
			}
			delta, _ := ledger.Since(from)
			if err := views[i].Apply(delta); err != nil || !maps.Equal(views[i], ledger.View()) {
				t.Fatalf("step %d: the follower differs (%v)", step, err)
			}
			if cursors[i] = ledger.Cursor(); !delta.Full {
				deltas++
			}
		}
	}
	if deltas < 10_000 {
		t.Errorf("only %d answers were deltas", deltas)
	}
}

func TestDeltaGrowsWithChangesNotRelays(t *testing.T) {
	ledger := roster.NewLedger(roster.Epoch{1}, roster.SavedLedger{})
	for n := range 20_000 {
		ledger.Put(entry(n))
	}
	from, fuller := ledger.Cursor(), entry(5)
	fuller.Free--
	ledger.Put(entry(4))
	ledger.Put(fuller)
	ledger.Drop(entry(6).ID)
	ledger.Release(delivery.ID{9})
	delta, hints := ledger.Since(from)
	if size := len(codec.Encode(delta)); size > 100 || len(delta.Space) != 1 || len(delta.Gone) != 1 || !slices.Equal(hints, []delivery.ID{{9}}) {
		t.Errorf("%d bytes: %+v, %v", size, delta, hints)
	}
	whole, _ := ledger.Since(roster.Cursor{})
	t.Logf("the whole view is %d bytes", len(codec.Encode(whole)))
	for n := range 40_000 {
		ledger.Release(delivery.ID{byte(n)})
	}
	if delta, _ := ledger.Since(from); !delta.Full {
		t.Error("the history has no bound")
	}
}

func TestSpaceReportsAreFew(t *testing.T) {
	const capacity, lot = 300_000_000_000, 256 << 20
	told, reports := int64(capacity), 0
	for free := told; free >= 0; free -= lot {
		if roster.SpaceMoved(told, free, capacity, 20_000, true) {
			told, reports = free, reports+1
		}
	}
	t.Logf("filling the relay took %d reports", reports)
	if reports > 32 || told > capacity/128 {
		t.Errorf("%d reports, the last of %d bytes", reports, told)
	}
	if !roster.SpaceMoved(capacity-1, capacity, capacity, 20_000, true) || !roster.SpaceMoved(0, 1, capacity, 20_000, true) || !roster.SpaceMoved(50e6, 51e6, 100e6, 8, true) {
		t.Error("freed space does not show")
	}
	if roster.SpaceMoved(10e9, 9.8e9, 10e9, 8, false) {
		t.Error("a transfer that is under way causes fine reports")
	}
}

func TestPaceLeavesRoomForRoundTrips(t *testing.T) {
	for _, scale := range []int{1, 60, 3600} {
		for _, relays := range []int{0, 8, 500, 20_000} {
			if p := roster.PaceFor(network.DefaultTimers(scale), relays); p.Push > p.CheckIn || p.Down < 2*p.CheckIn+time.Second {
				t.Errorf("scale %d, %d relays: %+v", scale, relays, p)
			}
		}
	}
}

func BenchmarkMerge20000(b *testing.B) {
	var relays []roster.Relay
	for n := range 20_000 {
		relays = append(relays, entry(n))
	}
	last, views := roster.New(relays), slices.Repeat([]roster.Opinion{settled(relays...)}, 5)
	for b.Loop() {
		roster.Merge(last, views, 1)
	}
}
