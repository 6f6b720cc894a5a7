package repair

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/roster"
)

// neglected returns a world in which only the last keeper does its work. The others name every holder for ever.
func neglected(t *testing.T, seed uint64) *world {
	w := newWorld(t, 60, stripes(1), seed).handOff()
	for _, k := range w.keepers()[:roster.KeeperCount-1] {
		k.stale = true
	}
	return w
}

// everyFifth returns a fifth of the relays, and no keeper.
func (w *world) everyFifth() (some []*relay) {
	for i, r := range w.relays {
		if i%5 == 0 && r.duty == nil {
			some = append(some, r)
		}
	}
	return some
}

func TestStandbysOnlySampleAndOrderNothingWhileOthersWork(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	standbys := w.keepers()[roster.FirstKeepers:]
	w.run(time.Hour)
	sampled := 0
	for pair := range w.auditedAt {
		if slices.Contains(standbys, pair[0]) {
			sampled++
		}
	}
	if mean := len(standbys) * samplesAmong(len(w.relays)) * 6; sampled < mean/4 || sampled > mean*3/2 {
		t.Errorf("they audited %d holders in an hour", sampled)
	}
	w.kill(w.everyFifth()[:2]...)
	w.repaired(w.policy.Grace + time.Minute)
	w.exact()
	for _, k := range standbys {
		if !k.duty.standsBy() || k.duty.budget != (Budget{}) {
			t.Error("a standby has stepped in")
		}
	}
}

func TestTheLastStandbyRepairsWhatSevenKeepersNeglect(t *testing.T) {
	lose := func(r *relay) {
		for lot := range r.lots {
			r.lots[lot] = false
		}
	}
	for name, c := range map[string]struct {
		harm   func(w *world, r *relay)
		within time.Duration
	}{
		"holders leave":                  {func(w *world, r *relay) { r.dead = true; w.list() }, time.Hour},
		"they leave, on a frozen roster": {func(w *world, r *relay) { r.dead, w.frozen = true, true }, 80 * time.Minute},
		"they lose their lots":           {func(_ *world, r *relay) { lose(r); r.refuses = true }, 80 * time.Minute},
		"they lie":                       {func(_ *world, r *relay) { lose(r); r.cheats = true }, 80 * time.Minute},
		"they stay listed, and silent":   {func(_ *world, r *relay) { r.dead = true }, 80 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			var took []time.Duration
			for seed := range uint64(5) {
				w := neglected(t, seed)
				w.run(time.Hour)
				for _, r := range w.everyFifth() {
					c.harm(w, r)
				}
				took = append(took, w.repaired(c.within))
			}
			t.Log(took)
		})
	}
}

func TestAStandbyTakesASilentKeepersPlace(t *testing.T) {
	w := newWorld(t, 60, stripes(1), 1).handOff()
	keepers := w.keepers()
	w.frozen, keepers[0].dead = true, true
	w.run(4 * w.policy.Probe)
	if d := keepers[roster.FirstKeepers].duty; d.self != roster.FirstKeepers-1 {
		t.Errorf("the first standby ranks %d", d.self)
	}
}
