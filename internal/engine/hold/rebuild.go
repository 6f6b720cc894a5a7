package hold

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/rebuild"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// A rebuilding makes rows of one lot from the rest of its stripe, for a repair or for a
// [Fetch]. One runs at a time. No piece moves until enough lots have shown their hashes,
// so a relay that is cut off from much of the stripe wastes nothing.
type rebuilding struct {
	charge
	lot     *lot
	fill    *fill // nil for a fetch
	fetched int   // the row of a fetch
	columns []column
	roots   *signed.Message

	row   *rebuild.Row
	joint []*fill   // the further lots for which row makes a piece
	since time.Time // when it got its turn, or ended its last row
	stale bool      // something may be able to start
}

type column struct {
	peers   []network.Peer // that have not failed
	local   bool           // this relay has it, and is asked first
	hashes  []digest.Hash
	asked   time.Time // for the hashes, of the first peer
	pulling bool
	// filling says that this relay is fetching the lot. It can't be read meanwhile, since the scheduler knows it by one name.
	filling bool
	from    identity.ID // who gave its last piece
}

func (c *column) lost() bool { return c.filling || !c.local && len(c.peers) == 0 }

// noteHeld takes what this relay has of the column's lot, which may be nil. A damaged lot is no input for itself.
func (c *column) noteHeld(held, rebuilt *lot) {
	c.local = held != nil && (held.state == Signed || held.state == Damaged && held != rebuilt)
	c.filling = held != nil && held.fill != nil
}

func (r *rebuilding) name(column int) frame.Lot {
	g := r.lot.parent.admitted.Geometry
	return frame.Lot{Delivery: r.lot.parent.id, Index: g.Lot(g.Stripe(r.lot.index), column)}
}

func (r *rebuilding) own() int { return r.lot.parent.admitted.Geometry.Column(r.lot.index) }

func (m *Machine) beginRebuild(l *lot, stripe [][]network.Peer, by charge) *rebuilding {
	r := &rebuilding{charge: by, lot: l, columns: make([]column, l.parent.admitted.Geometry.Width()), stale: true}
	for i := range r.columns {
		c := &r.columns[i]
		if c.noteHeld(m.lot(r.name(i)), l); i >= len(stripe) {
			continue
		}
		for _, peer := range stripe[i] {
			if to, _, ok := m.listed(peer.ID); ok && peer.ID != m.Self {
				c.peers = append(c.peers, to)
			}
		}
		if n := len(c.peers); n > 1 { // so that repairers don't all ask the same holder first
			turn := int((m.Seed + uint64(i)) % uint64(n))
			c.peers = slices.Concat(c.peers[turn:], c.peers[:turn])
		}
	}
	m.repairs.rebuilds = append(m.repairs.rebuilds, r)
	return r
}

func (m *Machine) fetch(e Fetch) {
	if l := m.lot(e.Piece.Lot); l != nil && l.state == Damaged {
		l.parent.admitted = e.Delivery
		m.beginRebuild(l, e.Stripe, charge{priority: wire.Repair}).fetched = e.Piece.Row
	} else {
		m.out.Add(Hand{Piece: e.Piece})
	}
}

func (m *Machine) running() *rebuilding {
	if len(m.repairs.rebuilds) == 0 {
		return nil
	}
	return m.repairs.rebuilds[0]
}

// input returns the running rebuild, if a lot is of its stripe, and the lot's column.
func (m *Machine) input(name frame.Lot) (*rebuilding, int) {
	if r := m.running(); r != nil {
		if column, reads := r.columnOf(name); reads {
			return r, column
		}
	}
	return nil, 0
}

// columnOf returns a lot's column, and whether the lot is of r's stripe.
func (r *rebuilding) columnOf(name frame.Lot) (column int, reads bool) {
	g := r.lot.parent.admitted.Geometry
	return g.Column(name.Index), r.lot.parent.id == name.Delivery && g.HasPiece(name.Index, 0) && g.Stripe(name.Index) == g.Stripe(r.lot.index)
}

func (m *Machine) advanceRebuild() {
	for r := m.running(); r != nil && r.stale; r = m.running() {
		yields := m.yields(r.fill)
		if r.stale = yields; r.since.IsZero() || yields { // that wait does not make its row late
			r.since = m.now
		}
		if yields {
			return
		}
		switch own := &r.columns[r.own()]; {
		case r.fill == nil && !own.lost():
			m.pullInput(r, r.own(), r.fetched)
		case r.row != nil || m.beginRow(r):
			m.feedRow(r)
		}
	}
}

