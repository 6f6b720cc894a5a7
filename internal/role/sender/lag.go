package sender

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
)

// A health says what the sender does about a holding. Each includes those before it.
type health int

const (
	keepingUp  health = iota
	behind            // its relay gets no new lot or piece
	passed            // the lot gets a spare holder, within a budget
	writtenOff        // the rows that only it has are sent again
	stuck             // the spare needs no budget: it is silent, or see [upload.rescue]
)

const (
	// A holding is behind when it lags by this and a few round trips, and
	// lagFactor times as much as is usual. So a stall of all blames nobody.
	leastLag  = 500 * time.Millisecond
	lagFactor = 3
	// It is passed once it would hold up the handoff, or lags this much.
	mostLag = 20 * time.Second
	// A relay stays a suspect for this long.
	suspectTime = 30 * time.Second
	// A spare is expected to need these round trips, and to copy at this many bytes a second.
	spareRoundTrips, spareRate = 10, 20e6
)

// A sample is the last few of some duration.
type sample []time.Duration

func (s *sample) add(d time.Duration) {
	const size = 31
	*s = append((*s)[max(len(*s)-size+1, 0):], d)
}

func (s *sample) mean() (sum time.Duration) {
	for _, d := range *s {
		sum += d
	}
	return sum / time.Duration(max(len(*s), 1))
}

// quantile returns 0 for an empty sample.
func (s *sample) quantile(q float64) time.Duration {
	if len(*s) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(*s))[int(q*float64(len(*s)))]
}

// judgeLag gives every holding of the open stripes its health, after elapsed.
func (u *upload) judgeLag(elapsed time.Duration) {
	for _, r := range u.relays {
		r.lag, r.unspread, r.awaited = 0, 0, false
	}
	for l := range u.openLots() {
		l.measure(u.clock, elapsed)
	}
	var lags sample
	for _, r := range u.relays {
		if len(r.holdings) > 0 {
			lags = append(lags, r.lag)
		}
	}
	u.pause = u.pollPause()
	u.lagLimit = max(u.pause+max(leastLag+4*u.roundTrip, 2*u.answerTimes.quantile(0.9)), lagFactor*lags.quantile(0.5), 2*u.caughtUp.quantile(0.75))
	u.caughtUp.add(0) // so that it forgets within two seconds
	left := u.timeLeft()
	// A holder that freezes between two rows owes nothing, until it is too late for a spare.
	overdue := func(r *relay) bool {
		return r.failures > 0 || r.watching && r.knownUntil(u.clock)-r.answerDue > u.lagLimit
	}
	fewSuspects, fewSilent, fewOverdue := u.few(u.suspect), u.few((*relay).silent), u.few(overdue)
	for l := range u.openLots() {
		spareTime := leastLag + spareRoundTrips*u.roundTrip + time.Duration(float64(u.g.LotBytes(l.index))/spareRate*float64(time.Second))
		for _, h := range l.holdings {
			r, health := h.relay, h.judge(u.lagLimit, spareTime, left)
			switch {
			case fewSilent && r.silent() && (r.absent || h.lag > spareTime):
				health = stuck
			case health >= writtenOff:
				u.blame(r, "it lags")
			case fewSuspects && u.suspect(r), fewOverdue && overdue(r) && left < 3*spareTime+time.Second:
				health = passed
			}
			h.health, h.wasPassed = health, h.wasPassed || health >= passed
		}
	}
}

// few reports whether so few holders pass test that the fault is likely theirs.
func (u *upload) few(test func(*relay) bool) bool {
	const share = 4
	all, some := 0, 0
	for _, r := range u.relays {
		if len(r.holdings) > 0 {
			if all++; test(r) {
				some++
			}
		}
	}
	return some*share <= all
}

func (r *relay) silent() bool { return r.absent || r.failures > 0 }

// blame makes r a suspect.
func (u *upload) blame(r *relay, why string) {
	if !u.suspect(r) {
		u.Log.Debug("relay is suspect", "relay", r.ID.Short(), "why", why, "lag", r.lag, "limit", u.lagLimit)
	}
	r.blamed = u.clock
}

// suspect reports whether r has lately let the upload down. It would likely do so
// again at the end, when the user waits for it, so all its lots are passed now.
func (u *upload) suspect(r *relay) bool { return r.blamed != 0 && u.clock-r.blamed < suspectTime }

