package download

// A destination with little room can't make its writes wait for that room: waiting writes fill the memory, which
// stops all pulls, and so the piece that would free the room never comes. The machine therefore asks for no piece
// that the destination could not take. See journal/sources-and-destinations.md.

// slidesPerHorizon is how many steps the edge takes to move by one horizon. Each step looks at every open stripe.
const slidesPerHorizon = 16

// A horizon holds back the pieces that lie too far beyond the oldest missing one.
type horizon struct {
	pieces  int    // how far that is, or 0 if nothing is held back
	missing Pieces // planned, and not yet written
	oldest  int    // no missing piece is below it
	edge    int    // the missing pieces from here on are held back
}

// holdBack adds to the missing pieces. None may be under way.
func (m *Machine) holdBack(pieces Pieces) {
	h := &m.horizon
	h.missing.addAll(pieces)
	m.held.removeAll(pieces)
	h.oldest, h.edge, m.changed = 0, 0, true
	m.slide()
}

// noteUnread is told of a piece that could not be read back. A destination with little room has passed it on, so
// no later rebuild counts on it.
func (m *Machine) noteUnread(l *lot, row int) {
	l.unread.Add(row) // or a row with too few other inputs would be tried again without a pause
	if m.horizon.pieces > 0 && !m.isImplied(l, row) {
		m.held.remove(m.g.Index(l.name.Index, row))
	}
}

// slide wants the pieces that have come within the horizon. It waits for a [Check], which may find older ones missing.
func (m *Machine) slide() {
	h := &m.horizon
	oldest, found := h.missing.firstFrom(h.oldest)
	if !found || m.checking {
		return
	}
	h.oldest = oldest
	edge := oldest + h.pieces
	if edge-h.edge < max(h.pieces/slidesPerHorizon, 1) {
		return
	}
	for index := max(h.edge, oldest); index < min(edge, m.g.Pieces()); index++ {
		if h.missing.Has(index) {
			m.wanted.Add(index)
		}
	}
	h.edge = edge
	m.want(Pieces{})
}

// isNextBeyond reports whether a stripe has the first piece that is held back. Such a stripe stays open, since its
// hashes may have been dear.
func (m *Machine) isNextBeyond(s *stripe) bool {
	index, found := m.horizon.missing.firstFrom(m.horizon.edge)
	return found && index >= m.g.FirstRow(s.index)*m.g.Data && index < m.g.FirstRow(s.index+1)*m.g.Data
}

// mustProveFirst reports whether a rebuilt piece may not be written yet. Its lot's root needs the hash of every
// row, and the destination has no place to hide so many. So each row is rebuilt once for its hash, and once more
// to be written.
func (m *Machine) mustProveFirst(l *lot, row int) bool {
	return m.config.OnlyProven && l.hashes == nil && !m.isImplied(l, row)
}
