package download

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/printable"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// leastRefuters is how many holders must have shown a bad copy before the last holder is doubted. One bad copy is
// an everyday event.
const leastRefuters = 2

const (
	lostVerdict = "the delivery is " + string(placement.Lost) + ": " + custody.LostText + "; "
	healHint    = "what has arrived is kept: ask the sender to run `baton heal`, which uploads what is missing; then run this command again"
)

// An outlook is what may still be hoped of a piece's holders, best first.
type outlook int

const (
	hopeful  outlook = iota
	evaded           // all holders but one have shown that they have no good copy, and the last has long refused
	hopeless         // all holders have shown that they have no good copy
)

// outlook judges a piece by its holders' answers. A liar need never admit that it has no good copy. So when all
// other copies are bad, a holder that keeps answering and gives no piece at all gets as long as the network takes
// to replace a holder, and at least long enough to outlast the scheduler's pauses after a refusal. A holder that
// is silent, slow or out of reach is always waited for. So is any relay that was not heard, if a copy is missing:
// the copy may have moved there.
func (m *Machine) outlook(l *lot, row int) outlook {
	open := slices.DeleteFunc(slices.Clone(l.holders), func(h *holding) bool { return h.gone || h.wrong.Has(row) })
	timeout := max(m.config.Timers.Grace+m.config.Timers.Turn, tuning.LongWait*3/2)
	switch {
	case l.inHand.Has(row) || !l.need.Has(row) && m.isLocal(l, row):
		return hopeful
	case m.mayHaveMoved(l, row):
		return hopeful
	case len(open) == 0:
		return hopeless
	case len(open) == 1 && len(l.holders) > leastRefuters && !open[0].refusing.IsZero() && open[0].refused.Sub(open[0].refusing) >= timeout:
		return evaded
	}
	return hopeful
}

// mayHaveMoved reports whether a relay that did not answer may have a piece. Repair makes no new copy while enough
// holders keep a copy, even a bad one. Holders that simply lack the piece do not count, since a rerun may not be
// told of them.
func (m *Machine) mayHaveMoved(l *lot, row int) bool {
	bad := slices.DeleteFunc(slices.Clone(l.holders), func(h *holding) bool { return !h.wrong.Has(row) })
	return m.search.unheard && len(bad) < m.config.Copies
}

// judge ends the download if complete searches agree on a loss, or if it has waited for Timers.Abandon, the
// longest lease extension. Otherwise it reports what the download waits for.
func (m *Machine) judge(whole bool) {
	var waiting string
	var loss error
	for l := range m.openLots() {
		if l.blocked.Len() > 0 {
			m.noteStuck(l)
		}
		for row := range l.blocked.All() {
			if !m.stalled() && (m.works(l, row) && !l.stuck.Has(row) || m.canRebuild(l, row)) {
				l.blocked.Remove(row) // it only waits its turn
				continue
			}
			if waiting == "" {
				waiting = m.whyWait(l, row)
			}
			if whole && loss == nil {
				loss = m.loss(l, row)
			}
		}
	}
	s := &m.search
	switch {
	case waiting == "":
		m.unblock()
		return
	case loss != nil:
		s.lost++
	case whole:
		s.lost = 0
	}
	if whole && s.waitedSince.IsZero() {
		s.waitedSince = m.now
	}
	switch timeout := m.config.Timers.Abandon; {
	case s.lost >= lossRounds && loss != nil && !m.retrying():
		m.finish(loss)
	case whole && m.now.Sub(s.waitedSince) >= timeout:
		m.finish(fault.WithHint(fault.Later.Errorf("gave up after %s: %s", timeout.Round(time.Second), waiting), healHint))
	case strings.HasPrefix(waiting, lostVerdict):
		m.out.Add(Report{Waiting: waiting, Hint: healHint})
	default:
		m.out.Add(Report{Waiting: waiting})
	}
}

// canRebuild reports whether a piece's row has enough inputs of which none has failed before.
func (m *Machine) canRebuild(l *lot, row int) bool {
	inputs, _ := m.choose(l.stripe, row, nil)
	return inputs != nil && !slices.Contains(inputs, l.column) && m.supplyOf(l.stripe.lots[inputs[len(inputs)-1]], row, nil) != doubtful
}

// retrying reports whether every blocked piece is being asked for again.
func (m *Machine) retrying() bool {
	for l := range m.openLots() {
		if l.blocked.Len() > 0 && m.sched.Stuck(l.name).Intersect(l.blocked).Len() > 0 {
			return false
		}
	}
	return true
}

