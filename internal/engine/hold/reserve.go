package hold

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

func (m *Machine) gotReserve(c *conn, r frame.Reserve) {
	a, refusal := m.grantOf(r)
	if refusal == nil && c.peer != a.Sender {
		refusal = errNotSender
	} else if refusal == nil {
		refusal = checkOrders(a, r.Lots)
	}
	if refusal != nil {
		if len(r.Lots) > 0 {
			m.send(c, frame.Have{Lot: frame.Lot{Delivery: r.Delivery, Index: min(max(r.Lots[0].Lot, 0), delivery.MaxLots-1)}, Refusal: m.refusing(refusal)})
		}
		m.hangUp(c) // so a stranger pays a handshake for each check and answer, and a sender shows its grant again
		return
	}
	placed := m.withPlacement(a, r.Placement)
	named := placed.Lots()
	for _, order := range r.Lots {
		name := frame.Lot{Delivery: a.ID, Index: order.Lot}
		refusal := errBusy // its sender would hear no more of the lot
		if m.mayFollow(c, share.Sender(a.Sender), name) {
			refusal = m.reserve(a, order, named)
		}
		if refusal != nil {
			m.send(c, frame.Have{Lot: name, Refusal: m.refusing(refusal)})
			continue
		}
		if m.follow(c, share.Sender(a.Sender), name); !m.lot(name).isRecalling() {
			m.send(c, m.have(name, nil))
		}
	}
	if s := m.deliveries[a.ID]; s != nil {
		s.admitted, s.placed = a, placed
		m.senderCame(s, c)
		s.credit = m.creditFor(s)
		m.send(c, frame.Credit{Delivery: s.id, Bytes: s.credit})
		m.place(s, r)
	}
}

// withPlacement returns the placements that the sender has given the relay, including p if it passes its check.
func (m *Machine) withPlacement(a *statement.Admitted, p custody.Placement) custody.Placements {
	var s deliveryLots
	if known := m.deliveries[a.ID]; known != nil {
		s.placed, s.lots = known.placed, known.lots
	}
	if p.IsZero() || s.placed.Has(p) || m.Facts.CheckPlacement(a, p) != nil {
		return s.placed
	}
	return s.placed.With(p, delivery.CollectLots(maps.Keys(s.lots)))
}

// place passes a placement on, unless it has just done so.
func (m *Machine) place(s *deliveryLots, r frame.Reserve) {
	if r.Placement.Signature != s.placement || m.now.Sub(s.placedAt) > sweepInterval {
		s.placement, s.placedAt = r.Placement.Signature, m.now
		m.out.Add(Place{Delivery: s.id, Placement: r.Placement, All: s.placed})
	}
}

// grantOf returns the checked grant of a delivery that has not ended.
func (m *Machine) grantOf(r frame.Reserve) (*statement.Admitted, *wire.Refusal) {
	if s := m.deliveries[r.Delivery]; s != nil && s.admitted != nil {
		return s.admitted, nil
	}
	if refusal := m.absence(r.Delivery); refusal != errAbsent || r.Grant == nil {
		return nil, refusal
	}
	a, err := m.Facts.OpenGrant(*r.Grant)
	if err == nil && a.ID != r.Delivery {
		err = errors.New("it is for another delivery")
	}
	if errors.Is(err, network.ErrUnknownEpoch) {
		return nil, wire.Busy.Refuse("the relay has not heard of the grant's epoch yet")
	} else if err != nil {
		return nil, wire.Malformed.Refuse("the grant is not valid: " + err.Error())
	}
	return a, nil
}

func checkOrders(a *statement.Admitted, orders []wire.LotOrder) *wire.Refusal {
	if len(orders) > wire.MaxOrders {
		return wire.Malformed.Refuse(fmt.Sprintf("a list is longer than %d", wire.MaxOrders))
	}
	for _, order := range orders {
		if !a.Geometry.HasPiece(order.Lot, 0) || len(order.Peers) > wire.MaxPeers {
			return wire.Malformed.Refuse(fmt.Sprintf("lot %d is not of this delivery, or has more than %d peers", order.Lot, wire.MaxPeers))
		}
	}
	return nil
}

