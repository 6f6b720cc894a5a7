package sender

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxRacers bounds the tries of one piece that run at once.
	maxRacers = 3
	// A socket takes this much at once, however full the link is. Counted as sent,
	// it would make every added flow look like a gain.
	socketBytes = 192 << 10
)

// Early races may add one byte in raceShare to the upload, or leastRaces pieces.
const raceShare, leastRaces, veryLast = 150, 2, 4

// A try is one put of a parcel.
type try struct {
	parcel   *parcel
	to       *holding
	started  time.Time
	before   int64 // pieces that had arrived by then
	cancel   context.CancelFunc
	buffered int64        // of the bytes written, those that may not have left
	written  atomic.Int64 // bytes that its socket has taken
	wroteAt  atomic.Int64 // nanoseconds from started to the last of them
	dormant  bool         // it leaves its share of the link to others
}

// wrote notes n more bytes, and returns how many more have surely left the machine.
func (t *try) wrote(n int) int64 {
	t.wroteAt.Store(int64(time.Since(t.started)))
	return min(max(t.written.Add(int64(n))-t.buffered, 0), int64(n))
}

// needs estimates how much longer t will take: by its rate so far, and at least
// as long as it has been silent.
func (t *try) needs(now time.Time) time.Duration {
	age, written := now.Sub(t.started), t.written.Load()
	left := float64(int64(len(t.parcel.sealed))-written) / float64(max(written-t.buffered/2, socketBytes/2))
	return max(age-time.Duration(t.wroteAt.Load()), time.Duration(left*float64(age)))
}

// hurryLate ends the puts that need far longer than their like, so that each goes
// to another holder. One that is merely slow costs nothing while others fill the
// link, and sending its bytes twice does. So it is raced only at the end.
func (u *upload) hurryLate(now time.Time) {
	var late []*try
	for t := range u.inFlight {
		p, overdue := t.parcel, min(now.Sub(t.started), t.needs(now))
		if overdue > u.pace.patience()<<min(p.tries-1, 4) {
			u.hung(t.to)
			t.cancel()
		} else if overdue > u.pace.tailPatience() && !p.arrived && len(p.running) < maxRacers && t == p.running[len(p.running)-1] {
			late = append(late, t)
		}
		if !t.dormant && u.pace.typical > 0 && now.Sub(t.started) > u.pace.usual()+u.pace.tailPatience() {
			t.dormant = true
			u.dormant++
			t.to.relay.dormant++
		}
	}
	if len(u.queue) > 0 || u.encoding {
		return
	}
	slices.SortFunc(late, func(a, b *try) int { return cmp.Compare(b.needs(now), a.needs(now)) })
	for _, t := range late {
		if !u.hasRoom() || !u.mayRace(now.Sub(t.started)) {
			continue
		}
		t.parcel.avoid = t.to.relay
		if entry := u.entry(t.parcel, now); entry != nil {
			u.put(t.parcel, entry, now)
			u.raced++
		}
	}
}

// hung notes that a put to h has hung. Feeding h would hold up its lot.
func (u *upload) hung(h *holding) {
	u.blame(h.relay, "a piece hangs")
	if h.relay.hung = u.clock; h.lot.fed == h {
		h.lot.fed = nil
	}
}

// mayRace reports whether a last piece of that age gets a second try. On a busy
// machine many look late, so only a few may race before they are late by far. On
// a long link, where a wait costs most, the very last have more.
func (u *upload) mayRace(age time.Duration) bool {
	budget := max(leastRaces, u.g.UploadBytes()/raceShare/int64(u.g.SealedBytes()))
	if u.pace.roundTrip >= longRoundTrip && len(u.inFlight) <= veryLast {
		budget += veryLast
	}
	return age > 2*time.Second+2*u.pace.usual() || u.raced < budget
}