// loss returns why a piece can't be had, or nil while it may be.
func (m *Machine) loss(l *lot, row int) error {
	beyondRepair := func(least outlook) bool {
		gone := 0
		for _, other := range l.stripe.lots {
			if m.outlook(other, row) >= least {
				gone++
			}
		}
		return gone > m.g.Parity
	}
	switch own := m.outlook(l, row); {
	case own == hopeless && beyondRepair(hopeless):
		return fault.Integrity.Errorf("%s can't be recovered, and too little of its row is left to rebuild it: %s", m.name(l, row), l.account(row))
	case own >= evaded && beyondRepair(evaded):
		err := fault.Integrity.Errorf("%s is probably lost: copies of it and of its row are bad, and the last holder keeps refusing: %s", m.name(l, row), l.account(row))
		return fault.WithHint(err, healHint)
	}
	return nil
}

// whyWait names a blocked piece. If only a rebuild can still give it, whyWait also names an input that is out of reach.
func (m *Machine) whyWait(l *lot, row int) string {
	why := fmt.Sprintf("no holder gives %s right now: %s", m.name(l, row), m.whereElse(l, row))
	away := slices.IndexFunc(l.stripe.lots, func(other *lot) bool {
		return m.supplyOf(other, row, nil) == unusable && m.outlook(other, row) != hopeless
	})
	if away >= 0 && m.outlook(l, row) == hopeless {
		other := l.stripe.lots[away]
		why += fmt.Sprintf("; it may yet be rebuilt with %s: %s", m.name(other, row), m.whereElse(other, row))
	}
	return m.verdict(l, row) + why
}

// whereElse returns [lot.account] for a piece, and adds the silent or absent relays that may have it.
func (m *Machine) whereElse(l *lot, row int) string {
	if m.mayHaveMoved(l, row) {
		return l.account(row) + "; a relay that is silent or away may have it" + m.search.awaited()
	}
	return l.account(row)
}

// verdict returns the words of `status` for a row that no relay on the roster can give, or "". Silent relays get
// no verdict, since the cause may be on this side, as with a proxy.
func (m *Machine) verdict(l *lot, row int) string {
	given := func(l *lot) bool {
		return l.inHand.Has(row) || !l.need.Has(row) && m.isLocal(l, row) || m.works(l, row)
	}
	if s := &m.search; !s.unheard || len(s.silent) > 0 || given(l) || len(slices.DeleteFunc(slices.Clone(l.stripe.lots), given)) <= m.g.Parity {
		return ""
	}
	return lostVerdict
}

// awaited names some of the relays that were not heard.
func (s *search) awaited() string {
	const mostShown = 3
	var names []string
	for _, peer := range slices.Concat(s.silent, s.away) {
		if len(names) < mostShown {
			names = append(names, address(peer))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return ", such as " + strings.Join(names, " or ")
}

func address(peer network.Peer) string {
	return strings.TrimSuffix(peer.ID.Short()+" at "+printable.Text(peer.Addr), " at ")
}

func (m *Machine) name(l *lot, row int) string {
	if l.column >= m.g.Data {
		return fmt.Sprintf("a parity piece (lot %d, row %d)", l.name.Index, row)
	}
	return fmt.Sprintf("piece %d (lot %d, row %d)", m.g.Index(l.name.Index, row), l.name.Index, row)
}

// account names a piece's holders, and what came of each.
func (l *lot) account(row int) string {
	if len(l.holders) == 0 {
		return "no relay says that it holds it"
	}
	var lines []string
	for _, h := range l.holders {
		lines = append(lines, fmt.Sprintf("%s (%s)", address(h.peer), h.outcome(row)))
	}
	return "tried " + strings.Join(lines, "; ")
}

func (h *holding) outcome(row int) string {
	_, refused := errors.AsType[*wire.Refusal](h.trouble)
	_, outdated := errors.AsType[*frame.VersionError](h.trouble)
	switch {
	case h.wrong.Has(row) && h.admits:
		return "its copy is damaged"
	case h.wrong.Has(row):
		return "sent wrong bytes"
	case h.gone:
		return "no longer has it"
	case h.down && outdated, refused && !h.refusing.IsZero():
		return h.trouble.Error()
	case h.down:
		return "can't be reached"
	}
	return "stopped sending, or only trickles"
}
