package sender

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// A moment is a reading of the upload's clock, which stands while the sender
// sleeps or is cut off. So no holder is blamed for that time. Zero is never.
type moment = time.Duration

// A stripe is the state of one stripe of the upload.
type stripe struct {
	index   int
	lots    []*lot
	encoded delivery.RowSet // rows whose hashes are in the journal
	rooting bool
	roots   *signed.Message // statement.StripeRoots, once all rows are encoded
	rooted  moment
}

// A lot is what the sender knows of one lot's copies.
type lot struct {
	index, rows int
	stripe      *stripe
	holdings    []*holding
	wanted      int             // signed copies: k, or more where some earn no credit
	busy        delivery.RowSet // rows that are being encoded or sent
	counted     delivery.RowSet // rows that the progress display has counted
	entered     []moment        // by row: when the sender last put it; nil once the lot is done
	rescued     moment
	fed         *holding // a stuck holder that gets its rows from the sender
}

// A holding is one relay's copy of one lot.
type holding struct {
	lot      *lot
	relay    *relay
	linked   moment
	placed   bool // the sender chose it, in this run or an earlier one
	reserved bool
	signed   bool
	outdated bool // the relay has yet to hear of the lot, its peers or its roots
	urgent   bool
	rows     delivery.RowSet
	acked    delivery.RowSet // rows put since the last poll began, which its answer may lack
	ever     delivery.RowSet // rows that it had at some time

	lag       time.Duration // the age of the oldest thing that it owes
	still     time.Duration // for which it has lacked something and gained nothing
	health    health
	wasPassed bool
}

// A relay is one that the upload has used.
type relay struct {
	roster.Relay
	holdings  map[int]*holding
	unsigned  map[int]*holding
	forget    []int
	placement custody.Placement // the last that was signed for it

	// calls ends when the relay is given up, and with it all calls to it.
	calls  context.Context //nolint:containedctx // it is the relay's lifetime in the upload, not one call's
	hangUp context.CancelFunc
	standing
	attendance
	ordering, watching, reviving bool
	nextOrder, watched           time.Time

	takesParts bool
	took       time.Time // when it last took a piece
	heard      moment    // when its last answered poll began
	answerDue  moment    // of the poll that is out
	boot       roster.Boot
	version    uint64
	roundTrip  time.Duration // the quickest call so far
	puts       int           // in flight
	dormant    int           // of those
	slowness   time.Duration // by which its last put took longer than it should
	unspread   int           // rows that only it has
	lag        time.Duration // the longest of its holdings'
	awaited    bool          // it lacks something, so its have-lists should change
}

// done reports whether l has its signed copies.
func (l *lot) done() bool { return l.count((*holding).present) >= l.wanted }

// present reports whether h would count in a roll call.
func (h *holding) present() bool { return h.signed && !h.relay.absent }

func (l *lot) count(test func(*holding) bool) (n int) {
	for _, h := range l.holdings {
		if test(h) {
			n++
		}
	}
	return n
}

// spread returns the rows that some holder has, and those that several have.
func (l *lot) spread() (anywhere, copied delivery.RowSet) {
	for _, h := range l.holdings {
		copied = copied.Union(anywhere.Intersect(h.rows))
		anywhere = anywhere.Union(h.rows)
	}
	return anywhere, copied
}

// supplied returns the rows that the holders can be left to pass on.
func (l *lot) supplied() delivery.RowSet {
	if l.fed != nil {
		return l.fed.rows
	}
	anywhere, rows := l.spread()
	if len(l.holdings) == 1 {
		return anywhere
	}
	for _, h := range l.holdings {
		if h.health < writtenOff {
			rows = rows.Union(h.rows)
		}
	}
	return rows
}

// settled returns the rows that the sender need not send now.
func (l *lot) settled() delivery.RowSet { return l.supplied().Union(l.busy) }

// peersOf returns the holders that h can pull from.
func (l *lot) peersOf(h *holding) (peers []network.Peer) {
	for _, other := range l.holdings {
		if other != h && len(peers) < wire.MaxPeers {
			peers = append(peers, other.relay.Peer())
		}
	}
	return peers
}

// tellAll marks every unsigned holder of l as in need of a new order.
func (l *lot) tellAll() {
	for _, h := range l.holdings {
		h.outdated = !h.signed
	}
}

// link makes r a holder of l.
func link(l *lot, r *relay, now moment) *holding {
	h := &holding{lot: l, relay: r, linked: now}
	l.holdings = append(l.holdings, h)
	r.holdings[l.index], r.unsigned[l.index] = h, h
	l.tellAll()
	return h
}

// unlink undoes link.
func unlink(h *holding) {
	l := h.lot
	l.holdings = slices.DeleteFunc(l.holdings, func(other *holding) bool { return other == h })
	delete(h.relay.holdings, l.index)
	delete(h.relay.unsigned, l.index)
	if l.fed == h {
		l.fed = nil
	}
	l.tellAll()
}

// stands reports whether h is still linked.
func (h *holding) stands() bool { return h.relay.holdings[h.lot.index] == h }

// have notes the holder's rows, and reports whether any is new to it.
func (h *holding) have(rows delivery.RowSet) bool {
	gain := rows.Without(h.ever).Len() > 0
	if h.rows, h.ever = rows, h.ever.Union(rows); gain {
		h.still = 0
	}
	return gain
}

// sign notes that the holder has signed for the lot.
func (h *holding) sign() {
	h.have(delivery.FirstRows(h.lot.rows))
	h.reserved, h.signed, h.outdated, h.still = true, true, false, 0
	delete(h.relay.unsigned, h.lot.index)
	if h.lot.fed == h {
		h.lot.fed = nil
	}
}