// beginRow starts on the next row, once enough columns are known to be there.
func (m *Machine) beginRow(r *rebuilding) bool {
	g, row := r.lot.parent.admitted.Geometry, r.fetched
	var local, remote []int
	alive := 0
	for i := range r.columns {
		c := &r.columns[i]
		if i == r.own() || c.lost() {
			continue
		}
		if alive++; c.hashes == nil {
			m.askInputHashes(r, i)
		} else if c.local {
			local = append(local, i)
		} else {
			remote = append(remote, i)
		}
	}
	if alive+len(m.awaited(r)) < g.Data {
		m.failRebuild(r)
		return false
	}
	if len(local)+len(remote) < g.Data {
		return false
	}
	if f := r.fill; f != nil {
		if f.roots == nil {
			f.roots = r.roots
			m.commit(f)
		}
		missing := slices.Collect(f.missing().All())
		if len(missing) == 0 {
			return false
		}
		row = missing[len(missing)-1] // a copy begins at the other end
	}
	r.row = rebuild.New(r.lot.parent.id, g, g.Stripe(r.lot.index), row, m.wantedWith(r, row), slices.Concat(local, remote)[:g.Data], &m.budget, m.out)
	return r.row != nil
}

// awaited returns the fills that are copying lots of r's stripe to this relay. Each is an input once it has ended.
func (m *Machine) awaited(r *rebuilding) (fills []*fill) {
	for _, f := range r.lot.parent.filling {
		if d := f.repair; f.lot != r.lot && f.sharesStripe(r.lot.index) && (d == nil || d.rebuild == nil && len(d.order.Peers) > 0) {
			fills = append(fills, f)
		}
	}
	return fills
}

func (m *Machine) askInputHashes(r *rebuilding, column int) {
	c, want := &r.columns[column], frame.WantHashes{Lot: r.name(column), Roots: true}
	if !c.asked.IsZero() {
		return
	}
	if c.asked = m.now; c.local {
		m.out.Add(ReadHashes{Want: want})
	} else {
		m.sched.Send(c.peers[0], want)
	}
}

func (m *Machine) gotInputHashes(from identity.ID, got frame.Hashes) {
	r, column := m.input(got.Lot)
	if r == nil {
		return
	}
	c := &r.columns[column]
	if c.hashes != nil || c.lost() || c.asked.IsZero() || c.local && from != m.Self || !c.local && c.peers[0].ID != from {
		return
	}
	if head, ok := m.checkHashes(r.lot.parent, from, got); ok {
		c.hashes, r.roots, r.stale = head.Pieces, &head.Roots, true
	} else {
		m.dropInput(got.Lot, from)
	}
}

// feedRow asks for as many of the row's inputs as its memory allows.
func (m *Machine) feedRow(r *rebuilding) {
	row, room := r.row.Recipe().Row, max(lotPullBytes/r.lot.parent.pieceBytes()-1, 1)
	var local []rebuild.Part
	for _, column := range r.row.Lacking() {
		if c := &r.columns[column]; c.local {
			local = append(local, rebuild.Part{Column: column, Hash: &c.hashes[row]})
		} else if room > 0 {
			room--
			m.pullInput(r, column, row)
		}
	}
	r.row.Give(m.out, local...)
}

func (m *Machine) pullInput(r *rebuilding, column, row int) {
	c, name := &r.columns[column], r.name(column)
	if c.pulling {
		return
	}
	c.pulling = true
	m.repairs.asked(r.fill, r.lot.parent.pieceBytes(), m.now)
	for _, peer := range c.peers {
		m.sched.Offer(name, sched.Source{Peer: peer, Rows: delivery.OneRow(row)})
	}
	m.sched.Pull(sched.Pull{Lot: name, Rows: delivery.OneRow(row), Bytes: r.lot.parent.pieceBytes(), Rank: r.rank(), Priority: r.priority, Single: true})
}

func (m *Machine) stopInput(r *rebuilding, column int) {
	if c := &r.columns[column]; c.pulling {
		c.pulling = false
		m.sched.Forget(r.name(column))
	}
}

func (m *Machine) gotInput(n sched.Moved) {
	r, column := m.input(n.Piece.Lot)
	m.stopInput(r, column)
	c := &r.columns[column]
	if column == r.own() {
		m.handOver(r, n.Buffer)
		return
	}
	if r.fill != nil {
		r.fill.repair.read += int64(n.Bytes)
		m.repairs.orders.Pulled(int64(n.Bytes), m.now)
	}
	c.from, r.stale = n.Peers[0], true
	r.row.Give(m.out, rebuild.Part{Column: column, Buffer: n.Buffer, Hash: &c.hashes[n.Piece.Row]})
}

func (m *Machine) folded(e rebuild.Folded) {
	sums, r := e.Row.Folded(e, m.out), m.running()
	if r == nil {
		return
	}
	if r.stale = true; r.row != e.Row {
		return
	}
	for _, column := range e.False {
		if c := &r.columns[column]; c.local {
			m.dropInput(r.name(column), m.Self)
		} else {
			m.distrust(c.from)
			m.dropInput(r.name(column), c.from)
		}
	}
	if sums == nil {
		return
	}
	row := e.Row.Recipe().Row
	r.row, r.since = nil, m.now
	for i, f := range slices.Concat([]*fill{r.fill}, r.joint) {
		switch {
		case f == nil:
			m.handOver(r, sums[i])
		case !f.ended() && f.missing().Has(row):
			m.write(write{fill: f, row: row}, sums[i])
		default:
			m.budget.Return(sums[i], m.out)
		}
	}
	m.takeTurns(r)
}

