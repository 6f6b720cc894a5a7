package sender

import (
	"math"
	"slices"
	"time"

	"baton/internal/core/delivery"
)

const (
	// A relay is behind when it needs this long, and lagFactor times as long as
	// the usual relay, to get what its peers already have.
	leastLag  = 2 * time.Second
	lagFactor = 3
	// It is passed over once it has been behind for lagProof and would hold up
	// the handoff, or needs longer than mostLag.
	lagProof = 1500 * time.Millisecond
	mostLag  = time.Minute
	// Once all is sent, it may lag only as long as a spare would need at this
	// many bytes a second, but no less than leastFinalLag.
	spareRate     = 20e6
	leastFinalLag = 600 * time.Millisecond
	// spareTime is about what a spare needs to copy a lot.
	spareTime = 2 * time.Second
	// rateMemory is the time over which a relay's rate is averaged.
	rateMemory = 2 * time.Second
	// A lot in which nobody gains a row for this long, though its holders have
	// nothing else to do, is one whose holders pass nothing on.
	stallTime = 10 * time.Second
	maxDirect = 8
)

// lag measures how a relay keeps up with its peers.
type lag struct {
	heard    time.Time // when its have-lists last came
	gained   int       // rows and signatures since the last tick
	work     float64   // a fading sum of gained
	worked   float64   // a fading sum of the seconds in which it owed some
	unspread int       // rows that only it has
	idle     float64   // seconds for which it has owed some and gained none
	needs    float64   // seconds to catch up
	behind   bool      // it gets no new lot or piece
	since    time.Time
	passed   bool // its lots get a spare holder each
	stalls   bool // one of its lots stood still, and it has not caught up since
}

// findLaggards marks the relays that would hold up the handoff.
func (u *upload) findLaggards(now time.Time) {
	elapsed := min(now.Sub(u.checked), 2*tick).Seconds() // time in which the sender itself stood still does not count
	u.checked = now
	var needs []float64
	for _, r := range u.relays {
		if r.watching && now.Sub(r.heard) > 2*pollWait+2*u.roundTrip {
			r.since = now // its have-lists are late, which says nothing of its lots
			u.hedgeSilence(r, now)
			continue
		}
		r.measure(elapsed)
		if len(r.holdings) > 0 {
			needs = append(needs, r.needs)
		}
	}
	if len(needs) == 0 {
		return
	}
	slices.Sort(needs)
	least, proof, left := leastLag, lagProof, min(u.timeLeft(), mostLag.Seconds())
	if left == 0 { // now the user waits for every second of lag
		least = min(max(time.Duration(u.g.LotBytes(0))*time.Second/spareRate, leastFinalLag), leastLag)
		proof = least / 4
	}
	limit := max((least + 4*u.roundTrip).Seconds(), lagFactor*needs[len(needs)/2])
	for _, r := range u.relays {
		if r.behind = r.needs > limit; !r.behind {
			r.since = now
		}
		if !r.passed && r.needs > left && now.Sub(r.since) > proof {
			u.Log.Debug("relay lags, so its lots get spares", "relay", r.ID.Short(), "needs_s", r.needs, "limit_s", limit)
			r.passed = true
		}
		r.passed, r.stalls = r.passed && r.needs > 0, r.stalls && r.needs > 0
	}
	u.findStalls(now)
}

// hedgeSilence gives a silent relay's lots spares once waiting for it would leave
// them too little time. The longer it has been silent, the sooner.
func (u *upload) hedgeSilence(r *relay, now time.Time) {
	overdue := r.failures > 0 || now.Sub(r.nextWatch) > pollWait+4*u.roundTrip
	if overdue && !r.passed && !r.heard.IsZero() && (now.Sub(r.heard)+spareTime).Seconds() > u.timeLeft() {
		u.Log.Debug("relay is silent, so its lots get spares", "relay", r.ID.Short(), "for", now.Sub(r.heard))
		r.passed, r.needs = true, now.Sub(r.heard).Seconds()
	}
}

// measure updates r's lag after elapsed seconds.
func (r *relay) measure(elapsed float64) {
	owed := 0
	r.unspread = 0
	for _, h := range r.unsigned {
		owed += h.lot.anywhere().Len() - h.rows.Len()
		if h.rows.Len() == h.lot.rows && h.lot.stripe.roots != nil {
			owed++ // its signature
		}
		r.unspread += h.alone()
	}
	if owed > 0 || r.gained > 0 {
		fade := math.Exp(-elapsed / rateMemory.Seconds())
		r.work, r.worked = r.work*fade+float64(r.gained), r.worked*fade+elapsed
	}
	if r.gained > 0 || owed == 0 {
		r.idle = 0
	} else {
		r.idle += elapsed
	}
	r.gained, r.needs = 0, 0
	if owed > 0 {
		r.needs = max(r.idle, float64(owed)*r.worked/(r.work+1))
	}
}

// alone returns the number of rows that only h has.
func (h *holding) alone() int {
	var others delivery.RowSet
	for _, other := range h.lot.holdings {
		if other != h {
			others = others.Union(other.rows)
		}
	}
	return others.Union(h.rows).Len() - others.Len()
}

// timeLeft estimates the seconds until the last piece has left the sender.
func (u *upload) timeLeft() float64 {
	left := int64(u.g.Rows()*u.g.Width()) - u.pieces
	if u.pace.FullRate == 0 {
		return float64(left) * u.pace.typical.Seconds() / float64(u.pace.Limit)
	}
	return float64(left) * float64(u.g.SealedBytes()) / u.pace.FullRate
}

// findStalls steps in for lots whose swarm stands still. It takes a few at a
// time, since a stall of every disk looks the same and needs no help.
func (u *upload) findStalls(now time.Time) {
	var stalled []*lot
	room := maxDirect
	patience := stallTime + 4*u.roundTrip
	waiting := func(h *holding) bool { return !h.signed && h.relay.idle > patience.Seconds() }
	for _, s := range u.open {
		for _, l := range s.lots {
			if l.direct != nil {
				room--
			}
			if l.done() || l.busy.Len() > 0 || l.anywhere().Len() < l.rows {
				l.moved = now
			} else if now.Sub(l.moved) > patience && (l.count(waiting) > 0 || l.count((*holding).stuck) > 0) {
				stalled = append(stalled, l)
			}
		}
	}
	for _, l := range stalled {
		if l.direct == nil {
			if room--; room < 0 {
				continue
			}
		}
		l.moved = now
		l.unstall()
		u.Log.Debug("lot stands still", "lot", l.index, "served_directly", l.direct != nil)
	}
}

// unstall gives l a spare for each unsigned holder, and serves the one that
// lacks least directly.
func (l *lot) unstall() {
	tried := l.direct
	l.direct = nil
	for _, h := range l.holdings {
		if h.signed {
			continue
		}
		h.stalled, h.relay.stalls = true, true
		if h != tried && h.rows.Len() < l.rows && (l.direct == nil || h.rows.Len() >= l.direct.rows.Len()) {
			l.direct = h
		}
	}
}

// stuck reports whether h's relay has stood still before. The rows that the
// sender then serves it don't show that it has recovered.
func (h *holding) stuck() bool { return !h.signed && h.relay.stalls }
