package hold

import (
	"cmp"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/merkle"
	"baton/internal/core/share"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// have returns a lot's state. why, if not nil, says why the relay does not hold it.
func (m *Machine) have(name frame.Lot, why *wire.Refusal) frame.Have {
	have := frame.Have{Lot: name}
	switch l := m.lot(name); {
	case l == nil:
		have.Rows, have.Refusal = m.building.rowsOf[name], cmp.Or(why, m.absence(name.Delivery))
	case l.state == Damaged:
		have.Refusal = cmp.Or(why, errDamaged)
	case l.state == Signed:
		if have.Signed = true; l.parent.admitted != nil {
			have.Rows = delivery.FirstRows(l.parent.admitted.Geometry.LotRows(l.index))
		}
	default:
		have.Rows = l.fill.rows.Without(l.fill.rebuilt)
		have.Coming = l.fill.coming.Without(have.Rows)
		have.Rooted, have.Alone = l.fill.roots != nil, m.isAlone(l.fill)
	}
	return have
}

func (m *Machine) isAlone(f *fill) bool {
	return f != nil && len(f.fellows) > 0 && !slices.ContainsFunc(m.followers[f.name()], func(c *conn) bool { return f.fellow(c.peer) != nil })
}

// tell sends a lot's state to the peers that follow the lot, each on its newest connection. The sender is told only
// if senderToo is set, since it already knows which pieces it is putting.
func (m *Machine) tell(name frame.Lot, why *wire.Refusal, senderToo bool) {
	followers := m.followers[name]
	if len(followers) == 0 {
		return
	}
	have, s := m.have(name, why), m.deliveries[name.Delivery]
	senderToo = senderToo && !m.lot(name).isRecalling()
	for i, c := range followers {
		isSender := s != nil && s.isSender(c)
		if (senderToo || !isSender) && !slices.ContainsFunc(followers[i+1:], func(newer *conn) bool { return newer.peer == c.peer }) {
			m.send(c, have)
		}
	}
	if have.Refusal != nil && have.Refusal.Code == wire.Released {
		for _, c := range slices.Clone(followers) {
			m.unfollow(c, name)
		}
	}
}

func (s *deliveryLots) isSender(c *conn) bool {
	return s.admitted != nil && s.admitted.Sender == c.peer
}

// maxFollowers bounds the frames that one change to a lot causes. It leaves room for every holder and repairer. One
// account may use at most a sixteenth of it.
const maxFollowers = 16 * wire.MaxPeers

// mayFollow reports whether there is room for [Machine.follow].
func (m *Machine) mayFollow(c *conn, account share.Account, name frame.Lot) bool {
	if _, follows := c.follows[name]; follows {
		return true
	}
	followers, ofAccount := m.followers[name], 0
	for _, other := range followers {
		if other.follows[name] == account {
			ofAccount++
		}
	}
	return m.follows.Fits(account, 1) && len(followers) < maxFollowers && ofAccount < wire.MaxPeers
}

// follow subscribes c to a lot, so that c gets a Have frame for each change.
func (m *Machine) follow(c *conn, account share.Account, name frame.Lot) {
	if _, follows := c.follows[name]; follows {
		return
	}
	if c.follows == nil {
		c.follows = map[frame.Lot]share.Account{}
	}
	c.follows[name], m.followers[name] = account, append(m.followers[name], c)
	m.follows.Add(account, 1)
}

func (m *Machine) unfollow(c *conn, name frame.Lot) {
	m.follows.Add(c.follows[name], -1)
	delete(c.follows, name)
	if m.followers[name] = without(m.followers[name], c); len(m.followers[name]) == 0 {
		delete(m.followers, name)
	}
}

// unfollowAll ends all of a connection's subscriptions. Its last Have frames may be lost. So if the same peer
// follows a lot on another connection, that connection gets the lot's state again.
func (m *Machine) unfollowAll(c *conn) {
	names := slices.SortedFunc(maps.Keys(c.follows), func(a, b frame.Lot) int {
		return cmp.Or(delivery.Compare(a.Delivery, b.Delivery), a.Index-b.Index)
	})
	for _, name := range names {
		var before *conn
		for _, other := range m.followers[name] {
			if other.peer == c.peer && other != c {
				before = other
			}
		}
		if m.unfollow(c, name); before != nil {
			m.send(before, m.have(name, nil))
		}
	}
}

// gotFollow handles a Follow frame. A relay may follow lots that are not reserved here yet, since its frame may
// arrive before the sender's reservation.
func (m *Machine) gotFollow(c *conn, by caller, follow frame.Follow, refusal *wire.Refusal) {
	if follow.Lots.Len() > wire.MaxOrders {
		m.hangUp(c)
		return
	}
	for index := range follow.Lots.All() {
		name := frame.Lot{Delivery: follow.Delivery, Index: index}
		alone := m.isAlone(m.fill(name))
		switch {
		case refusal != nil && (refusal != errAbsent || !by.isRelay):
			m.send(c, frame.Have{Lot: name, Refusal: m.refusing(refusal)})
			return // refuse only once, or a stranger's short frame would cause a great many answers
		case !m.mayFollow(c, by.account, name):
			m.send(c, frame.Have{Lot: name, Refusal: m.refusing(errBusy)})
			continue
		}
		m.follow(c, by.account, name)
		if alone && !m.isAlone(m.fill(name)) {
			m.tell(name, nil, true)
		} else {
			m.send(c, m.have(name, nil))
		}
		m.passRoots(m.fill(name), c)
	}
}

func (m *Machine) gotWantHashes(c *conn, by caller, want frame.WantHashes, refusal *wire.Refusal) {
	answer := frame.Hashes{Lot: want.Lot}
	switch l := m.lot(want.Lot); {
	case refusal != nil:
		answer.Refusal = refusal
	case l != nil && l.fill != nil && l.fill.hashes != nil:
		if answer.Pieces = l.fill.hashes; want.Roots {
			answer.Roots = l.fill.roots
		}
	case l == nil || l.fill != nil:
		answer.Refusal = errAbsent
	case m.ask(c, by.account, ReadHashes{Conn: c.id, Want: want}):
		return
	default:
		answer.Refusal = errBusy
	}
	m.CountRefusal(answer.Refusal)
	m.send(c, answer)
}

// A roll is a sender's Roll frame, whose answer waits until none of its lots is still filling.
type roll struct {
	frame.Roll
	conn *conn
}

func (m *Machine) gotRoll(c *conn, call frame.Roll, refusal *wire.Refusal) {
	s := m.deliveries[call.Delivery]
	switch {
	case refusal != nil:
	case !s.isSender(c):
		refusal = errNotSender
	case !s.hasSpots(call):
		refusal = wire.Malformed.Refuse("too many spots, or one outside the delivery")
	default:
		m.senderCame(s, c)
		s.roll = &roll{call, c}
		m.answerRolls(s)
		return
	}
	m.send(c, frame.Receipt{Delivery: call.Delivery, Refusal: m.refusing(refusal)})
}

func (s *deliveryLots) hasSpots(call frame.Roll) bool {
	for _, spot := range call.Spots {
		if !s.admitted.Geometry.HasPiece(spot.Lot, spot.Row) || spot.Slice < 0 || spot.Slice >= merkle.Chunks(s.pieceBytes()) {
			return false
		}
	}
	return len(call.Spots) <= wire.MaxSpots && call.Lots.Len() <= len(s.lots)+wire.MaxOrders
}

func (m *Machine) answerRolls(s *deliveryLots) {
	r := s.roll
	if r == nil || slices.ContainsFunc(s.filling, func(f *fill) bool { return r.Lots.Has(f.index) }) {
		return
	}
	s.roll = nil
	if len(s.lots) == 0 {
		m.send(r.conn, frame.Receipt{Delivery: s.id, Refusal: m.refusing(m.absence(s.id))})
	} else if !m.ask(r.conn, s.sender(), Attest{Conn: r.conn.id, Roll: r.Roll}) {
		m.send(r.conn, frame.Receipt{Delivery: s.id, Refusal: m.refusing(errBusy)})
	}
}
