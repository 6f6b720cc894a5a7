package admission

import (
	"bytes"
	"cmp"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

const (
	// QueueTimeout is how long a refused offer keeps its place without being
	// repeated. Room is held for an offer once it has waited for as long.
	QueueTimeout = time.Minute
	// mostPlaces bounds one invite's part of the line. Its further offers wait behind all others.
	mostPlaces = 64
	// mostShares is how many even shares of the limit any invite may gain by having room reserved. So on a full
	// network, one user in a hundred can keep a twentieth of it from the others in that way.
	mostShares = 5
)

// Pause returns how long a sender rests before it repeats an offer that has been refused for so
// long. That adds an eighth to its wait at most, and a long wait costs a small package few bytes.
func Pause(waited time.Duration) time.Duration { return min(waited/8, QueueTimeout/3) }

// A waiter is an offer's place in the line.
type waiter struct {
	id          delivery.ID
	turn        int64 // in Unix milliseconds
	stored      int64
	holders     roster.Filter
	allowed     int64 // what those relays can keep, if it names any
	first, last time.Time
	spread      int  // see [holdersOf]
	unconnected bool // it was last refused only for want of connections
}

func (w waiter) before(other waiter) bool {
	return cmp.Or(cmp.Compare(w.turn, other.turn), bytes.Compare(w.id[:], other.id[:])) < 0
}

// stand returns o's place in line. Its turn is the time in the offer, on which all record nodes agree, but is kept
// near the time at which the offer arrived.
func (a *account) stand(o Offer, stored, allowed int64, now time.Time) waiter {
	w, known := a.line[o.ID]
	if !known {
		w = waiter{id: o.ID, stored: stored, holders: o.Holders, spread: holdersOf(o), first: now, turn: min(max(o.Time, now.Add(-QueueTimeout).UnixMilli()), now.Add(QueueTimeout).UnixMilli())}
	}
	if w.last, w.allowed, w.unconnected = now, allowed, false; known || len(a.line) < mostPlaces {
		a.line[o.ID] = w
	}
	return w
}

// head returns how many offers wait before me, and the bytes held for the first
// of them that has earned it, if any has. Without that, small offers would starve a large
// one. The first one's invite is charged for the room.
func (g *Gate) head(me waiter, limit int64, now time.Time) (ahead int, first waiter, held int64) {
	var payer *account
	senders := g.senders()
	most := g.mostGathered(limit, senders)
	for _, a := range g.accounts {
		a.queued.rest(now, g.lease)
		for id, w := range a.line {
			if _, admitted := g.offers[id]; admitted {
				continue
			}
			if w.before(me) {
				ahead++
			}
			if w.last.Sub(w.first) >= QueueTimeout && a.earns(w, limit/int64(senders), most) && (payer == nil || w.before(first)) {
				first, payer = w, a
			}
		}
	}
	if payer == nil {
		return ahead, first, 0
	}
	if payer.queued.hold(first.stored, now, g.lease); first.before(me) {
		held = first.stored + toLeave(payer, first.stored, limit, senders)
	}
	return ahead, first, held
}

// passers returns the bytes of the offers that have overtaken a large offer, for which most of the network is
// reserved. They may take half of what the large offer must leave to others anyway, and it then leaves that much
// less. So its wait does not block an empty network.
func (g *Gate) passers(of delivery.ID) (bytes int64) {
	for _, e := range g.offers {
		if e.passed == of && of != (delivery.ID{}) {
			bytes += e.charge.stored
		}
	}
	return bytes
}

// MostHeld returns what an invite may always come to have on relays through room that is held for it.
func MostHeld(limit int64, senders int) int64 { return min(limit, limit/int64(senders)*mostShares) }

// mostGathered returns the most that an invite may reach through reserved room just now. Packages larger than
// [MostHeld] take turns, since whoever gains room may keep it forever. None gains any while the invites together
// have over a twentieth of the limit beyond MostHeld.
func (g *Gate) mostGathered(limit int64, senders int) int64 {
	most, beyond := MostHeld(limit, senders), int64(0)
	for _, a := range g.accounts {
		beyond += max(a.live.stored-most, 0)
	}
	if beyond > limit/leftPart {
		return most
	}
	return limit
}

// earns reports whether room may be held for w. None is held for an invite that
// is out of credit, has an even share already, or would have too many. Its offer waits until the room is to spare.
func (a *account) earns(w waiter, even, most int64) bool {
	return a.live.stored <= even && a.live.stored+w.stored <= most && a.queued.covers(w.stored) && a.uploads.covers(a.uploads.held+w.stored)
}

// Waiting returns the length of the line. An offer whose sender has stopped asking is no longer in it.
func (g *Gate) Waiting(now time.Time) (offers int) {
	for _, a := range g.accounts {
		for id, w := range a.line {
			if _, admitted := g.offers[id]; !admitted && now.Sub(w.last) <= QueueTimeout {
				offers++
			}
		}
	}
	return offers
}
