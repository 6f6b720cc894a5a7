package sender

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// A stripe is the state of one stripe of the upload.
type stripe struct {
	index   int
	lots    []*lot
	encoded delivery.RowSet // rows whose hashes are in the journal
	rooting bool
	roots   *signed.Message // statement.StripeRoots, once all rows are encoded
}

// A lot is what the sender knows of one lot's copies.
type lot struct {
	index, rows int
	stripe      *stripe
	holdings    []*holding
	wanted      int             // signed copies: k, or more where some earn no credit
	busy        delivery.RowSet // rows that are being encoded or sent
	counted     delivery.RowSet // rows that the progress display has counted
	moved       time.Time       // when a holder last gained a row
	direct      *holding        // a holder that gets its rows from the sender, as its peers pass none on
}

// A holding is one relay's copy of one lot.
type holding struct {
	lot      *lot
	relay    *relay
	reserved bool
	signed   bool
	outdated bool // the relay has yet to hear of the lot, its peers or its roots
	urgent   bool
	stalled  bool // the lot stood still, so this copy gets a spare
	rows     delivery.RowSet
	acked    delivery.RowSet // rows put since the last poll began, which its answer may lack
	most     int             // the most rows that it ever had
}

// A relay is one that the upload has used.
type relay struct {
	roster.Relay
	holdings map[int]*holding
	unsigned map[int]*holding
	forget   []int

	// calls ends when the relay is given up, and with it all calls to it.
	calls  context.Context //nolint:containedctx // it is the relay's lifetime in the upload, not one call's
	hangUp context.CancelFunc
	standing
	ordering, watching, reviving bool
	nextOrder, nextWatch         time.Time

	boot      roster.Boot
	version   uint64
	roundTrip time.Duration // the quickest call so far
	puts      int           // in flight
	lag
}

// done reports whether l has its signed copies.
func (l *lot) done() bool {
	return l.count(func(h *holding) bool { return h.signed }) >= l.wanted
}

func (l *lot) count(test func(*holding) bool) (n int) {
	for _, h := range l.holdings {
		if test(h) {
			n++
		}
	}
	return n
}

// anywhere returns the rows that some holder has.
func (l *lot) anywhere() (rows delivery.RowSet) {
	for _, h := range l.holdings {
		rows = rows.Union(h.rows)
	}
	return rows
}

// settled returns the rows that the sender need not send now.
func (l *lot) settled() delivery.RowSet {
	if l.direct != nil {
		return l.direct.rows.Union(l.busy)
	}
	return l.anywhere().Union(l.busy)
}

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
func link(l *lot, r *relay) *holding {
	h := &holding{lot: l, relay: r}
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
	if l.direct == h {
		l.direct = nil
	}
	l.tellAll()
}

// linked reports whether h still stands.
func (h *holding) linked() bool { return h.relay.holdings[h.lot.index] == h }

// have notes the holder's rows, and reports whether that is more than ever.
func (h *holding) have(rows delivery.RowSet, now time.Time) bool {
	h.rows = rows
	gain := rows.Len() - h.most
	if gain > 0 {
		h.most, h.lot.moved = rows.Len(), now
		h.relay.gained += gain
	}
	return gain > 0
}

// sign notes that the holder has signed for the lot.
func (h *holding) sign(now time.Time) {
	h.have(delivery.FirstRows(h.lot.rows), now)
	h.reserved, h.signed, h.outdated = true, true, false
	h.relay.gained++
	delete(h.relay.unsigned, h.lot.index)
	if h.lot.direct == h {
		h.lot.direct = nil
	}
}
