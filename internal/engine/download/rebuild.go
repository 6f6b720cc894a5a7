package download

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/engine/rebuild"
	"baton/internal/engine/tuning"
)

// A rowRebuild rebuilds the stuck pieces of a row. Holders are still asked for those pieces until the row's parity
// has come. The rest of the row is read back from the disk as it gets there, so a rebuilt piece costs one piece of
// traffic and no row stays in memory.
type rowRebuild struct {
	*rebuild.Row
	stripe  *stripe
	row     int
	fetched map[int]arrival // the inputs that holders gave, by column
	unread  []int           // the columns that failed to be read back
	stuckAt time.Time       // when one of its pieces was last stuck
	idleAt  time.Time       // when it last had no job
	slow    bool            // its jobs have taken so long that the holders may be quicker after all
}

// startRebuild starts to rebuild a row's stuck pieces, if that is worthwhile. It reports false if there is no
// memory for it.
func (m *Machine) startRebuild(s *stripe, row int, unread []int) bool {
	wanted := m.missing(s, row)
	if len(wanted) == 0 {
		return true
	}
	inputs, fetched := m.choose(s, row, unread)
	if inputs == nil {
		m.block(s, row, wanted)
		return true
	}
	dear := m.step == listing || fetched > len(wanted)+len(unread)
	if dear && !slices.ContainsFunc(wanted, func(column int) bool { return m.isWorthRebuilding(s.lots[column], row) }) {
		return true
	}
	if m.step == listing && m.dropEarly(Pieces{}) { // early contents would wait for the key, and the listing would wait for them
		m.changed = true
		return true
	}
	wanted = wanted[:min(len(wanted), rebuildBytes/m.g.SealedBytes())]
	if (m.sums+len(wanted))*m.g.SealedBytes() > rebuildBytes {
		return false
	}
	r := rebuild.New(m.config.Delivery, m.g, s.index, row, wanted, inputs, &m.budget, m.out)
	if r == nil {
		return false
	}
	s.rebuilds[row] = &rowRebuild{Row: r, stripe: s, row: row, fetched: map[int]arrival{}, unread: unread, stuckAt: m.now, idleAt: m.now}
	m.rebuilds[r] = s.rebuilds[row]
	m.sums += len(wanted)
	m.feed(s.rebuilds[row])
	return true
}

// tend advances a row's rebuild, if it has one, and restarts the rebuild if an input has failed.
func (m *Machine) tend(s *stripe, row int) {
	r := s.rebuilds[row]
	if r == nil {
		return
	}
	if slices.ContainsFunc(r.Recipe().Wanted, func(column int) bool { return s.lots[column].stuck.Has(row) }) {
		r.stuckAt = m.now
	}
	if !slices.ContainsFunc(r.Recipe().Wanted, func(column int) bool { return m.isOfUse(r, s.lots[column]) }) {
		m.endRebuild(r)
		return
	}
	failed, hopeless := false, false
	for _, column := range r.Lacking() {
		l := s.lots[column]
		if l.stuck.Has(row) {
			l.failed.Add(row)
			l.doubted.Add(row)
		}
		if !l.inHand.Has(row) && m.supplyOf(l, row, r.unread) == unusable {
			failed, hopeless = true, hopeless || !m.works(l, row)
		}
	}
	if failed {
		if others, _ := m.choose(s, row, r.unread); hopeless || others != nil {
			m.endRebuild(r)
			r.stayStuck()
			m.startRebuild(s, row, r.unread)
			return
		}
	}
	m.feed(r)
}

// stayStuck keeps the pieces of a rebuild that has failed from passing for inputs of the next. Their pulls are new,
// and so don't look stuck yet. Two pieces of a stalled relay would take turns for ever as each other's input.
func (r *rowRebuild) stayStuck() {
	for _, column := range r.Recipe().Wanted {
		if l := r.stripe.lots[column]; l.pulled.Has(r.row) {
			l.stuck.Add(r.row)
		}
	}
}

// isOfUse reports whether a rebuild should go on for the sake of l. Until the rebuild has fetched something, it
// yields to a holder that has been working again for a while. A crowded holder serves in bursts, and without that
// delay each burst would throw away the parity that is on its way.
func (m *Machine) isOfUse(r *rowRebuild, l *lot) bool {
	return l.need.Has(r.row) && (len(r.fetched) > 0 || m.now.Sub(r.stuckAt) < tuning.AnswerTimeout || l.hashes == nil || !m.works(l, r.row))
}