// judge returns h's health. A spare is worth its cost once h has lagged for as
// long as the spare would need, and can wait while the upload has time left. Under
// load many lag a little, so only twice that lag says that the relay is at fault.
func (h *holding) judge(limit, spareTime, left time.Duration) health {
	due := max(limit, spareTime)
	switch {
	case h.health == stuck && h.still > stallTime:
		return stuck
	case h.lag <= limit:
		return keepingUp
	case h.lag <= due || h.lag+2*due < left && h.lag < due+mostLag && h.still < 2*due:
		return behind
	case h.lag <= 2*due:
		return passed
	default:
		return writtenOff
	}
}

// measure updates the lag of l's holdings. A holder owes its reservation, the
// rows that two others have, a copy of each row that only it has, its signature
// once all is there, and then its answer to a roll call.
func (l *lot) measure(now moment, elapsed time.Duration) {
	anywhere, copied := l.spread()
	done, allKnown := l.done(), now
	for _, h := range l.holdings {
		allKnown = min(allKnown, h.relay.knownUntil(now))
	}
	for _, h := range l.holdings {
		if h.lag = 0; done {
			continue
		}
		known := h.relay.knownUntil(now)
		owe := func(since, until moment) { h.lag = max(h.lag, until-max(since, h.linked)) }
		alone, lacks := h.rows.Without(copied), anywhere.Without(h.rows)
		if since, peered := l.peeredSince(h); peered && alone.Len() > 0 {
			owe(max(l.firstEntered(alone), since), allKnown)
			h.relay.unspread += alone.Len()
		}
		if rows := lacks.Intersect(copied); rows.Len() > 0 {
			owe(l.firstEntered(rows), known)
		}
		due := h.due(anywhere, copied)
		if due != 0 {
			owe(due, known)
		}
		if due == 0 && lacks.Len() == 0 || h == l.fed && l.busy.Len() > 0 {
			h.still = 0
		} else {
			h.still += elapsed
			h.relay.awaited = true
		}
		h.relay.lag = max(h.relay.lag, h.lag)
	}
}

// knownUntil returns the time up to which r can be judged. A relay that takes pieces
// while its poll is out is alive, and the poll is stuck on the sender's full link.
func (r *relay) knownUntil(now moment) moment {
	if r.watching && r.failures == 0 && r.took.After(r.watched) {
		return r.heard
	}
	return now
}

// due returns since when h owes its reservation, signature or answer, or 0.
func (h *holding) due(anywhere, copied delivery.RowSet) moment {
	l := h.lot
	switch {
	case h.signed && h.relay.absent:
		return h.relay.asked
	case h.signed:
		return 0
	case !h.reserved:
		return h.linked
	case l.stripe.roots != nil && anywhere.Len() == l.rows && h.rows.Union(copied) == anywhere:
		return max(l.stripe.rooted, slices.Max(l.entries()))
	default:
		return 0
	}
}

// peeredSince returns since when h has had a peer to pass rows to.
func (l *lot) peeredSince(h *holding) (since moment, peered bool) {
	for _, other := range l.holdings { // the oldest first
		if other != h {
			return other.linked, true
		}
	}
	return 0, false
}

func (l *lot) entries() []moment {
	if l.entered == nil {
		l.entered = make([]moment, l.rows)
	}
	return l.entered
}

// firstEntered returns when the oldest of some rows was put.
func (l *lot) firstEntered(rows delivery.RowSet) (first moment) {
	first = 1 << 62
	for row := range rows.All() {
		first = min(first, l.entries()[row])
	}
	return first
}

// behind reports whether r should get no new lot or piece.
func (u *upload) behind(r *relay) bool { return r.lag > u.lagLimit || r.failures > 0 || u.suspect(r) }

// timeLeft estimates the time until the last piece has left the sender.
func (u *upload) timeLeft() time.Duration {
	left := float64(int64(u.g.Rows()*u.g.Width()) - u.pieces)
	seconds := left * max(cmp.Or(u.pace.typical, u.clock), tick).Seconds() / float64(u.pace.Limit)
	if u.pace.FullRate > 0 {
		seconds = left * float64(u.g.SealedBytes()) / u.pace.FullRate
	}
	const longest = 1e6 // seconds
	return time.Duration(min(seconds, longest) * float64(time.Second))
}
