package download

import (
	"slices"
	"time"

	"baton/internal/engine/tuning"
)

// A step is the phase that a receive is in.
type step int

const (
	starting step = iota
	listing       // the listing's pieces are fetched, and beside them the first contents
	preparing
	filling
	committing
	finished
)

func (m *Machine) start() {
	m.step = listing
	m.search.due = true
	pieces := Between(0, m.g.ListingPieces())
	if m.config.Listed {
		m.held = pieces
		return
	}
	if m.config.Whole {
		bytes := min(max(m.g.ContentBytes/32, tuning.EarlyBytes/16), tuning.EarlyBytes)
		early := max(1, int(bytes)/m.g.PieceBytes)
		pieces = Between(0, min(m.g.ListingPieces()+early, m.g.Pieces()))
	}
	m.want(pieces)
}

// nextStep moves to the next step once no piece is missing, and every piece that must be proven by then is proven.
func (m *Machine) nextStep() {
	switch m.step {
	case listing:
		for index := range m.g.ListingPieces() {
			if !m.held.Has(index) {
				return
			}
		}
		if proven := !m.anyUnproven(); proven || m.config.Whole {
			m.step = preparing
			m.out.Add(Prepare{Proven: proven})
		}
	case filling:
		if m.keyed && !m.checking && m.needed+m.unasked == 0 && !m.anyUnproven() {
			m.step = committing
			m.out.Add(Commit{})
		}
	default:
	}
}

func (m *Machine) anyUnproven() bool { return slices.ContainsFunc(m.stripes, (*stripe).unproven) }

func (m *Machine) plan(p Plan) {
	if m.step == preparing {
		if p.Horizon > 0 {
			m.horizon.pieces = int(max(min(p.Horizon/int64(m.g.PieceBytes), int64(m.g.Pieces())), 1))
			m.dropEarly(Pieces{})
		} else {
			m.first = p.First
			m.dropEarly(p.Fetch)
		}
		m.out.Add(Collect{})
	}
	m.step, m.checking = filling, p.Check
	m.held.addAll(p.Held)
	if m.horizon.pieces > 0 {
		m.holdBack(p.Fetch)
	} else {
		m.want(p.Fetch)
	}
	if m.checking && m.keyed {
		m.out.Add(Check{})
	}
}

// dropEarly gives up the contents that were asked for beside the listing, except those in keep. It reports whether
// there were any.
func (m *Machine) dropEarly(keep Pieces) bool {
	before := m.needed
	for l := range m.openLots() {
		for row := range l.need.Without(l.probes).All() {
			if index := m.g.Index(l.name.Index, row); index >= m.g.ListingPieces() && !keep.Has(index) {
				m.drop(l, row)
			}
		}
	}
	m.wanted.keepBelow(m.g.ListingPieces())
	m.unasked = m.wanted.Len()
	return m.needed < before
}

func (m *Machine) collected() {
	m.keyed, m.changed = true, true
	for l := range m.openLots() {
		m.useArrivals(l)
	}
	if m.checking {
		m.out.Add(Check{})
	}
}

// A pulse tells whether a download advances, even on a line that takes minutes for a piece.
type pulse struct {
	void     int64 // bytes that arrived and were of no use
	mark     int64 // the most useful bytes that there were at markedAt
	markedAt time.Time
	beatAt   time.Time
}

// stalled reports whether pieces have long been needed, and only trickle.
func (m *Machine) stalled() bool { return m.now.Sub(m.pulse.beatAt) >= m.trickleTime() }

// trickleTime returns how long [tuning.TrickleBytes] may take. Under a very low rate limit, the connections
// complete their TLS records seldom and all at once, and the calls of a search would use up the bandwidth that is
// left.
func (m *Machine) trickleTime() time.Duration {
	const records = 16
	if m.config.Limit == 0 {
		return tuning.LongWait
	}
	return max(tuning.LongWait, time.Duration(records*tuning.TrickleBytes/m.config.Limit*float64(time.Second)))
}

func (m *Machine) report() {
	p := &m.pulse
	if m.sched.Totals().Left == 0 || m.budget.Limit == 0 || !m.keyed && m.step > listing {
		p.beatAt = m.now // the download is not waiting for holders
	}
	switch useful := m.sched.Totals().Kept - p.void; {
	case useful >= p.mark+tuning.TrickleBytes:
		p.mark, p.markedAt, p.beatAt = useful, m.now, m.now
		m.out.Add(Report{})
	case m.now.Sub(p.markedAt) >= m.trickleTime():
		p.mark, p.markedAt = max(p.mark, useful), m.now
	}
}
