package hold

import (
	"fmt"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/repair"
	"baton/internal/core/share"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

const maxFinal = 4096

var errSending = wire.Busy.Refuse("the sender is still placing that stripe")

// repairs is the state of the orders that keepers have given.
type repairs struct {
	orders   *share.Orders
	of       map[*share.Repair]*fill
	stale    bool          // a repair may be able to start
	final    []frame.Lot   // the lots whose rebuild did not match the signed root, oldest first
	rebuilds []*rebuilding // the first one runs
	overtaking
}

func newRepairs(config Config) repairs {
	hour := time.Hour / time.Duration(max(config.Network.TimeScale, 1))
	return repairs{
		orders: share.NewOrders(config.Capacity, config.queueBandwidth(), hour), of: map[*share.Repair]*fill{},
		overtaking: newOvertaking(config.repairBandwidth()),
	}
}

// A repairTask is a repair order whose lot is reserved here. The relay does not trust the order: it checks by its
// own survey that the lot lacks copies.
type repairTask struct {
	share.Repair
	order     wire.RepairOrder
	stripe    [][]network.Peer // the holders of the stripe's lots by column, according to the order and the keepers
	began     time.Time        // when a survey first confirmed that the lot lacks copies
	surveying bool
	surveyed  time.Time
	copied    time.Time // when a holder last gave a row
	read      int64     // bytes that its rebuilds downloaded
	rebuild   *rebuilding
}

func (m *Machine) ordered(e Order) {
	answer := Answer{Order: e.Number, Refusal: checkRepairs(e.Delivery, e.Lots)}
	if released := m.Facts.Released(e.Delivery.ID); released != nil {
		answer.Refusal = released
	}
	if answer.Refusal != nil {
		e.Lots = nil
	}
	listed, _ := m.Facts.Roster().Get(e.From)
	var accepted []int
	for _, order := range e.Lots {
		if refusal := m.queueRepair(e.Delivery, order, share.Volunteer(listed.Volunteer), e.IfFreed); refusal == nil {
			accepted = append(accepted, order.Lot)
		} else if answer.Refusal == nil || refusal.Code == wire.Conflict {
			answer.Refusal = refusal
		}
	}
	answer.Accepted = delivery.Lots(accepted...)
	m.CountRefusal(answer.Refusal)
	m.out.Add(answer)
}

func checkRepairs(a *statement.Admitted, orders []wire.RepairOrder) *wire.Refusal {
	if len(orders) > wire.MaxOrders {
		return wire.Malformed.Refuse(fmt.Sprintf("a list is longer than %d", wire.MaxOrders))
	}
	for _, order := range orders {
		if len(order.Stripe) > a.Geometry.Width() {
			return wire.Malformed.Refuse("an order lists more lots than a stripe has")
		}
		if refusal := checkOrders(a, append([]wire.LotOrder{order.LotOrder}, order.Stripe...)); refusal != nil {
			return refusal
		}
	}
	return nil
}

func (m *Machine) queueRepair(a *statement.Admitted, order wire.RepairOrder, by share.Account, ifFreed int64) *wire.Refusal {
	name, g := frame.Lot{Delivery: a.ID, Index: order.Lot}, a.Geometry
	l := m.lot(name)
	// The sound rows of a damaged lot may be the last ones, so it is repaired in place.
	if l != nil && (l.fill == nil || l.fill.repair != nil) {
		return nil
	}
	if s := m.deliveries[a.ID]; s != nil && m.isBeingSent(s, g.Stripe(order.Lot)) {
		return errSending
	}
	if len(order.Peers) == 0 && slices.Contains(m.repairs.final, name) {
		return wire.Conflict.Refuse(fmt.Sprintf("lot %d: the sender's parity does not match its signed roots", order.Lot))
	}
	d := &repairTask{Repair: share.Repair{By: by, Bytes: g.LotBytes(order.Lot), Fetch: g.LotBytes(order.Lot), Endangered: order.Endangered, InWave: order.Yields()}, order: order}
	if len(order.Peers) == 0 {
		d.Fetch *= int64(g.Data)
		d.With = m.reader(name, by)
	}
	free, refusal := m.roomWith(a, order.Lot, ifFreed)
	switch {
	case refusal != nil && l == nil:
		return refusal
	case ifFreed > 0 && m.repairs.orders.Admits(&d.Repair, free, m.now):
		return nil
	case !m.repairs.orders.Take(&d.Repair, free, m.now):
		return errBusy
	case l == nil:
		l = m.beginFill(a, order.Lot).lot
		m.tell(name, nil, true)
	}
	l.fill.repair, m.repairs.of[&d.Repair], m.repairs.stale = d, l.fill, true
	return nil
}

func (m *Machine) startRepairs() {
	for m.repairs.stale {
		f := m.repairs.of[m.repairs.orders.Start(m.now)]
		if m.repairs.stale = f != nil; f != nil {
			m.survey(f)
		}
	}
}

func (m *Machine) survey(f *fill) {
	if d := f.repair; !d.surveying {
		job := Survey{Delivery: f.parent.admitted, Lot: f.index, Peers: d.order.Peers, Spare: d.order.Spare}
		if d.rebuild != nil { // a holder that is back may be slow to answer, since the rebuild fills the line
			job.Timeout = m.surveyInterval()
		}
		d.surveying = true
		m.out.Add(job)
	}
}

func (m *Machine) surveyInterval() time.Duration {
	return max(m.Network.Timers.Probe/4, tuning.Starved)
}

func (m *Machine) surveyed(e Surveyed) {
	f := m.fill(e.Lot)
	if f == nil || f.repair == nil || !f.repair.surveying {
		return
	}
	d, g := f.repair, f.parent.admitted.Geometry
	d.surveying, d.surveyed = false, m.now
	if !e.Short {
		m.giveUp(f, Needless)
		return
	}
	d.stripe = make([][]network.Peer, g.Width())
	for _, order := range append([]wire.LotOrder{d.order.LotOrder}, d.order.Stripe...) {
		if g.Stripe(order.Lot) == g.Stripe(f.index) {
			d.stripe[g.Column(order.Lot)] = repair.Union(d.stripe[g.Column(order.Lot)], order.Peers)
		}
	}
	for column, peers := range e.Stripe {
		d.stripe[column] = repair.Union(d.stripe[column], peers)
	}
	if d.began.IsZero() {
		d.began, f.supplied, f.parent.touched = m.now, m.now, m.now
		if !f.placed {
			m.setCharge(f, d.charge())
		}
	}
	for _, peer := range d.stripe[g.Column(f.index)] {
		m.join(f, peer)
	}
	m.watchRepair(f)
	m.rankRepairs()
}

func (d *repairTask) charge() charge {
	c := charge{account: d.By, priority: d.order.Priority(), precedence: d.Precedence()}
	if c.precedence > share.Routine {
		c.priority = wire.Endangered
	}
	return c
}

// watchRepair turns a copy into a rebuild only if nothing else works, since a rebuild reads a whole stripe for one
// lot. It waits for a holder that is merely busy or slow, unless the keeper doubts that holder and has therefore
// listed the stripe's holders in the order.
func (m *Machine) watchRepair(f *fill) {
	d := f.repair
	if d == nil || d.began.IsZero() || f.missing().Len() == 0 && f.roots != nil {
		return
	}
	if !f.placed && !f.replaces && repair.GoesBack(m.Facts.Roster(), d.order, d.stripe[f.parent.admitted.Geometry.Column(f.index)]) {
		m.giveUp(f, Failed)
		return
	}
	timeout := tuning.Starved
	if len(f.fellows) == 0 {
		timeout = 0
	} else if len(d.order.Peers) == 0 {
		timeout /= 4 // the keeper has just found every holder silent
	}
	doubted := len(d.order.Stripe) > 0 && m.now.Sub(d.began) > m.policy.FetchTimeout(f.parent.admitted.Geometry)/2
	switch {
	case d.rebuild != nil:
		if m.now.Sub(d.surveyed) > m.surveyInterval() {
			m.survey(f)
		}
	case m.now.Sub(f.supplied) < timeout && (!doubted || m.now.Sub(d.copied) < tuning.Starved):
	case m.now.Sub(d.surveyed) > tuning.Starved:
		m.survey(f)
	case m.hearsSender(f.parent): // the sender will put the lot again, which moves one lot instead of a whole stripe
	default:
		d.TurnToRebuild(f.parent.admitted.Geometry.Data)
		d.rebuild = m.beginRebuild(f.lot, d.stripe, d.charge())
		d.rebuild.fill = f
	}
}

// copied notes that a holder has just supplied a row. Copying works again, so it ends any rebuild of the fill.
func (m *Machine) copied(f *fill) {
	if d := f.repair; d != nil {
		m.repairs.orders.Pulled(int64(f.parent.pieceBytes()), m.now)
		if d.copied, d.Fetch = m.now, d.Bytes; d.rebuild != nil {
			m.endRebuild(d.rebuild)
			m.survey(f)
		}
	}
}

// cameBack handles a holder that answers again. It checks whether the repairs that follow this holder are still
// needed.
func (m *Machine) cameBack(id identity.ID) {
	if h := m.pulls.holders[id]; h != nil {
		for _, f := range h.fills {
			if d := f.repair; d != nil && !d.began.IsZero() && m.now.Sub(d.surveyed) > tuning.Starved {
				m.survey(f)
			}
		}
	}
}

func (m *Machine) badParity(f *fill) {
	m.repairs.final = append(m.repairs.final[max(0, len(m.repairs.final)+1-maxFinal):], f.name())
	m.drop(f, errMismatch)
}

// giveUp ends a repair, and drops its lot unless that is whole or the sender wants it here.
func (m *Machine) giveUp(f *fill, outcome Outcome) {
	if f.committing {
		return
	}
	if m.endRepair(f, outcome); !f.placed {
		m.drop(f, errAbsent)
	}
}

// endRepair takes a fill's order off the queue. It reports outcome, or Copied or Rebuilt if the lot is signed for.
func (m *Machine) endRepair(f *fill, outcome Outcome) {
	d := f.repair
	if d == nil {
		return
	}
	if d.rebuild != nil {
		m.endRebuild(d.rebuild)
	}
	stored := f.state == Signed
	if stored && f.rebuilt.Len() > 0 {
		outcome = Rebuilt
	} else if stored {
		outcome = Copied
	}
	delete(m.repairs.of, &d.Repair)
	m.repairs.orders.End(&d.Repair, share.Outcome{Stored: stored, Read: d.read}, m.now)
	f.repair, m.repairs.stale = nil, true
	if d.Precedence() > share.Routine {
		m.findForemost()
	}
	m.out.Add(RepairEnded{Lot: f.name(), Outcome: outcome})
}
