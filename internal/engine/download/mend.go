package download

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/engine/rebuild"
	"baton/internal/engine/tuning"
)

// A mend rebuilds the stuck pieces of a row. They stay pulled meanwhile, and the first to
// come counts. The rest of the row is read back from the disk as it gets there, so a
// rebuilt piece costs one piece of traffic and no row stays in memory.
type mend struct {
	*rebuild.Row
	stripe  *stripe
	row     int
	fetched map[int]arrival // the inputs that holders gave, by column
	unread  []int           // the columns that failed to be read back
}

// A supply says how an input can be had, from the cheapest way.
type supply int

const (
	onDisk supply = iota
	coming        // it is needed anyway
	fetchable
	doubtful // fetchable, but has failed before
	unusable
)

func (m *Machine) supplyOf(l *lot, row int, unread []int) supply {
	switch {
	case l.need.Has(row) && !l.stuck.Has(row):
		return coming
	case l.need.Has(row):
		return unusable
	case m.isLocal(l, row) && !slices.Contains(unread, l.column) && (!l.hashless || l.seen.Has(row) || m.isImplied(l, row)):
		return onDisk
	case l.failed.Has(row) || !m.mayGive(l, row):
		return unusable
	case l.doubted.Has(row):
		return doubtful
	}
	return fetchable
}

// isLocal reports whether the host can make a piece without the network.
func (m *Machine) isLocal(l *lot, row int) bool {
	index := m.g.Index(l.name.Index, row)
	return l.column < m.g.Data && (m.held.Has(index) || m.keyed && index >= m.g.Pieces())
}

// isImplied reports whether a data piece needs no disk, and so no check: it is of the listing, or pads.
func (m *Machine) isImplied(l *lot, row int) bool {
	index := m.g.Index(l.name.Index, row)
	return index < m.g.ListingPieces() || index >= m.g.Pieces()
}

// review looks at a stripe's stuck pieces, and mends the lowest rows that there is room for.
func (m *Machine) review(s *stripe) {
	var rows delivery.RowSet
	for _, l := range s.lots {
		if l.pulled.Len() > 0 && len(l.holders) < 2 {
			m.askKeepersOnce()
		}
		m.noteStuck(l)
		rows = rows.Union(l.stuck.Intersect(l.need))
	}
	s.troubled = rows.Len() > 0
	for row, running := range s.mends {
		if running != nil {
			s.troubled = true
			m.tend(s, row)
		}
	}
	for row := range rows.All() {
		if m.stalled() {
			m.block(s, row, m.missing(s, row))
		}
		if s.mends[row] == nil && !m.startMend(s, row, nil) {
			return
		}
	}
}

func (m *Machine) noteStuck(l *lot) {
	var stuck delivery.RowSet
	if l.pulled.Len() > 0 {
		stuck = m.sched.Stuck(l.name)
	}
	if (stuck.Len() > 0 || m.isLate(l)) && !l.lastResort {
		l.lastResort = true
		m.offerAll(l)
		stuck = m.sched.Stuck(l.name)
	}
	if m.isLate(l) {
		stuck = l.pulled
	}
	if l.stuck = stuck; stuck.Len() == 0 {
		l.stuckAt = time.Time{}
		return
	}
	if l.stuckAt.IsZero() {
		l.stuckAt = m.now
	}
	if !l.sought && !m.works(l, lowest(stuck)) {
		l.sought = true
		m.askKeepers()
	}
}

// isLate reports whether all holders of a lot together are so slow that its parity would come sooner.
func (m *Machine) isLate(l *lot) bool {
	if l.pulled.Len() == 0 || len(l.holders) == 0 {
		return false
	}
	rate := m.sched.Totals().Rate
	if m.stalled() || rate == 0 {
		return m.stalled()
	}
	fetching := time.Duration(float64(l.pulled.Len()*m.g.SealedBytes()) / rate * float64(time.Second))
	// Without the patience, a flow in slow start passes for a slow holder.
	return m.sched.Late(m.sched.EndOf(l.name), coldTrips*m.sched.Peer(l.holders[0].peer.ID).RoundTrip+fetching+tuning.Patience)
}

// missing returns the columns of a row that a mend would make.
func (m *Machine) missing(s *stripe, row int) (columns []int) {
	for _, l := range s.lots[:m.g.Data] {
		if l.need.Has(row) && l.stuck.Has(row) && m.canTake(l, row) {
			columns = append(columns, l.column)
		}
	}
	return columns
}

