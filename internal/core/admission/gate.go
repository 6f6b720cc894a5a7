package admission

import (
	"bytes"
	"cmp"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

const (
	// Churn alone keeps a few lots in a hundred short. Offers wait while more
	// than these shares are short, or down to one copy.
	backlogPercent, endangeredPercent = 15, 2
	// A backlog of fewer lots is small on any network.
	smallBacklog = 100

	// Patience is how long a refused offer keeps its place without being
	// repeated. Room is held for an offer once it has waited for as long.
	Patience = time.Minute
	// mostWaiting bounds the line. Later offers are refused without a place.
	mostWaiting = 4096
)

// An Offer is what admission needs to know of one.
type Offer struct {
	ID       delivery.ID
	Geometry geometry.Geometry
	Copies   int
	// Time is the one in the signed offer. It only orders the line, which must
	// be the same on every record node or no offer would get a quorum.
	Time      int64
	Quota     int64 // the sender's, in content bytes; 0 is no limit
	QuotaUsed int64 // the content bytes of the sender's other live offers
}

// A Load is what the network has on its hands, without the offer in question.
type Load struct {
	Stored     int64 // the sum of [Stored] over offers that are admitted or voted for, and not released
	Lots       int   // of those offers
	Backlog    int   // lots that are short of copies
	Endangered int   // of those, the lots with one copy or none
}

// A Gate decides on offers, and keeps the line of those that wait for room. The
// zero value is ready. It is not safe for concurrent use, and needn't be stored.
type Gate struct {
	line map[delivery.ID]waiter
}

type waiter struct {
	id          delivery.ID
	offered     int64
	stored      int64
	first, last time.Time
}

func (w waiter) before(other waiter) bool {
	return cmp.Or(cmp.Compare(w.offered, other.offered), bytes.Compare(w.id[:], other.id[:])) < 0
}

// Decide returns nil if o may be admitted, and else why not. The error is of
// class [fault.Later], unless the package exceeds the sender's whole quota.
func (g *Gate) Decide(o Offer, load Load, r *roster.Roster, now time.Time) error {
	if err := cmp.Or(checkQuota(o), placement.Feasible(o.Geometry, o.Copies, r)); err != nil {
		return err
	}
	need, c := Stored(o.Geometry, o.Copies), Measure(r, o.Copies, o.Geometry.LotBytes(0))
	if need > c.Limit {
		return fault.WithHint(
			fault.Later.Errorf("the network is too small: %d copies of the package need %s, and its relays can keep %s in all",
				o.Copies, size(need), size(c.Limit)),
			"send less at a time, or try again when more relays have joined")
	}
	me := waiter{id: o.ID, offered: o.Time, stored: need, first: now, last: now}
	if earlier, ok := g.line[o.ID]; ok {
		me.first = earlier.first
	}
	delete(g.line, o.ID)
	ahead, held := g.ahead(me, c.Limit, now)

	var err error
	switch room := max(0, c.Limit-max(load.Stored, c.Used)); {
	case need > room:
		err = fault.Later.Errorf("the network is full: the package needs %s on relays and there is room for %s; %d earlier offers wait",
			size(need), size(room), ahead)
	case need+held > room:
		err = fault.Later.Errorf("the network is full: its room for %s is held for an earlier offer; %d earlier offers wait", size(room), ahead)
	case load.behind():
		err = fault.Later.Errorf("the network is busy with repair: %d of %d lots are short of copies", load.Backlog, load.Lots)
	default:
		return nil
	}
	if g.line == nil {
		g.line = map[delivery.ID]waiter{}
	}
	if len(g.line) < mostWaiting {
		g.line[o.ID] = me
	}
	return err
}

// Waiting returns the length of the line at the last decision.
func (g *Gate) Waiting() int { return len(g.line) }

// ahead returns how many offers wait before me, and the bytes held for the
// first of them. Without that, small offers would starve a large one.
func (g *Gate) ahead(me waiter, limit int64, now time.Time) (count int, held int64) {
	first := me
	for id, w := range g.line {
		switch {
		case now.Sub(w.last) > Patience || w.stored > limit:
			delete(g.line, id)
		case w.before(me):
			count++
			if w.last.Sub(w.first) >= Patience && w.before(first) {
				first, held = w, w.stored
			}
		}
	}
	return count, held
}

func (l Load) behind() bool {
	return l.Backlog > max(smallBacklog, l.Lots*backlogPercent/100) ||
		l.Endangered > max(smallBacklog, l.Lots*endangeredPercent/100)
}

func checkQuota(o Offer) error {
	content := o.Geometry.ContentBytes
	switch {
	case o.Quota == 0 || content <= o.Quota-o.QuotaUsed:
		return nil
	case content > o.Quota:
		return fault.WithHint(
			fault.Local.Errorf("the package of %s can never fit your quota of %s", size(content), size(o.Quota)),
			"send it in smaller parts, or ask the network's operator for an invite with a larger quota")
	default:
		return fault.WithHint(
			fault.Later.Errorf("over quota: your other deliveries take %s of your %s, and the package has %s",
				size(o.QuotaUsed), size(o.Quota), size(content)),
			"wait until one of them is delivered, or cancel one")
	}
}

func size(n int64) string { return humanize.Bytes(uint64(max(n, 0))) }
