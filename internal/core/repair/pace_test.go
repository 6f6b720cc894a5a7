package repair

import (
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

func TestAHolderWhoseAuditsTimeOutCountsForOnePeriod(t *testing.T) {
	w := newWorld(t, 20, stripes(1), 6).handOff()
	r := w.relays[0]
	r.sluggish = true
	for len(w.auditedAt) == 0 {
		w.run(tick)
	}
	if w.run(w.policy.Proof); w.ordered > 0 {
		t.Fatalf("%d copies were ordered for a holder that is only slow", w.ordered)
	}
	for lot := range r.lots {
		r.lots[lot] = false
	}
	w.repaired(w.policy.Audit + w.policy.Grace + w.policy.Turn)
}

func TestASpellOfSlowAuditsOrdersNothing(t *testing.T) {
	w := newWorld(t, 20, stripes(1), 6).handOff()
	for _, sluggish := range []bool{false, true, false} {
		for _, r := range w.relays[:5] {
			r.sluggish = sluggish
		}
		w.run(w.policy.Proof * 9 / 10)
	}
	if w.run(time.Hour); w.ordered > 0 {
		t.Errorf("%d copies were ordered", w.ordered)
	}
}

func TestAnOrderThatTimesOutIsNotGivenTwice(t *testing.T) {
	for _, drops := range []bool{false, true} {
		w := newWorld(t, 20, stripes(1), 6).handOff()
		for i, r := range w.relays {
			r.deaf, r.drops = true, drops && i%2 == 0
		}
		lost := len(w.relays[1].lots)
		w.relays[1].dead = true
		if w.repaired(time.Hour); !drops && w.ordered != lost {
			t.Errorf("%d copies were ordered for %d that were lost", w.ordered, lost)
		}
	}
}

func TestChecksStayWithinTheirShareOfSlowLinksAndNeverStop(t *testing.T) {
	const uplink, lasts = 250e3, 6 * time.Hour
	for _, duties := range []int{10, 8000} {
		w := newWorld(t, 80, stripes(1), 6)
		for _, r := range w.relays {
			r.Uplink = uplink
		}
		w.list()
		w.duties = duties
		w.handOff().run(time.Hour)
		w.checkBytes = 0
		w.run(lasts)
		deliveries := len(w.relays) * duties / 8
		if share := float64(w.checkBytes*deliveries) / lasts.Seconds() / (uplink * float64(len(w.relays))); duties == 10 && share > 0.05 {
			t.Errorf("the checks of %d such deliveries take %.1f%% of the uplink", deliveries, 100*share)
		}
		for pair, at := range w.auditedAt {
			if pair[0].duty.Keeping() && !pair[0].duty.standsBy() && w.now.Sub(at) > time.Hour {
				t.Fatalf("with %d duties a keeper has not audited a holder for %s", duties, w.now.Sub(at))
			}
		}
	}
}

func TestATinyDeliveryIsOnlyAudited(t *testing.T) {
	g, err := geometry.Plan(100, 1000)
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, 12, g, 6).handOff()
	w.run(time.Hour)
	w.probes = 0
	w.run(10 * w.policy.Audit)
	if pairs := roster.FirstKeepers*len(w.relays) + samplesAmong(len(w.relays))*(roster.KeeperCount-roster.FirstKeepers); w.probes > 12*pairs {
		t.Errorf("%d probes for ten audits of each of %d pairs", w.probes, pairs)
	}
}

func TestAHolderOfFewBytesIsAskedForADownloadInEveryThirdAudit(t *testing.T) {
	tiny, err := geometry.Plan(100, 1000)
	if err != nil {
		t.Fatal(err)
	}
	for g, want := range map[geometry.Geometry]int{tiny: 3, stripes(1): 9} {
		w := newWorld(t, 12, g, 6).handOff()
		d, r, downloads := w.keepers()[0].duty, w.holdersOf(0)[0], 0
		for range 9 {
			w.now = w.now.Add(w.policy.Audit)
			p := d.probe(d.contacts[r.ID], w.now)
			if d.Answered(p, Answer{Record: r.record()}, w.now); p.Fetch && len(p.Audit) > 0 {
				downloads++
			}
		}
		if downloads != want {
			t.Errorf("%d of nine audits had a download, want %d", downloads, want)
		}
	}
}
