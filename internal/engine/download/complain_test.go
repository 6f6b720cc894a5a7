package download_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

func TestOnlyAHolderThatRefusesForLongIsReportedAndOnlyOnce(t *testing.T) {
	for refusing, want := range map[time.Duration]int{time.Minute: 0, 290 * time.Second: 1} {
		r := small(t, 3)
		holder := evadingHolder(r, wire.Busy)
		r.After(refusing, func() { holder.refusal = "" })
		r.fetch(time.Hour).mustSucceed(t, 15*time.Minute, 10)
		if len(r.complaints) != want || want > 0 && r.complaints[0] != holder.ID {
			t.Errorf("after refusals for %s it reports %v", refusing, r.complaints)
		}
	}
}

// The other holders serve a download that lasts about ten minutes.
func TestOnlyAHolderThatIsSilentForLongIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*rig, *relay)
		want  int
	}{
		"it serves":             {func(*rig, *relay) {}, 0},
		"it answers only pings": {func(_ *rig, m *relay) { m.crawl, m.mute = always, true }, 1},
		"it answers nothing":    {func(_ *rig, m *relay) { m.Kill() }, 1},
		"it is back in a minute": {func(r *rig, m *relay) {
			m.Kill()
			r.After(time.Minute, m.start)
		}, 0},
	} {
		r := small(t, 3)
		r.setLine(0.1*mbit, time.Second)
		c.spoil(r, r.relays[0])
		end := r.fetch(time.Hour)
		if end.err != nil || len(r.complaints) != c.want || c.want > 0 && r.complaints[0] != r.relays[0].ID {
			t.Errorf("%s: the download ends with %v after %s, and reports %v", name, end.err, end.took, r.complaints)
		}
	}
}

func TestAnOutageOfAllHoldersAccusesNone(t *testing.T) {
	for begins := 2 * time.Second; begins < 30*time.Second; begins += long.Or(time.Second, 4*time.Second) {
		r := small(t, 24)
		r.setLine(0.1*mbit, time.Second)
		for _, m := range r.relays {
			r.After(begins, m.Kill)
			r.After(begins+200*time.Second, m.start)
		}
		if end := r.fetch(time.Hour); end.err != nil || len(r.complaints) > 0 {
			t.Errorf("with an outage after %s, the download ends with %v and reports %d holders", begins, end.err, len(r.complaints))
		}
	}
}

func TestHoldersThatAllAnswerOnlyPingsAreReported(t *testing.T) {
	r := small(t, 3)
	for _, m := range r.relays {
		m.crawl, m.mute = always, true
	}
	if r.fetch(10 * time.Minute); len(r.complaints) != len(r.relays) {
		t.Errorf("it reports %v", r.complaints)
	}
}

// In each seed, one holder has a fault and another is sound but unlucky. Two more serve a download of many minutes.
func TestAHolderIsReportedOnlyIfItKeepsBackWhatTheKeepersCountOn(t *testing.T) {
	faults := map[string]func(*relay){
		"is always busy":         func(m *relay) { m.refusal = wire.Busy },
		"denies having its lots": func(m *relay) { m.refusal = wire.Unknown },
		"calls its lots damaged": func(m *relay) { m.damaged = true },
		"answers only pings":     func(m *relay) { m.crawl, m.mute = always, true },
		"hangs up":               func(m *relay) { m.hangsUp = true },
	}
	mishaps := map[string]func(*rig, *relay){
		"is slow":           func(r *rig, m *relay) { m.delay = time.Duration(2+r.Rand.IntN(20)) * time.Second },
		"has lost its lots": func(r *rig, m *relay) { m.lost = delivery.Lots(r.Rand.Perm(r.g.Lots())...) },
	}
	faultNames, mishapNames := slices.Sorted(maps.Keys(faults)), slices.Sorted(maps.Keys(mishaps))
	for seed := range long.Or(40, 10) {
		r := newRigIn(t, world.New(uint64(seed), world.Regions(near)), shape(64<<10, 8, 2, 240, 6), 4)
		fault, mishap := faultNames[seed%len(faults)], mishapNames[seed%len(mishaps)]
		r.scale = []int{1, 10}[seed/10%2]
		for lot := range r.holders {
			r.holders[lot] = r.relays
		}
		r.setLine(1*mbit, 200*time.Millisecond)
		faults[fault](r.relays[0])
		mishaps[mishap](r, r.relays[1])
		if end := r.fetch(time.Hour); end.err != nil || len(r.complaints) != 1 || r.complaints[0] != r.relays[0].ID {
			t.Errorf("seed %d, in which %s %s and %s %s: the download ends with %v after %s, and reports %v",
				seed, r.relays[0].ID.Short(), fault, r.relays[1].ID.Short(), mishap, end.err, end.took, r.complaints)
		}
	}
}

func TestADownloadThatWaitsForLostLotsReportsNobody(t *testing.T) {
	r := small(t, 3)
	for _, m := range r.relays {
		m.lost = delivery.Lots(1, 2, 3)
	}
	if r.unheard = true; r.fetch(20*time.Minute).err == nil || len(r.complaints) > 0 {
		t.Errorf("it reports %v", r.complaints)
	}
}

// The flows to both holders move no bytes and always owe some, yet no request waits long enough to stall.
func TestALateRefusalCountsLikeAPromptOne(t *testing.T) {
	answers := []*wire.Refusal{nil, wire.Busy.Refuse("not now"), wire.Unknown.Refuse("lost")}
	for seed := range long.Or(12, 3) {
		r := newRigIn(t, world.New(uint64(seed), world.Regions(near)), shape(64<<10, 8, 2, 240, 6), 4)
		for lot := range r.holders {
			r.holders[lot] = r.relays
		}
		r.setLine(1*mbit, 200*time.Millisecond)
		liar, honest, answer := r.relays[0], r.relays[1], answers[seed%len(answers)]
		liar.delay, liar.allAtOnce = time.Duration(2+r.Rand.IntN(24))*time.Second, seed/len(answers)%2 == 0
		liar.giveUp = func() *wire.Refusal { return answer }
		honest.delay, honest.lost = time.Duration(1+r.Rand.IntN(8))*time.Second, delivery.Lots(r.Rand.Perm(r.g.Lots())...)
		honest.giveUp = func() *wire.Refusal { return wire.Unknown.Refuse("lost") }
		if end := r.fetch(time.Hour); end.err != nil || !slices.Equal(r.complaints, []identity.ID{liar.ID}) {
			t.Errorf("seed %d, with %v after %s: the download ends with %v; it reports the liar: %t, and the honest holder, which takes %s: %t",
				seed, answer, liar.delay, end.err, slices.Contains(r.complaints, liar.ID), honest.delay, slices.Contains(r.complaints, honest.ID))
		}
	}
}

func TestAHolderThatCopiesLostLotsAgainIsNotReported(t *testing.T) {
	r := small(t, 3)
	for _, m := range r.relays {
		m.lost, m.refills = delivery.Lots(1, 2, 3), true
	}
	if r.fetch(20*time.Minute).err == nil || len(r.complaints) > 0 {
		t.Errorf("it reports %v", r.complaints)
	}
}
