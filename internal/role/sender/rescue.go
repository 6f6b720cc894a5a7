package sender

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A holder that lacks something and gains nothing for this long is stuck.
	stallTime = 10 * time.Second
	// A stall of every disk looks like stuck lots and needs no help, so only this
	// many are rescued at a time.
	maxRescues = 8
)

// rescueLots steps in where spares have not helped. It is why a send ends
// whenever the sender reaches enough working relays, whatever they can reach:
// every stuck holder is in the end either fed by the sender or dismissed.
func (u *upload) rescueLots() {
	patience := stallTime + 4*u.roundTrip + 2*u.pace.usual() + u.pause
	standing := func(h *holding) bool { return h.still > patience }
	moving := func(h *holding) bool { return h.reliable() && !standing(h) }
	room := maxRescues
	var needy []*lot
	for l := range u.openLots() {
		if anywhere, _ := l.spread(); l.done() || l.fed != nil && l.fed.rows == anywhere && l.busy.Len() == 0 {
			l.fed, l.rescued = nil, 0
		}
		switch {
		case l.fed != nil && !standing(l.fed), l.rescued != 0 && u.clock-l.rescued < patience:
			room--
		case !l.done() && l.count(moving) < l.wanted && l.count(standing) > 0:
			needy = append(needy, l)
		}
	}
	// Those that have waited longest go first.
	slices.SortStableFunc(needy, func(a, b *lot) int { return cmp.Compare(a.rescued, b.rescued) })
	for _, l := range needy[:min(len(needy), max(room, 0))] {
		u.rescue(l, standing)
	}
}

// rescue gives l's standing holders spares, and feeds the one that lacks least.
// If none can be fed and the lot has no room for a spare, one is dismissed.
func (u *upload) rescue(l *lot, standing func(*holding) bool) {
	l.rescued = u.clock
	worst := l.fed
	l.fed = nil
	anywhere, _ := l.spread()
	for _, h := range l.holdings {
		if !standing(h) || h == worst {
			continue
		}
		h.health = stuck
		takesPieces := h.reserved && (h.relay.hung == 0 || u.clock-h.relay.hung > suspectTime)
		if takesPieces && h.rows != anywhere && (l.fed == nil || h.rows.Len() >= l.fed.rows.Len()) {
			l.fed = h
		}
	}
	if worst == nil && l.fed == nil && len(l.holdings) >= l.wanted+maxSpares {
		worst = l.holdings[slices.IndexFunc(l.holdings, standing)]
	}
	u.Log.Debug("lot stands still", "lot", l.index, "fed", l.fed != nil)
	if worst != nil {
		u.dismiss(worst)
		u.rest(worst.relay, fmt.Errorf("%s takes lots and does not sign for them", worst.relay.ID.Short()))
	}
}