// reserve takes a new lot only if the sender has signed for placing it here, so that it can be charged for it.
func (m *Machine) reserve(a *statement.Admitted, order wire.LotOrder, placed delivery.LotSet) *wire.Refusal {
	name := frame.Lot{Delivery: a.ID, Index: order.Lot}
	l := m.lot(name)
	if l != nil && l.state == Signed {
		return nil
	}
	if l == nil && !placed.Has(order.Lot) && !placement.TermsOf(a).Unplaced {
		return wire.Busy.Refuse("the relay has no placement of the sender's that names the lot")
	}
	if l == nil || l.fill == nil {
		if refusal := m.makeRoom(a, order.Lot); refusal != nil {
			return refusal
		}
		leftover := m.Leftovers[name]
		if l = m.beginFill(a, order.Lot).lot; leftover {
			m.recall(l.fill)
		}
		m.tell(name, nil, false)
	}
	l.fill.placed = true
	m.endGift(l.fill, errBusy)
	m.setFellows(l.fill, order.Peers)
	return nil
}

// makeRoom charges a new lot to its sender's invite, if it is within its share. A lot that replaces a damaged copy
// has been charged.
func (m *Machine) makeRoom(a *statement.Admitted, index int) *wire.Refusal {
	free, refusal := m.room(a, index)
	if refusal != nil || m.lot(frame.Lot{Delivery: a.ID, Index: index}) != nil {
		return refusal
	}
	if m.space == nil || m.now.After(m.spaceUntil) {
		m.measureSpace(free)
	}
	invite := a.Member.Terms() // the record nodes checked it
	offer := share.Offer{Sender: share.Sender(a.Sender), Quota: invite.Quota, Geometry: a.Geometry, Copies: a.Copies}
	if !a.Holders.IsZero() {
		offer.Among = new(share.CrowdOf(m.Facts.Roster().Within(a.Holders)))
	}
	switch err := m.space.Reserve(a.ID, offer, index, m.evict); {
	case errors.Is(err, share.ErrBusy):
		return errBusy
	case err != nil:
		return wire.Full.Refuse(err.Error())
	}
	return nil
}

// measureSpace adds up the space of all deliveries. The sums are then reused for about fifty times as long as that
// took, so that a flood of reservations can't keep the machine busy adding.
func (m *Machine) measureSpace(free int64) {
	if relays := m.Facts.Roster(); relays != m.crowdOf {
		m.crowdOf, m.crowd = relays, share.CrowdOf(relays)
	}
	holdings, used := make([]share.Holding, len(m.deliveriesByAge)), int64(0)
	for i, s := range m.deliveriesByAge {
		holdings[i], used = s.holding(), used+s.bytes
	}
	// The disk may hold less than was offered.
	m.space = share.NewSpace(min(m.Capacity, used+free), free, m.crowd, holdings)
	m.spaceUntil = m.now.Add(time.Duration(len(holdings)) * 10 * time.Microsecond)
}

// holding returns what s takes of the relay. A delivery whose grant has not been read yet is charged to nobody.
func (s *deliveryLots) holding() share.Holding {
	h := share.Holding{Delivery: s.id, Bytes: s.bytes, Lots: len(s.lots), Filling: len(s.filling)}
	if s.admitted != nil {
		h.Sender = s.sender()
	}
	for _, f := range s.filling {
		h.Rows += f.all.Len()
	}
	return h
}

// evict drops the lot that a delivery's sender has filled least.
func (m *Machine) evict(id delivery.ID) (rows int) {
	var least *fill
	if s := m.deliveries[id]; s != nil {
		for _, f := range slices.Backward(s.filling) {
			if f.repair == nil && !f.committing && (least == nil || f.rows.Len() < least.rows.Len()) {
				least = f
			}
		}
	}
	if least == nil {
		return 0
	}
	m.drop(least, errBusy)
	return least.all.Len()
}

// sendersLots returns a delivery's lots, if c is a connection of its sender.
func (m *Machine) sendersLots(c *conn, id delivery.ID) *deliveryLots {
	if s := m.deliveries[id]; s != nil && s.isSender(c) {
		return s
	}
	return nil
}

func (m *Machine) gotForget(c *conn, forget frame.Forget) {
	if s := m.sendersLots(c, forget.Delivery); s != nil {
		m.abandon(s, errAbsent, func(f *fill) bool { return forget.Lots.Has(f.index) })
	}
}
