package download

import (
	"baton/internal/core/delivery"
	"baton/internal/engine/machine"
	"baton/internal/engine/sched"
)

// An arrival is a piece in a buffer, not yet checked.
type arrival struct {
	lot    *lot
	row    int
	buffer machine.Buffer
	bytes  int
	from   []*relay // the holders that sent its bytes; none if it was rebuilt
}

func (m *Machine) moved(n sched.Moved) {
	l := m.openLot(n.Piece.Lot)
	a := arrival{lot: l, row: n.Piece.Row, buffer: n.Buffer, bytes: n.Bytes}
	for _, id := range n.Peers {
		a.from = append(a.from, m.relays[id])
	}
	l.pulled.Remove(a.row)
	l.stuck.Remove(a.row)
	l.inHand.Add(a.row)
	if m.use(a) {
		return
	}
	l.waiting = append(l.waiting, a)
	if l.hashes == nil {
		if h := l.holding(a.from[0]); h != nil && h.askedAt.IsZero() {
			m.askHolder(l, h)
		}
		m.awaitHashes(l)
	}
}

// useArrivals uses the arrivals that no longer have to wait.
func (m *Machine) useArrivals(l *lot) {
	waiting := l.waiting
	l.waiting = nil
	for _, a := range waiting {
		if !m.use(a) {
			l.waiting = append(l.waiting, a)
		}
	}
}

// use has an arrival written, or gives it to a rebuild. It reports false if the arrival must wait for its hash or
// the key.
func (m *Machine) use(a arrival) bool {
	switch l := a.lot; {
	case l.hashes == nil:
		return false
	case !l.need.Has(a.row):
		m.giveInput(a)
	case m.canTake(l, a.row):
		m.take(a)
	default:
		return false
	}
	return true
}

func (m *Machine) canTake(l *lot, row int) bool {
	return m.keyed || l.probes.Has(row) || m.g.Index(l.name.Index, row) < m.g.ListingPieces()
}

func (m *Machine) take(a arrival) {
	l := a.lot
	job := Take{Index: m.g.Index(l.name.Index, a.row), Buffer: a.buffer, Bytes: a.bytes, Discard: l.probes.Has(a.row) || m.mustProveFirst(l, a.row)}
	if l.hashes != nil {
		job.Hash = &l.hashes[a.row]
	}
	m.taking[a.buffer] = taking{a, job.Discard}
	m.out.Add(job)
}

type taking struct {
	arrival
	discard bool
}

func (m *Machine) taken(e Taken) {
	t := m.taking[e.Buffer]
	l, row := t.lot, t.row
	delete(m.taking, e.Buffer)
	m.budget.Return(e.Buffer, m.out)
	l.inHand.Remove(row)
	if l.hashes != nil && e.Hash != l.hashes[row] {
		m.reject(t.arrival)
		return
	}
	for _, r := range t.from {
		l.credit(r, row)
	}
	if l.blocked.Has(row) {
		m.unblock()
	}
	if e.Held {
		m.held.Add(m.g.Index(l.name.Index, row))
	}
	if t.discard && !l.probes.Has(row) { // the piece was fetched only for its hash, but its contents are wanted now
		m.pull(l, delivery.OneRow(row))
	} else {
		m.satisfy(l, row)
	}
	if l.hashes == nil {
		m.sawUnproven(l, row, e.Hash)
	}
	m.tend(l.stripe, row)
	if !t.discard {
		m.horizon.missing.remove(m.g.Index(l.name.Index, row))
		m.slide()
	}
}

// reject handles a piece that does not match its hash. No holder is blamed if the bytes came from several holders,
// or if the padding was added here. Instead, each of the lot's pieces is from then on fetched whole from one holder.
func (m *Machine) reject(a arrival) {
	l := a.lot
	if len(a.from) == 0 {
		m.finish(badParity(l))
		return
	}
	m.pulse.void += int64(a.bytes)
	if len(a.from) == 1 && a.bytes == m.g.SealedBytes() {
		m.blame(l, a.from[0], delivery.OneRow(a.row))
	} else if !l.careful {
		again := l.pulled
		m.sched.Drop(l.name, again)
		l.careful, l.pulled = true, delivery.RowSet{}
		m.pull(l, again)
	}
	if l.need.Has(a.row) {
		m.pull(l, delivery.OneRow(a.row))
	}
}

// discard drops the waiting arrivals of the given rows, and returns the rows that it dropped.
func (m *Machine) discard(l *lot, rows delivery.RowSet) (dropped delivery.RowSet) {
	kept := l.waiting[:0]
	for _, a := range l.waiting {
		if !rows.Has(a.row) {
			kept = append(kept, a)
			continue
		}
		m.budget.Return(a.buffer, m.out)
		m.pulse.void += int64(a.bytes)
		dropped.Add(a.row)
	}
	l.waiting, l.inHand = kept, l.inHand.Without(dropped)
	return dropped
}
