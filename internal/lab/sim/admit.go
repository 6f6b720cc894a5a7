package sim

import (
	"slices"

	"baton/internal/core/admission"
	"baton/internal/core/geometry"
	"baton/internal/core/statement"
)

// The record node's side of admission.
type admitting struct {
	gate    admission.Gate
	waiting []*job
	// Hostile users' offers. Those that are admitted are never sent, or ended.
	blocking []*job
}

const quota = 16 * tb

func (w *world) load() (load admission.Load) {
	for _, d := range slices.Concat(w.jobs, w.blocking) {
		load.Stored += admission.Stored(d.g, d.copies())
		load.Lots += d.g.Lots()
		load.Backlog += d.backlog
		load.Endangered += d.endangered
	}
	if w.tries(SayBehind) && w.Colluders > 1 && w.turn > 0 {
		load.Backlog += 1 << 30
	}
	return load
}

func (w *world) decideOffer(d *job) error {
	offer := admission.Offer{ID: d.id, Geometry: d.g, Copies: d.copies(), Time: d.offered.Milliseconds(), Quota: quota}
	for _, other := range w.blocking {
		if other.user == d.user {
			offer.QuotaUsed += other.g.ContentBytes
		}
	}
	return w.gate.Decide(offer, w.load(), w.roster, w.clock())
}

// mostAsking bounds the waiting senders that ask in one round. The rest would be
// refused too, since room is held for the first.
const mostAsking = 4

func (w *world) admit() {
	w.block()
	asked := 0
	w.waiting = slices.DeleteFunc(w.waiting, func(d *job) bool {
		if asked == mostAsking || w.decideOffer(d) != nil {
			asked = min(asked+1, mostAsking)
			return false
		}
		d.cut()
		d.upload = &upload{placer: d.newPlacer()}
		d.tally.admitted = w.now
		w.jobs = append(w.jobs, d)
		w.report.Admitted += d.Bytes
		return true
	})
}

// block has the hostile users make their offers, before anyone else.
func (w *world) block() {
	for user := -w.Users; user < 0; user++ {
		offer := func(g geometry.Geometry) bool {
			d := &job{Job: Job{Copies: statement.MaxCopies}, w: w, g: g, user: user, offered: -1}
			d.id[0], d.id[1], d.id[2], d.id[3] = byte(user), byte(len(w.blocking)), byte(len(w.blocking)>>8), byte(len(w.blocking)>>16)
			if w.decideOffer(d) != nil {
				return false
			}
			w.blocking = append(w.blocking, d)
			return true
		}
		if g, _ := geometry.Plan(listingBytes, tb); w.tries(Fill) {
			for offer(g) {
			}
		}
		if g := (geometry.Geometry{ListingBytes: 1 << 30, ContentBytes: 1, PieceBytes: 4 << 20, Data: 1, Parity: 159, StripeRows: 256}); w.tries(Pad) {
			for offer(g) {
			}
		}
		if g, _ := geometry.Plan(listingBytes, quota); w.tries(Squat) {
			offer(g)
		}
	}
}
