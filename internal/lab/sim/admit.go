package sim

import (
	"slices"

	"baton/internal/core/admission"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/statement"
)

// The record node's side of admission.
type admitting struct {
	gate    *admission.Gate
	waiting []*job
	sending []*job // admitted, and not yet known to the gate as handed off
	// Hostile users' offers. Those that are admitted are never sent, or ended.
	blocking []*job
}

const quota = 16 * tb

func (d *job) offer() admission.Offer {
	invite := network.Serial{byte(d.user), byte(d.user >> 8), byte(d.user >> 16)}
	return admission.Offer{ID: d.id, Geometry: d.g, Copies: d.copies(), Time: epoch.Add(d.offered).UnixMilli(), Quota: quota, Invite: invite}
}

func (w *world) decideOffer(d *job) error { return w.gate.Decide(d.offer(), w.roster, w.clock()) }

// mostAsking bounds the waiting senders that ask in one round. The rest would be
// refused too, since room is held for the first.
const mostAsking = 4

func (w *world) admit() {
	w.sending = slices.DeleteFunc(w.sending, func(d *job) bool {
		if d.held && !d.over {
			w.gate.HandedOff(d.offer(), w.clock())
		}
		return d.held || d.over
	})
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
		w.jobs, w.sending = append(w.jobs, d), append(w.sending, d)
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