// takeTurns lets another account's rebuild have the next row. An account's own go one after another.
func (m *Machine) takeTurns(r *rebuilding) {
	list := m.repairs.rebuilds
	if i := slices.IndexFunc(list, func(other *rebuilding) bool { return other.account != r.account }); i > 0 && list[0] == r {
		m.pause(r)
		m.repairs.rebuilds = slices.Concat(list[i:], list[:i])
		list[i].stale = true
	}
}

// pause ends all that r has under way.
func (m *Machine) pause(r *rebuilding) {
	if r.row != nil {
		r.row.Close(m.out)
	}
	for i := range r.columns {
		m.stopInput(r, i)
		r.columns[i].asked = time.Time{}
	}
	r.row, r.since, r.stale = nil, time.Time{}, true
}

// dropInput stops asking a peer for an input.
func (m *Machine) dropInput(name frame.Lot, id identity.ID) {
	r, column := m.input(name)
	if r == nil {
		return
	}
	c := &r.columns[column]
	if c.pulling {
		m.sched.Withdraw(name, id)
	}
	c.local = c.local && id != m.Self
	c.peers, c.asked, r.stale = slices.DeleteFunc(c.peers, func(p network.Peer) bool { return p.ID == id }), time.Time{}, true
	if c.lost() {
		m.loseColumn(r, column)
	}
}

// loseColumn gives an input up.
func (m *Machine) loseColumn(r *rebuilding, column int) {
	r.columns[column].peers, r.columns[column].local = nil, false
	m.doWithout(r, column)
}

// doWithout stops reading an input. A row that still lacks it starts again.
func (m *Machine) doWithout(r *rebuilding, column int) {
	m.stopInput(r, column)
	if r.stale = true; r.row != nil && slices.Contains(r.row.Lacking(), column) {
		since := r.since
		m.pause(r)
		r.since = since
	}
}

// yieldInput takes a lot that is about to be filled here from the rebuilds, until [Machine.returnInput].
func (m *Machine) yieldInput(name frame.Lot) {
	for _, r := range slices.Clone(m.repairs.rebuilds) {
		if r.lot.name() == name {
			m.failRebuild(r)
		} else if column, reads := r.columnOf(name); reads {
			r.columns[column].filling, r.columns[column].asked = true, time.Time{}
			m.doWithout(r, column)
		}
	}
}

// returnInput gives the rebuilds a lot whose fill has ended. They read it here, or else from its holders again.
func (m *Machine) returnInput(l *lot) {
	for _, r := range m.repairs.rebuilds {
		if column, reads := r.columnOf(l.name()); reads && r.lot != l {
			r.columns[column].noteHeld(m.lot(l.name()), r.lot)
			r.stale = true
		}
	}
}

// watchRebuild moves on from holders that give nothing, and fails a row that takes too long.
func (m *Machine) watchRebuild() {
	r := m.running()
	if r == nil || r.since.IsZero() {
		return
	}
	for _, f := range m.awaited(r) { // the wait for an input that is coming does not make the row late
		if r.row == nil && f.repair != nil && f.repair.copied.After(r.since) {
			r.since = f.repair.copied
		}
	}
	const slack = 4
	g := r.lot.parent.admitted.Geometry
	if m.now.Sub(r.since) > slack*(tuning.Stall+m.repairs.orders.TimeFor(int64(g.Data*g.SealedBytes()))) {
		m.failRebuild(r)
		return
	}
	r.stale = true
	for i := range r.columns {
		switch c := &r.columns[i]; {
		case c.pulling && m.sched.Stuck(r.name(i)).Len() > 0:
			m.loseColumn(r, i)
		case c.hashes == nil && !c.asked.IsZero() && !c.local && len(c.peers) > 0 && (m.sched.Peer(c.peers[0].ID).Down || m.now.Sub(c.asked) > tuning.Partial):
			m.dropInput(r.name(i), c.peers[0].ID)
		}
	}
}

// handOver ends a fetch, with its piece or with none.
func (m *Machine) handOver(r *rebuilding, buffer machine.Buffer) {
	m.endRebuild(r)
	m.out.Add(Hand{Piece: r.lot.piece(r.fetched), Buffer: buffer})
	if buffer != 0 {
		m.budget.Return(buffer, m.out)
	}
}

func (m *Machine) failRebuild(r *rebuilding) {
	if r.fill == nil {
		m.handOver(r, 0)
	} else {
		m.endRebuild(r)
		m.giveUp(r.fill, Failed)
	}
}

func (m *Machine) endRebuild(r *rebuilding) {
	m.pause(r)
	if m.repairs.rebuilds = without(m.repairs.rebuilds, r); r.fill != nil {
		r.fill.repair.rebuild = nil
	}
}

func (m *Machine) endRebuilds(s *deliveryLots) {
	for _, r := range slices.Clone(m.repairs.rebuilds) {
		if r.lot.parent == s {
			m.failRebuild(r)
		}
	}
}