// choose returns the cheapest inputs of a row, or nil, and how many of them take traffic.
func (m *Machine) choose(s *stripe, row int, unread []int) (inputs []int, fetched int) {
	supplies := make([]supply, len(s.lots))
	for column, l := range s.lots {
		if supplies[column] = m.supplyOf(l, row, unread); supplies[column] != unusable {
			inputs = append(inputs, column)
		}
	}
	if len(inputs) < m.g.Data {
		return nil, 0
	}
	// Rows take turns among the parity lots, whose holders then share the work.
	turn := func(column int) int { return (column + row) % m.g.Parity }
	slices.SortStableFunc(inputs, func(a, b int) int { return cmp.Or(cmp.Compare(supplies[a], supplies[b]), turn(a)-turn(b)) })
	for _, column := range inputs[:m.g.Data] {
		if supplies[column] >= fetchable {
			fetched++
		}
	}
	return inputs[:m.g.Data], fetched
}

// startMend reports false if it has no room.
func (m *Machine) startMend(s *stripe, row int, unread []int) bool {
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
	if dear && !slices.ContainsFunc(wanted, func(column int) bool { return m.despairs(s.lots[column], row) }) {
		return true
	}
	if m.step == listing && m.dropEarly(Pieces{}) { // they would wait for the key, and the listing for them
		m.stirred = true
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
	s.mends[row] = &mend{Row: r, stripe: s, row: row, fetched: map[int]arrival{}, unread: unread}
	m.mends[r] = s.mends[row]
	m.sums += len(wanted)
	m.feed(s.mends[row])
	return true
}

// despairs reports whether a stuck piece is worth many pieces of traffic: the keepers
// know no holder that works, or its holders have been late for long.
func (m *Machine) despairs(l *lot, row int) bool {
	asking := m.search.due || m.search.running && m.search.reach != Everyone
	return l.sought && !asking && !m.works(l, row) || m.now.Sub(l.stuckAt) >= tuning.LongWait
}

// tend moves a row's mend on, if it has one. It starts again if an input has failed.
func (m *Machine) tend(s *stripe, row int) {
	r := s.mends[row]
	if r == nil {
		return
	}
	if !slices.ContainsFunc(r.Recipe().Wanted, func(column int) bool { return s.lots[column].need.Has(row) }) {
		m.endMend(r)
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
			m.endMend(r)
			m.startMend(s, row, r.unread)
			return
		}
	}
	m.feed(r)
}

// feed gives a mend the inputs that are on the disk, and pulls those that won't be.
// Doubtful ones come first and alone, since the others are wasted if they fail again.
func (m *Machine) feed(r *mend) {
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
		case doubtful, unusable: // the mend has no better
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
		m.pull(l, only(r.row))
	}
	if len(parts) > 0 {
		r.Give(m.out, parts...)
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
	l, r := a.lot, a.lot.stripe.mends[a.row]
	l.inHand.Remove(a.row)
	if r == nil || !slices.Contains(r.Lacking(), l.column) {
		m.budget.Return(a.buffer, m.out)
		return
	}
	r.fetched[l.column] = a
	r.Give(m.out, rebuild.Part{Column: l.column, Buffer: a.buffer, Hash: &l.hashes[a.row]})
}

func (m *Machine) folded(e rebuild.Folded) {
	r, rebuilt := m.mends[e.Row], e.Row.Folded(e, m.out)
	if r == nil {
		return
	}
	for _, column := range e.False {
		if a, fetched := r.fetched[column]; fetched {
			delete(r.fetched, column)
			m.reject(a)
		} else {
			r.unread = append(r.unread, column)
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
	m.endMend(r)
	for i, column := range r.Recipe().Wanted {
		l := r.stripe.lots[column]
		if m.discard(l, only(r.row)); !l.need.Has(r.row) || l.inHand.Has(r.row) {
			m.budget.Return(rebuilt[i], m.out)
			continue
		}
		m.unpull(l, r.row)
		l.inHand.Add(r.row)
		m.take(arrival{lot: l, row: r.row, buffer: rebuilt[i], bytes: m.g.SealedBytes()})
	}
}

func (m *Machine) endMend(r *mend) {
	for _, column := range r.Lacking() {
		if l := r.stripe.lots[column]; !l.need.Has(r.row) {
			m.drop(l, r.row)
		}
	}
	r.Close(m.out)
	m.pulse.void += int64(len(r.fetched) * m.g.SealedBytes())
	m.sums -= len(r.Recipe().Wanted)
	delete(m.mends, r.Row)
	r.stripe.mends[r.row], m.stirred = nil, true
}
