package upload

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/engine/tuning"
)

// missing returns the bytes that r has yet to take in for the open stripes.
func (m *Machine) missing(r *relay) (bytes int) {
	for _, h := range r.unsigned() {
		bytes += h.lot.all.Without(h.has()).Len() * m.g.SealedBytes()
	}
	return bytes
}

// needs predicts how long r takes for its lots, if it is behind with them. Otherwise it is 0.
func (m *Machine) needs(r *relay) time.Duration {
	behind := false
	for _, h := range r.unsigned() {
		if d := &h.debt; d.owed > 0 && d.row >= 0 && m.now.Sub(d.since) > tuning.Spread {
			behind = true
		}
	}
	if !behind {
		return 0
	}
	return timeFor(m.missing(r), r.uplink())
}

// relieve moves lots from the relays that hold the upload up to ones that have time for them.
func (m *Machine) relieve() {
	m.crowded = false
	needs := map[*relay]time.Duration{}
	var late []*relay
	for _, r := range m.relays {
		needs[r] = m.needs(r)
		if r.downAt.IsZero() && m.now.Sub(r.relievedAt) > tuning.Spread && needs[r] > m.timeLeft()+tuning.Standstill {
			late = append(late, r)
		}
	}
	slices.SortStableFunc(late, func(a, b *relay) int { return cmp.Compare(needs[b], needs[a]) })
	for _, r := range late {
		h := m.movable(r)
		if h == nil {
			continue
		}
		l := h.lot
		bytes := int(m.g.LotBytes(l.name.Index))
		entry, found := m.placer.PickAmong(l.name.Index, func(entry *roster.Relay) bool {
			other := cmp.Or(m.byID[entry.ID], &relay{Relay: *entry})
			return 2*max(timeFor(m.missing(other)+bytes, other.uplink()), needs[other]+timeFor(bytes, other.uplink())) < needs[r]
		})
		if m.crowded = m.crowded || !found; found {
			m.dismiss(h)
			m.link(l, m.use(entry)).placed = true
			r.relievedAt = m.now
		}
	}
}

// movable returns the copy on r that has come least far, of those that have no spare and no row of their own.
func (m *Machine) movable(r *relay) (least *holding) {
	for _, h := range r.unsigned() {
		l := h.lot
		if h.state != filling || len(l.copies) > l.wanted || m.sched.Putting(l.name, r.ID).Len() > 0 {
			continue
		}
		own := h.has()
		for _, other := range l.copies {
			if other != h && other.present() {
				own = own.Without(other.rows.Without(other.withheld))
			}
		}
		if own == (delivery.RowSet{}) && (least == nil || h.has().Len() < least.has().Len()) {
			least = h
		}
	}
	return least
}
