package repair

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// quiet returns a world whose holders are too small for plain probes, and in which no audit falls due.
func quiet(t *testing.T, relays int) *world {
	g, err := geometry.Plan(100, 3_000_000)
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, relays, g, 6)
	w.policy.Audit = 1000 * time.Hour
	w.policy.Day = 1000 * w.policy.Audit
	return w.handOff()
}

func TestANewHoldersFirstProbeIsItsFirstAudit(t *testing.T) {
	w := quiet(t, 30)
	if w.run(30 * time.Minute); w.probes > len(w.auditedAt) {
		t.Errorf("%d probes made %d audits", w.probes, len(w.auditedAt))
	}
}

func TestRestartsThatAreAnnouncedDrawNoProbe(t *testing.T) {
	w := quiet(t, 30)
	for _, r := range w.relays {
		r.Boot[0]++
		r.Addr = "elsewhere"
	}
	w.list()
	w.run(w.policy.Probe / 3)
	for _, r := range w.relays {
		w.announce(r)
	}
	if w.run(3 * w.policy.Probe); w.probes > 0 {
		t.Errorf("%d probes", w.probes)
	}
}

func TestAnEmptyRelayIsFoundWithinTwoMinutes(t *testing.T) {
	w := quiet(t, 30)
	r := w.holdersOf(0)[0]
	r.Boot[0]++
	clear(r.lots)
	r.refuses = true
	w.list()
	w.run(2 * time.Minute)
	for i, k := range w.keepers() {
		if k.duty.Claims(r.ID) {
			t.Errorf("keeper %d still counts it", i)
		}
	}
}

func TestSlowRecordNodesChangeNoPace(t *testing.T) {
	w := quiet(t, 30)
	w.frozen = true
	if w.run(w.policy.Probe - 2*tick); w.probes > 0 {
		t.Errorf("%d probes while the roster was hardly stale", w.probes)
	}
	if w.run(2 * w.policy.Probe); w.probes == 0 {
		t.Error("no probe with a frozen roster")
	}
}

// living gives a relay a life, with that counter, and has it tell the keepers.
func (w *world) living(r *relay, counter uint64) {
	r.Boot, r.seq = roster.NewLife(r.Boot), counter-1
	w.list()
	w.announce(r)
	w.run(tick)
}

func TestARestartInTheSameLifeCostsNothing(t *testing.T) {
	w := quiet(t, 30)
	r := w.holdersOf(0)[0]
	w.living(r, 5)
	r.Boot = r.Boot.Next(9)
	w.list()
	if w.run(time.Hour); w.probes > 0 || w.ordered > 0 {
		t.Errorf("%d probes and %d orders", w.probes, w.ordered)
	}
}

func TestAnOldCopyOfADiskIsFoundWithinTwoMinutes(t *testing.T) {
	w := quiet(t, 30)
	r := w.holdersOf(0)[0]
	w.living(r, 5)
	r.Boot, r.seq, r.refuses = r.Boot.Next(4), 4, true
	delete(r.lots, 0)
	w.list()
	w.run(2 * time.Minute)
	for i, k := range w.keepers() {
		if k.duty.contacts[r.ID].lots.Has(0) {
			t.Errorf("keeper %d still counts the lot", i)
		}
	}
}

func TestALongRebootCountsAgainWithNoProbeButOnlyOnce(t *testing.T) {
	w := quiet(t, 30)
	r := w.relays[slices.IndexFunc(w.relays, func(r *relay) bool { return r.duty == nil && len(r.lots) > 0 })]
	w.living(r, 5)
	for _, wantsProbe := range []bool{false, true} {
		w.kill(r)
		w.run(30 * time.Second)
		r.dead, r.Boot, w.probes = false, r.Boot.Next(5), 0
		w.list()
		if w.run(10 * time.Minute); w.ordered > 0 || w.probes > 0 != wantsProbe {
			t.Errorf("%d probes and %d orders", w.probes, w.ordered)
		}
	}
}