// feed gives a rebuild the inputs that are on the disk, and pulls those that won't be. Doubtful inputs come first
// and alone, since the others are wasted if they fail again.
func (m *Machine) feed(r *rowRebuild) {
	var parts []rebuild.Part
	var fresh, doubted []*lot
	for _, column := range r.Lacking() {
		l := r.stripe.lots[column]
		switch m.supplyOf(l, r.row, r.unread) {
		case onDisk:
			if hash, known := m.localHash(l, r.row); known {
				parts = append(parts, rebuild.Part{Column: column, Hash: hash})
			}
		case fetchable:
			fresh = append(fresh, l)
		case doubtful, unusable: // the rebuild has no better input
			if !l.need.Has(r.row) {
				doubted = append(doubted, l)
			}
		case coming:
		}
	}
	if len(doubted) > 0 {
		fresh = doubted
	}
	for _, l := range fresh {
		m.pull(l, delivery.OneRow(r.row))
	}
	m.raceHolders(r, len(fresh) == 0 && len(r.fetched) > 0)
	if len(parts) > 0 {
		r.Give(m.out, parts...)
	}
}

// raceHolders stops pulling the pieces that a rebuild makes, once the rebuild needs no more traffic. But each
// rebuilt piece takes a read of its whole row, so the holders are asked again if that keeps the user's disk busy
// for long.
func (m *Machine) raceHolders(r *rowRebuild, needsNoTraffic bool) {
	if !r.Busy() {
		r.idleAt = m.now
	}
	r.slow = r.slow || m.now.Sub(r.idleAt) >= tuning.AnswerTimeout
	for _, column := range r.Recipe().Wanted {
		if l := r.stripe.lots[column]; r.slow {
			m.pull(l, l.need.Intersect(delivery.OneRow(r.row)))
		} else if needsNoTraffic {
			m.unpull(l, r.row)
		}
	}
}

func (m *Machine) localHash(l *lot, row int) (hash *digest.Hash, known bool) {
	switch {
	case m.isImplied(l, row):
		return nil, true
	case l.hashes != nil:
		return &l.hashes[row], true
	case l.seen.Has(row):
		return &l.unsure[row], true
	}
	m.awaitHashes(l)
	return nil, false
}

func (m *Machine) giveInput(a arrival) {
	l, r := a.lot, a.lot.stripe.rebuilds[a.row]
	l.inHand.Remove(a.row)
	if r == nil || !slices.Contains(r.Lacking(), l.column) {
		m.budget.Return(a.buffer, m.out)
		return
	}
	r.fetched[l.column] = a
	r.Give(m.out, rebuild.Part{Column: l.column, Buffer: a.buffer, Hash: &l.hashes[a.row]})
}

func (m *Machine) folded(e rebuild.Folded) {
	r, rebuilt := m.rebuilds[e.Row], e.Row.Folded(e, m.out)
	if r == nil {
		return
	}
	for _, column := range e.False {
		if a, fetched := r.fetched[column]; fetched {
			delete(r.fetched, column)
			m.reject(a)
		} else {
			r.unread = append(r.unread, column)
			m.noteUnread(r.stripe.lots[column], r.row)
		}
	}
	if rebuilt == nil {
		m.tend(r.stripe, r.row)
		return
	}
	for _, column := range r.Recipe().Inputs {
		for _, from := range r.fetched[column].from {
			r.stripe.lots[column].credit(from, r.row)
		}
	}
	clear(r.fetched)
	m.endRebuild(r)
	for i, column := range r.Recipe().Wanted {
		l := r.stripe.lots[column]
		if m.discard(l, delivery.OneRow(r.row)); !l.need.Has(r.row) || l.inHand.Has(r.row) {
			m.budget.Return(rebuilt[i], m.out)
			continue
		}
		m.unpull(l, r.row)
		l.inHand.Add(r.row)
		m.take(arrival{lot: l, row: r.row, buffer: rebuilt[i], bytes: m.g.SealedBytes()})
	}
}

func (m *Machine) endRebuild(r *rowRebuild) {
	for _, column := range r.Lacking() {
		if l := r.stripe.lots[column]; !l.need.Has(r.row) {
			m.drop(l, r.row)
		}
	}
	for _, column := range r.Recipe().Wanted {
		l := r.stripe.lots[column]
		m.pull(l, l.need.Intersect(delivery.OneRow(r.row)))
	}
	r.Close(m.out)
	m.pulse.void += int64(len(r.fetched) * m.g.SealedBytes())
	m.sums -= len(r.Recipe().Wanted)
	delete(m.rebuilds, r.Row)
	r.stripe.rebuilds[r.row], r.stripe.troubled, m.changed = nil, true, true
}
