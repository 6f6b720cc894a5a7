package hold

import (
	"math"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/build"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

var (
	errBuiltBefore = wire.Conflict.Refuse("the relay builds a row's parity only once")
	errLimited     = wire.Unavailable.Refuse("the relay's download limit is too low to build parity")
)

// building is the relay's part in the parity that senders leave to relays.
type building struct {
	builder *build.Builder
	built   map[frame.Piece]*fresh // parity pieces of lots that it does not hold, until their rows are scrapped
	rows    map[frame.Row][]frame.Piece
	rowsOf  map[frame.Lot]delivery.RowSet
}

func (m *Machine) startBuilder() {
	m.budget.Limit += tuning.BuildBytes
	m.building = building{built: map[frame.Piece]*fresh{}, rows: map[frame.Row][]frame.Piece{}, rowsOf: map[frame.Lot]delivery.RowSet{}}
	m.building.builder = build.New(build.Config{
		Self: m.Self, Budget: &m.budget, Limit: float64(m.Downlink), Listed: m.listed, CalledBack: m.isReachable,
		Own: func(p frame.Piece) (has, holds bool) {
			l := m.lot(p.Lot)
			holds = l != nil && l.state != Damaged
			return holds && l.serves(p.Row), holds
		},
	})
}

// gotForBuilder takes the frames of a sender who has placed lots here.
func (m *Machine) gotForBuilder(c *conn, got frame.Frame) {
	switch f := got.(type) {
	case frame.Build:
		if refusal := m.gotBuild(c, f); refusal != nil {
			m.send(c, frame.Decline{Row: f.Row, Refusal: m.refusing(refusal)})
		}
	case frame.Scrap:
		if m.sendersLots(c, f.Row.Delivery) != nil {
			m.dropBuilt(f.Row)
			m.building.builder.Scrap(f.Row)
		}
	case frame.Await:
		if fill := m.fill(f.Piece.Lot); fill != nil && fill.parent.isSender(c) && fill.missing().Has(f.Piece.Row) {
			m.await(fill, f)
		}
	}
}

// gotBuild begins a row at most once, and only beside a lot of its stripe. So what a sender
// can have a relay pull is bounded by what it has reserved there.
func (m *Machine) gotBuild(c *conn, order frame.Build) *wire.Refusal {
	s, b, name := m.sendersLots(c, order.Row.Delivery), m.building.builder, order.Row
	switch {
	case s == nil:
		return errNotSender
	case b.Has(name):
	case len(order.Signatures) == 0: // it has been declined
		return nil
	case m.draining:
		return errDraining
	case m.Downlink > 0 && m.Downlink < m.Uplink: // the sender has judged it by its uplink
		return errLimited
	case !s.holdsIn(name):
		return errAbsent
	case s.builds[name.Stripe].Has(name.Index):
		return errBuiltBefore
	default:
		if refusal := b.Begin(s.admitted, order); refusal != nil {
			return refusal
		}
		if s.builds == nil {
			s.builds = map[int]delivery.RowSet{}
		}
		s.builds[name.Stripe] = s.builds[name.Stripe].Union(delivery.OneRow(name.Index))
	}
	b.Feed(name, order.Inputs)
	return nil
}

// holdsIn reports whether a row is one of a stripe of which s has a lot.
func (s *deliveryLots) holdsIn(row frame.Row) bool {
	g := s.admitted.Geometry
	for column := range g.Width() {
		if lot := g.Lot(row.Stripe, column); row.Stripe < g.Stripes() && s.lots[lot] != nil {
			return row.Stripe >= 0 && g.HasPiece(lot, row.Index)
		}
	}
	return false
}

// runBuilder passes on what the builder has made or given up.
func (m *Machine) runBuilder() {
	for result := range m.building.builder.Run() {
		s := m.deliveries[result.Row.Delivery]
		for _, made := range result.Pieces {
			m.offerBuilt(s, result.Row, made)
		}
		if result.Refusal == nil {
			m.counts.Built++
			continue
		}
		if m.dropBuilt(result.Row); s != nil && s.newest() != nil {
			m.send(s.newest(), frame.Decline{Row: result.Row, Refusal: m.refusing(result.Refusal)})
		}
	}
}

// offerBuilt writes a piece whose lot is filling here, and keeps any other in memory for its holders.
func (m *Machine) offerBuilt(s *deliveryLots, row frame.Row, made build.Made) {
	b, name := &m.building, made.Piece.Lot
	switch f := m.fill(name); {
	case f != nil && f.missing().Has(row.Index):
		m.write(write{fill: f, row: row.Index, signature: &made.Signature, from: m.Self}, made.Buffer)
	case s == nil || m.lot(name) != nil:
		m.budget.Return(made.Buffer, m.out)
	default:
		b.built[made.Piece] = &fresh{piece: made.Piece, buffer: made.Buffer, bytes: s.pieceBytes(), signature: &made.Signature, unserved: math.MaxInt, users: 1}
		b.rows[row], b.rowsOf[name] = append(b.rows[row], made.Piece), b.rowsOf[name].Union(delivery.OneRow(row.Index))
		m.tell(name, nil, false)
	}
}

// dropBuilt forgets a row's parity. A piece that a turn still uses counts as fresh from now on.
// Followers are not told, or they would give up the bytes that are on their way.
func (m *Machine) dropBuilt(row frame.Row) {
	b := &m.building
	for _, piece := range b.rows[row] {
		p := b.built[piece]
		m.intake.freshBytes, m.budget.Limit = m.intake.freshBytes+p.bytes, m.budget.Limit+p.bytes
		m.unuse(p)
		delete(b.built, piece)
		if b.rowsOf[piece.Lot] = b.rowsOf[piece.Lot].Without(delivery.OneRow(piece.Row)); b.rowsOf[piece.Lot].Len() == 0 {
			delete(b.rowsOf, piece.Lot)
		}
	}
	delete(b.rows, row)
}

// lotWith returns the lot from which a piece would be served. For built parity that the relay does not hold, the
// result is only a placeholder.
func (m *Machine) lotWith(piece frame.Piece) *lot {
	if l := m.lot(piece.Lot); l != nil || m.building.built[piece] == nil || m.deliveries[piece.Lot.Delivery] == nil {
		return l
	}
	return &lot{parent: m.deliveries[piece.Lot.Delivery], index: piece.Lot.Index}
}

// await has f follow a builder until it has that builder's rows.
func (m *Machine) await(f *fill, await frame.Await) {
	for _, w := range slices.Clone(f.fellows) {
		if w.builds.Remove(await.Piece.Row); w.isBuilder && w.to.ID != await.Builder && !f.awaits(w) {
			m.part(f, w)
		}
	}
	w := f.fellow(await.Builder)
	if w == nil {
		if w = m.meet(f, network.Peer{ID: await.Builder}); w == nil {
			return
		}
		w.isBuilder = true
	}
	w.builds.Add(await.Piece.Row)
}

// awaits reports whether w is to build a row that f lacks.
func (f *fill) awaits(w *fellow) bool { return w.builds.Without(f.rows) != delivery.RowSet{} }

// holders returns how many of f's fellows are more than builders.
func (f *fill) holders() (n int) {
	for _, w := range f.fellows {
		if !w.isBuilder {
			n++
		}
	}
	return n
}
