package download_test

import (
	"testing"
	"time"

	"baton/internal/core/wire"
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
	for begins := 2 * time.Second; begins < 30*time.Second; begins += 4 * time.Second {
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
