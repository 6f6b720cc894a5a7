package sim

import (
	"encoding/binary"
	"slices"

	"baton/internal/core/admission"
)

// admitting is the record node's side of admission.
type admitting struct {
	gate    *admission.Gate
	waiting []*job
}

func (d *job) offer() admission.Offer {
	o := admission.Offer{ID: d.id, Geometry: d.g, Copies: d.copies(), Time: epoch.Add(d.offered).UnixMilli(), Quota: admission.DefaultQuota}
	binary.BigEndian.PutUint64(o.Invite[:], uint64(d.user))
	return o
}

func (w *world) admits(d *job) bool { return w.gate.Decide(d.offer(), w.roster, w.clock()) == nil }

// askForRoom has the offers repeated as often as keeps their places, however long a tick is.
func (w *world) askForRoom() {
	if w.turn > 1 && !w.every(admission.Patience/2) {
		return
	}
	now := w.now
	for w.now = max(0, now-w.Tick+admission.Patience); w.now < now; w.now += admission.Patience {
		w.block()
		w.admit()
	}
	w.now = now
	w.block()
	w.admit()
}

// admit has every waiting sender repeat its offer.
func (w *world) admit() {
	w.waiting = slices.DeleteFunc(w.waiting, func(d *job) bool {
		if !w.admits(d) {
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

// certify hands off the uploads whose roll call was clean, if the gate lets it.
func (w *world) certify() {
	for _, d := range w.jobs {
		if d.upload != nil && d.upload.clean() && w.gate.Finish(d.offer(), w.roster, w.clock()) == nil {
			w.gate.HandedOff(d.offer(), w.clock())
			d.tally.handoff = d.describeHandoff()
			d.handOff(w.Hold)
		}
	}
}
