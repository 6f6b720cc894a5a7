package upload

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/engine/tuning"
)

// The first holders to sign are those of the region with the better lines. So a holder that keeps its lot out of one
// region is waited for while its relay gains rows, and its spare is in another region too.

// isOutside reports whether h may yet take its lot out of the one region in which the holders that pass test are.
func (h *holding) isOutside(test func(*holding) bool) bool {
	if !h.present() || h.stalled || h.state >= whole && !h.working() || !h.relay.downAt.IsZero() {
		return false
	}
	var home *relay
	for _, other := range h.lot.copies {
		if other == h || !test(other) {
			continue
		}
		if home != nil && home.Region != other.relay.Region {
			return false
		}
		home = other.relay
	}
	return home != nil && home.guarded && home.Region != h.relay.Region
}

// isStalled reports whether h's relay has gained no row for longer than its line explains. Its lots share that line, so
// their next rows may all end together. A relay only declares its line, so that excuse is bounded.
func (m *Machine) isStalled(h *holding) bool {
	const slack, longest = 2, 10 * tuning.Stall
	r := h.relay
	rows := min(slack*timeFor(len(r.unsigned())*m.g.SealedBytes(), r.uplink()), longest)
	return m.idle(r.gainedAt.Add(rows)) && m.idle(h.debt.since.Add(rows))
}

// awaitsOutside reports whether l needs a holder beyond those that pass test, to outlast the loss of their region.
func (l *lot) awaitsOutside(test func(*holding) bool) bool {
	return slices.ContainsFunc(l.copies, func(h *holding) bool { return !test(h) && h.isOutside(test) })
}

// doubtful returns the holders of l that need a spare.
func (l *lot) doubtful() (ids []identity.ID) {
	for _, h := range l.copies {
		if !h.reliable() {
			ids = append(ids, h.relay.ID)
		}
	}
	return ids
}

// Unborne returns the promised losses that the finished upload does not bear.
func (m *Machine) Unborne() placement.Unborne { return m.counter.Unborne(m.holdings(m.published)) }
