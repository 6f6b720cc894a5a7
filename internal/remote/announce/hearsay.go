package announce

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

// Keepers pass signed records on, and so does a sender. So a relay does not hurry to tell a keeper what it can learn
// from them: only a delivery's heralds do, and that keeper then copies the rest from its fellows. Every other holder
// tells it at some time within one Timers.Announce, so that fellows who lie can hide nothing for longer.

const (
	// The holders of a delivery's first heraldLots lots are its heralds.
	heraldLots = 2
	// leastInformed is how many keepers must have a record for another to be left to them.
	leastInformed = 2
)

// isHerald reports whether a relay that holds these lots of a delivery tells each keeper at once. Only the relay
// itself can give a keeper several placements.
func (a *Announcer) isHerald(id delivery.ID, lots delivery.LotSet) bool {
	return lots.Len() == 0 || lots.At(0) < heraldLots || len(a.Placements(id)) > 0
}

// Gained is [Announcer.Changed] for a lot that its sender has just placed. That news waits for up to one
// Timers.Probe, since keepers leave a young stripe to the sender, and the roll call may bring it to them first.
func (a *Announcer) Gained(id delivery.ID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if h := a.holding(id); h.gainDue.IsZero() {
		h.gainDue = time.Now().Add(jitter(a.Network.Timers.Probe))
	}
}

// Attesting says that the relay is about to sign for lots in the sender's roll call, which the sender gives to the
// first keepers. If the relay has announced nothing yet and is no herald, that is its first announcement. Otherwise
// what it has gained waits no longer: only those keepers would know of it, and they may be about to leave.
func (a *Announcer) Attesting(id delivery.ID, format delivery.Format, lots delivery.LotSet) {
	herald, r, now := a.isHerald(id, lots), a.Follower.Roster(), time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	h := a.held[id]
	if h == nil {
		return
	}
	h.attestedAt = now
	if herald || h.version > 0 || !h.changedAt.IsZero() {
		if !h.gainDue.IsZero() {
			a.change(h, now)
		}
		return
	}
	told := Told{Format: format}
	for _, keeper := range r.Taking(format).FirstKeepers(id) {
		told.Keepers = append(told.Keepers, keeper.Boot)
	}
	h.begin(false, told, now)
}

// Told says which keepers have the relay's record on a delivery.
type Told struct {
	_       struct{} `cbor:",toarray"`
	Format  delivery.Format
	Keepers codec.List[roster.Boot]
}

// Informed returns the keepers that have the relay's record on a delivery, or none while news is on its way to any.
func (a *Announcer) Informed(id delivery.ID) (told Told) {
	a.mu.Lock()
	defer a.mu.Unlock()
	h := a.held[id]
	if h == nil || h.spread != h.version || !h.changedAt.IsZero() || !h.gainDue.IsZero() {
		return told
	}
	for _, t := range h.told {
		if t.isInformed(h) {
			told.Keepers = append(told.Keepers, t.keeper.boot())
		}
	}
	told.Format, told.Keepers = h.format, append(told.Keepers, h.informed...)
	slices.SortFunc(told.Keepers, func(a, b roster.Boot) int { return bytes.Compare(a[:], b[:]) })
	return told
}

// Resume is for a starting relay that holds the same lots of a delivery as when [Announcer.Informed] named some
// keepers, and whose earlier records stand. Those keepers are not told again.
func (a *Announcer) Resume(id delivery.ID, lots delivery.LotSet, told Told) {
	herald := a.isHerald(id, lots)
	a.mu.Lock()
	defer a.mu.Unlock()
	if h := a.holding(id); h.changedAt.IsZero() {
		h.begin(herald, told, time.Now())
	}
}

// begin starts with a record that some keepers have already.
func (h *holding) begin(herald bool, told Told, now time.Time) {
	h.version, h.spread, h.newsAt, h.gainDue = 1, 1, now, time.Time{}
	h.herald, h.format, h.informed = herald, told.Format, slices.Clone(told.Keepers)
}

// boot returns k's latest boot, as far as the relay knows.
func (k *keeper) boot() roster.Boot { return cmp.Or(k.answered, k.listed) }

func (t *telling) isInformed(h *holding) bool {
	return t.version == h.version && t.epoch == t.keeper.epoch && !t.keeper.givenUp()
}

// review notes which of h's keepers have its record, and reports whether the others may be left to them.
func (a *Announcer) review(h *holding, now time.Time) (mayWait bool) {
	informed, waiting := 0, 0
	for _, t := range h.told {
		if at := slices.Index(h.informed, t.keeper.boot()); at >= 0 {
			h.informed = slices.Delete(h.informed, at, at+1)
			t.keeper.answered = t.keeper.boot() // so that a reply from another boot shows a restart
			a.inform(t, h.version, t.keeper.epoch, a.Network.Timers.Audit*7/6, now)
			t.refresh = now.Add(a.refresh()/4 + rand.N(a.refresh()*3/4)) // or all that a relay holds would fall due together
		}
		if t.isInformed(h) {
			informed++
		} else if !t.keeper.givenUp() {
			waiting++
		}
	}
	if len(h.told) > 0 {
		h.informed = nil
	}
	if waiting == 0 && informed > 0 {
		h.spread = h.version
	} else if informed < leastInformed && len(h.told) > 0 {
		h.spread = 0 // all must be told now: the first two to hear are new themselves, and may pass nothing on
	}
	return !h.herald && h.spread == h.version
}

// leftToFellows reports whether a keeper that lacks the record is still left to learn it from the others.
func (a *Announcer) leftToFellows(t *telling, now time.Time) bool {
	if t.leftUntil.IsZero() {
		t.leftUntil = now.Add(rand.N(a.refresh()))
	}
	return now.Before(t.leftUntil)
}
