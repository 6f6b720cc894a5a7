package upload

import (
	"errors"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/merkle"
	"baton/internal/core/placement"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// calling is the state of the roll call and of the handoff.
type calling struct {
	nonce    custody.Nonce
	rolling  bool      // holders are asked for their receipts
	provedAt time.Time // when a holder last passed its audit
	// steadySince is when the roll call last resumed after a pause longer than a receipt's life. stirredAt is the
	// time of its last request or answer.
	steadySince, stirredAt time.Time

	named bool
	short *lot // the lot that was last found to have too few receipts

	certifying, certified bool
	uncredited            bool      // the record nodes want other holders, and a new roster will show which
	retriedAt             time.Time // when an uncounted relay last got another chance
	publishing            bool
	handedInAt            time.Time
	published             []*holding // the copies in the last roll call that went to the keepers
}

// A rollEntry is the roll call's state for one relay.
type rollEntry struct {
	roll       *frame.Roll // asked, and not yet answered
	rollSent   bool
	askedAt    time.Time // when roll was last sent
	checking   *answer   // an answer that a [Verify] job is checking
	last       *answer   // its last answer that passed the check
	audited    bool
	evaded     bool // the relay has denied having a lot that was audited
	doubted    bool // a record node did not count it in the last roll call
	uncounted  bool // it was replaced for that, and gets no lots while others can take them
	debt       debt
	answerTime time.Duration // how long its last receipt took to arrive
	tardy      int           // audits that it answered too late to count
}

type answer struct {
	roll   frame.Roll
	signed delivery.LotSet // what the relay had said it had signed for
	record signed.Message
	at     time.Time // when the receipt was requested; its arrival time would be too late, since it may have waited to be read
}

func (m *Machine) age(a *answer) time.Duration { return m.now.Sub(a.at) }

// life returns the age up to which a receipt may count. If holders must take so many turns on the connections that
// the first receipt would expire before the last arrives, the age is longer by the time of that pass.
func (m *Machine) life() time.Duration {
	pass := time.Duration(len(m.relays)/m.turns()) * 2 * (3*m.turnTrip + tuning.Slack)
	if pass < tuning.ReceiptLife {
		return tuning.ReceiptLife
	}
	return min(tuning.ReceiptLife+pass, tuning.LongestLife)
}

// young reports whether the receipt a is recent enough to count. It may be older than [tuning.ReceiptLife] only
// because other holders were taking their turns, and not because the sender slept or waited for the record nodes.
func (m *Machine) young(a *answer) bool {
	return m.age(a) <= tuning.ReceiptLife || m.age(a) <= m.life() && !a.at.Before(m.steadySince) && !m.inLull()
}

func (m *Machine) inLull() bool { return m.now.Sub(m.stirredAt) > tuning.ReceiptLife }

func (m *Machine) stir() {
	if m.inLull() {
		m.steadySince = m.now
	}
	m.stirredAt = m.now
}

// rollIsDue reports whether the roll call should begin. It does once the upload is so near its end that receipts
// signed now will still count then.
func (m *Machine) rollIsDue() bool {
	return !m.rolling && m.placer != nil && m.rootedStripes == len(m.stripes) && m.confirmed && m.timeLeft() < tuning.ReceiptLife/3
}

// callRoll begins the roll call when it is due, and asks again for receipts that would be too old at the upload's
// end.
func (m *Machine) callRoll() {
	if m.rollIsDue() {
		m.rolling = true
		m.out.Add(Greet{Roster: m.roster})
	}
	dials := m.dialling()
	for _, r := range m.relays {
		asks := m.wantsReceipt(r)
		if asks && !r.warm && !r.queued {
			asks, dials = dials < tuning.RollDials, dials+1
		}
		if asks || r.roll != nil && !r.rollSent || r.warm && !m.needs(r) {
			m.touchRelay(r)
		}
		m.chargeReceipt(r)
	}
}

// dialling returns how many relays are being called, and have not been heard yet.
func (m *Machine) dialling() (n int) {
	for _, r := range m.relays {
		if r.warm && r.downAt.IsZero() && m.sched.Peer(r.ID).Heard.IsZero() {
			n++
		}
	}
	return n
}

func (m *Machine) wantsReceipt(r *relay) bool {
	// On a slow line the roll call that is being handed in would hold up a new roll call.
	if !m.rolling || m.certifying || m.publishing || r.checking != nil || len(r.copies) == 0 {
		return false
	}
	if r.roll != nil {
		return false
	}
	if slices.ContainsFunc(r.copies, func(h *holding) bool { return h.state != attested }) {
		return true
	}
	return m.age(r.last) > m.life()*2/3-r.answerTime && m.timeLeft() < tuning.ReceiptLife/3
}

// ask prepares a Roll frame for r, if a receipt is due from r.
func (m *Machine) ask(r *relay) {
	if m.wantsReceipt(r) {
		roll := frame.Roll{Delivery: m.config.Delivery, Nonce: m.nonce, Lots: r.lots(func(*holding) bool { return true })}
		if !r.audited {
			roll.Spots = m.spots(r)
		}
		r.roll, r.rollSent = &roll, false
		m.stir()
	}
	m.chargeReceipt(r)
}

func (m *Machine) spots(r *relay) (spots []custody.Spot) {
	rng, checks := m.config.Rand, min(len(r.copies), tuning.SpotChecks)
	if r.lies > 0 || r.evaded {
		checks = wire.MaxSpots
	}
	for order, i := rng.Perm(len(r.copies)), 0; i < checks; i++ {
		lot := r.copies[order[i%len(order)]].lot.name.Index
		spots = append(spots, custody.Spot{Lot: lot, Row: rng.IntN(m.g.LotRows(lot)), Slice: rng.IntN(merkle.Chunks(m.g.SealedBytes()))})
	}
	return spots
}

// chargeReceipt updates r's debt: r owes a receipt from the moment that it has signed for all the lots in the Roll.
// It also discards r's last receipt if that is too old.
func (m *Machine) chargeReceipt(r *relay) {
	owed := 0
	awaited := func(h *holding) bool { return h.state < whole && r.roll.Lots.Has(h.lot.name.Index) }
	if len(r.copies) > 0 && (r.checking != nil || r.debt.late && !r.audited || r.roll != nil && !slices.ContainsFunc(r.copies, awaited)) {
		owed = 1
	}
	if owed == 0 && r.debt.late {
		m.touchLotsOf(r)
	}
	r.debt.set(owed, owesAnswer, delivery.RowSet{}, m.now)
	if r.last != nil && !m.young(r.last) {
		for _, h := range r.copies {
			h.state = min(h.state, whole)
		}
		r.last = nil
		m.touchLotsOf(r)
	}
}

func (m *Machine) receipt(r *relay, f frame.Receipt) {
	if r.roll == nil || f.Delivery != m.config.Delivery {
		return
	}
	roll := *r.roll
	r.roll = nil
	m.stir()
	switch {
	case f.Refusal != nil && wire.Busy.Has(f.Refusal):
		m.trouble = f.Refusal // the next review asks again
		r.roll, r.rollSent = &roll, false
	case f.Refusal != nil:
		m.dismissAll(r, m.refusal(f.Refusal))
	case f.Draining:
		m.dismissAll(r, errors.New("it is leaving"))
	case m.tooSlow(r, roll):
		if r.debt.stuck = r.debt.late && r.tardy > 0; m.needed(r) {
			r.tardy++
		}
		if r.debt.late {
			m.rest(r, len(r.copies), errors.New("its proofs are slow"))
		}
		m.touchRelay(r)
	default:
		r.checking = &answer{roll: roll, signed: r.lots(func(h *holding) bool { return h.state >= whole }).Intersect(roll.Lots), record: f.Record, at: r.askedAt}
		m.out.Add(Verify{Relay: r.ID, Roll: roll, Receipt: f})
	}
}

// tooSlow reports whether r's audit proofs took much longer than usual. If so, r may have fetched the data from
// elsewhere, or would be as slow to serve it. The limit doubles for r's second audit, and again for each further
// audit while r is needed.
func (m *Machine) tooSlow(r *relay, roll frame.Roll) bool {
	limit := 4 * (m.contact() + m.usualAnswer) << r.tardy
	if r.debt.owed == 0 { // r has not reported its lots as signed, so its timer has not started, and only a second answer can show that it is slow
		return len(roll.Spots) > 0 && m.now.Sub(r.askedAt) > limit
	}
	r.answerTime = r.debt.age(m.now)
	slow := len(roll.Spots) > 0 && r.answerTime > limit
	switch r.debt.since = m.now; {
	case !slow:
	case r.tardy == 0 && !r.debt.late: // a second audit costs less than new copies of all its lots
		r.tardy++
	default:
		r.debt.late, r.suspected = true, m.now
		m.touchLotsOf(r)
	}
	return slow
}

// needed reports whether one of r's lots has too few holders that answer in time. Once r has had a slow answer, it
// is needed only if, in addition, no other relay is left to take that lot.
func (m *Machine) needed(r *relay) bool {
	return slices.ContainsFunc(r.copies, func(h *holding) bool {
		prompt := h.lot.count(func(other *holding) bool { return other.present() && !other.relay.debt.late })
		return prompt < h.lot.wanted && (r.tardy == 0 || m.shortage != nil && m.unplaced[h.lot])
	})
}

// verified handles a checked receipt. It marks the copies that the receipt confirms as attested, and dismisses
// signed copies that the receipt leaves out.
func (m *Machine) verified(e Verified) {
	r := m.byID[e.Relay]
	a := r.checking
	r.checking = nil
	if e.Err != nil {
		m.bar(r, e.Err)
		return
	}
	defer func() {
		if slices.ContainsFunc(r.copies, func(h *holding) bool { return h.state == whole }) {
			m.touchRelay(r)
		}
	}()
	// A relay that disowns an audited lot may have kept only some, so it must pass a longer audit of the rest.
	if slices.ContainsFunc(a.roll.Spots, func(s custody.Spot) bool { return !e.Lots.Has(s.Lot) && r.holding(s.Lot) != nil }) {
		r.evaded = true
	} else if slices.ContainsFunc(a.roll.Spots, func(s custody.Spot) bool { return e.Lots.Has(s.Lot) }) {
		r.audited, m.provedAt = true, m.now
	}
	for _, h := range slices.Clone(r.copies) {
		switch index := h.lot.name.Index; {
		case e.Lots.Has(index):
		case h.state == attested || a.signed.Has(index):
			m.dismiss(h)
			m.rest(r, 1, errors.New("it lost a lot that it had signed for"))
		}
	}
	if !r.audited || r.barred {
		return
	}
	r.last = a
	for index := range e.Lots.All() {
		h := r.holding(index)
		if h == nil {
			h = m.claim(r, index, delivery.LotSet{})
		}
		if h != nil {
			h.state, h.rows = attested, h.lot.all
			m.touch(h.lot)
		}
	}
	r.debt = debt{}
}

// counts reports whether h counts as a copy now: its relay is up, and has confirmed it in a recent receipt.
func (m *Machine) counts(h *holding) bool {
	r := h.relay
	return h.state == attested && r.downAt.IsZero() && m.young(r.last)
}

// handOff gives the roll call to the record nodes and the keepers, once every lot has enough receipts. It ends the
// upload if they already have a roll call whose copies still count.
func (m *Machine) handOff() {
	if !m.rolling || !m.named || !m.sourceChecked || m.certifying || m.publishing || m.uncredited {
		return
	}
	if m.short != nil && !m.short.hasEnough(m.counts) {
		return
	}
	for _, s := range m.stripes {
		for _, l := range s.lots {
			if !l.hasEnough(m.counts) {
				m.short = l
				return
			}
		}
	}
	if placement.CheckAnsweringPorts(m.config.Copies, m.roster, m.isDown) != nil {
		return
	}
	if m.certified && m.published != nil && m.credited(m.published) {
		m.finish(nil)
		return
	}
	var copies []*holding
	call := custody.RollCall{Nonce: m.nonce, Share: m.placer.Share()}
	for _, r := range m.relays {
		if slices.ContainsFunc(r.copies, m.counts) {
			copies = append(copies, r.copies...)
			call.Receipts = append(call.Receipts, custody.Receipt{Addr: r.Addr, Record: r.last.record})
			if p := m.placement(r); !p.IsZero() {
				call.Placements = append(call.Placements, p)
			}
		}
	}
	if copies = slices.DeleteFunc(copies, func(h *holding) bool { return !m.counts(h) }); !m.credited(copies) {
		m.recount(m.stripes)
		return
	}
	if !m.certified {
		m.certifying = true
		m.out.Add(Certify{Call: call, Roster: m.roster})
	}
	m.publishing, m.published, m.handedInAt = true, copies, m.now
	m.out.Add(Publish{Call: call, Roster: m.roster})
	m.report()
}

// holdings returns those of copies that count now. copies must be grouped by relay.
func (m *Machine) holdings(copies []*holding) (holdings []placement.Holding) {
	for len(copies) > 0 {
		r := copies[0].relay
		var lots []int
		for ; len(copies) > 0 && copies[0].relay == r; copies = copies[1:] {
			if h := copies[0]; r.holding(h.lot.name.Index) == h && m.counts(h) {
				lots = append(lots, h.lot.name.Index)
			}
		}
		holdings = append(holdings, placement.Holding{Relay: r.Relay, Lots: delivery.Lots(lots...), Placed: m.placement(r).Lots})
	}
	return holdings
}

func (m *Machine) credited(copies []*holding) bool {
	m.counter.Share = m.placer.Share()
	return !slices.ContainsFunc(m.counter.Count(m.holdings(copies)), func(n placement.Count) bool { return n.Missing(m.config.Copies) > 0 })
}

func (m *Machine) recorded(e Certified) {
	m.certifying, m.certified, m.uncredited = false, !e.Short && !e.Outdated, e.Short
	if !e.Short {
		return
	}
	m.rosterAt = m.now // the nodes' own rosters need a moment to agree
	for _, r := range m.relays {
		again := r.doubted
		if r.doubted = slices.Contains(e.Unlisted, r.ID); again && r.doubted && m.canSpare(r) {
			r.doubted, r.uncounted = false, true
			m.dismissAll(r, errors.New("a record node that is needed does not list it"))
		}
	}
}

// retryUncounted gives another chance to one relay that a record node did not list. It tries one relay at a time,
// because each such relay may cost the vote of a different node, and a quorum can spare only a few. It draws the
// relay at random, so that a failing order of tries does not repeat.
func (m *Machine) retryUncounted() {
	out := slices.DeleteFunc(slices.Clone(m.relays), func(r *relay) bool { return !r.uncounted })
	if len(out) > 0 && m.now.Sub(m.retriedAt) >= tuning.ShortRest {
		r := out[m.config.Rand.IntN(len(out))]
		r.uncounted, r.refused, m.retriedAt = false, time.Time{}, m.now
	}
}

// canSpare reports whether other holders can supply all of r's lots. Only then is r replaced, so that a record node
// can't make the sender upload everything again.
func (m *Machine) canSpare(r *relay) bool {
	return !slices.ContainsFunc(r.copies, func(h *holding) bool {
		return h.lot.wanted > 1 && h.lot.count(func(other *holding) bool { return other != h && other.state >= whole }) == 0
	})
}
