package sender

import (
	"context"
	"maps"
	"net/http/httptrace"
	"slices"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

const (
	pollWait = time.Second
	// The have-lists of a relay that lags are read this often, by the time left.
	// Near the end they are read at once.
	pollsLeft, longestPause = 6, 3 * time.Second
	// On a slow link they are read less often, to take one byte in pollShare.
	pollBytes, pollShare = 400, 50
	// Those of a relay that owes nothing are read half as often, to see that it lives.
	idlePause = 6 * time.Second
)

// order tells r of its new lots, their peers and roots, and those it may drop.
func (u *upload) order(r *relay, now time.Time) {
	if r.ordering || r.down || now.Before(r.nextOrder) || u.calls >= transport.MaxFlows() {
		return
	}
	request, ordered := u.holdRequest(r)
	if len(ordered) == 0 && request.Forget.Len() == 0 {
		return
	}
	r.ordering = true
	callRelay(u, r, wire.Hold, request, 0, func(reply wire.HoldReply, err error) error {
		r.ordering = false
		for _, h := range ordered {
			h.outdated = h.outdated || err != nil && !h.signed
		}
		if err != nil {
			r.nextOrder = time.Now().Add(tick)
			return nil
		}
		r.takesParts = reply.Parts
		return u.ordered(r, ordered, reply)
	})
}

func (u *upload) holdRequest(r *relay) (request wire.HoldRequest, ordered []*holding) {
	request = wire.HoldRequest{Grant: u.admitted.Grant, Forget: delivery.Lots(r.forget...)}
	r.forget = nil
	rooted := map[*stripe]bool{}
	for _, h := range r.unsigned {
		if !h.outdated || len(ordered) == wire.MaxOrders {
			continue
		}
		h.outdated = false
		ordered = append(ordered, h)
		request.Lots = append(request.Lots, wire.LotOrder{Lot: h.lot.index, Peers: h.lot.peersOf(h)})
		request.Urgent = request.Urgent || h.urgent
		if s := h.lot.stripe; s.roots != nil && !rooted[s] {
			rooted[s] = true
			request.Roots = append(request.Roots, *s.roots)
		}
	}
	if len(ordered) > 0 {
		request.Placement = u.placement(r)
	}
	return request, ordered
}

// tellDismissed tells the spares that lost at the very end to drop their lots, for
// as long as ctx lasts. They would sign for them otherwise.
func (u *upload) tellDismissed(ctx context.Context) (wait func()) {
	var calls sync.WaitGroup
	for _, r := range u.relays {
		if len(r.forget) > 0 {
			peer, request := r.Peer(), wire.HoldRequest{Grant: u.admitted.Grant, Forget: delivery.Lots(r.forget...)}
			r.forget = nil
			calls.Go(func() { _, _ = transport.Do(ctx, u.Client, peer, wire.Hold, request) })
		}
	}
	return calls.Wait
}

func (u *upload) ordered(r *relay, ordered []*holding, reply wire.HoldReply) error {
	refusal := reply.Refusal
	if refusal == nil {
		refusal = wire.Unavailable.Refuse("it took no lot, and gave no reason")
	}
	for _, h := range ordered {
		switch {
		case !h.stands() || h.signed:
		case reply.Accepted.Has(h.lot.index):
			if !h.reserved {
				h.reserved, r.version = true, 0
			}
			if r.watched.IsZero() {
				r.watched = time.Now() // the first piece needs the connection more
			}
		default:
			u.dismiss(h)
			u.rest(r, transport.Blame(r.Peer(), transport.Printable(refusal)))
		}
	}
	return u.checkReleased(refusal)
}

// pollPause returns how long a relay that lags is left alone between polls.
func (u *upload) pollPause() time.Duration {
	left, affordable := u.timeLeft(), time.Duration(0)
	if rate := u.pace.peak * float64(u.pace.pieceBytes); rate > 0 {
		affordable = time.Duration(float64(len(u.relays)*pollBytes*pollShare) / rate * float64(time.Second))
	}
	return max(min(left/pollsLeft, longestPause), min(affordable, left/2, time.Minute))
}

// watch polls the have-lists of r's unsigned lots.
func (u *upload) watch(r *relay, now time.Time) {
	pause := u.pause
	switch {
	case r.failures > 0:
		pause = 2 * tick
	case len(u.queue) == 0 && !u.encoding:
		pause = 0
	case !r.awaited:
		pause = max(min(max(2*pause, leastLag), idlePause), pause)
	}
	if r.watching || r.down || now.Sub(r.watched) < pause || u.calls >= transport.MaxFlows() {
		return
	}
	watched := slices.DeleteFunc(slices.Collect(maps.Values(r.unsigned)), func(h *holding) bool { return !h.reserved })
	if len(watched) == 0 {
		return
	}
	lots := make([]int, len(watched))
	for i, h := range watched {
		lots[i], h.acked = h.lot.index, delivery.RowSet{}
	}
	request := wire.HavesRequest{Delivery: u.admitted.ID, Lots: delivery.Lots(lots...), Boot: r.boot, After: r.version, Wait: pollWait}
	if r.failures > 0 || pause > pollWait || !r.awaited && pause > 0 || 2*u.calls >= transport.MaxFlows() {
		request.Wait = 0
	}
	r.watching, r.watched, r.answerDue = true, now, u.clock+request.Wait
	asked := u.clock
	callRelay(u, r, wire.Haves, request, request.Wait, func(reply wire.HavesReply, err error) error {
		r.watching = false
		if wire.Unknown.Has(err) || err == nil {
			r.boot, r.version, r.heard = reply.Boot, reply.Version, asked
			u.noteHaves(watched, reply)
		}
		return nil
	})
}

// noteHaves takes a relay's word on the holdings that it was asked about.
func (u *upload) noteHaves(asked []*holding, reply wire.HavesReply) {
	now := time.Now()
	filling := make(map[int]delivery.RowSet, len(reply.Filling))
	for _, have := range reply.Filling {
		filling[have.Lot] = have.Rows
	}
	for _, h := range asked {
		rows, reserved := filling[h.lot.index]
		switch {
		case !h.stands() || h.signed:
		case reply.Signed.Has(h.lot.index):
			u.noteCatchUp(h)
			h.sign()
			u.count(h.lot)
		case !reserved:
			h.rows, h.acked, h.reserved, h.outdated = delivery.RowSet{}, delivery.RowSet{}, false, true
			h.relay.nextOrder = now.Add(tick)
		default:
			h.reserved = true
			if h.have(rows.Intersect(delivery.FirstRows(h.lot.rows)).Union(h.acked)) {
				u.noteCatchUp(h)
				u.count(h.lot)
			}
		}
	}
}

// noteCatchUp adds to the measure of how long holders usually lag.
func (u *upload) noteCatchUp(h *holding) {
	if h.lag > 0 {
		u.caughtUp.add(h.lag)
	}
}

// callRelay makes a call that r may hold for wait, notes what the outcome says
// of r, and then runs then in the upload's owner.
func callRelay[Request, Reply any](u *upload, r *relay, call wire.Call[Request, Reply], request Request, wait time.Duration, then func(Reply, error) error) {
	calls, peer := r.calls, r.Peer()
	timeout := wait + u.answerTime(r)
	u.calls++
	u.spawn(func() func() error {
		ctx, cancel := context.WithTimeout(calls, timeout)
		defer cancel()
		began, connected := time.Now(), time.Now()
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected = time.Now() }})
		reply, err := transport.Do(ctx, u.Client, peer, call, request)
		took := time.Since(connected)
		return func() error {
			u.calls--
			u.ledgerChanged = true
			if calls.Err() != nil {
				return then(reply, calls.Err())
			}
			if failure := then(reply, err); failure != nil {
				return failure
			}
			if u.judge(r, began, err); err == nil {
				u.noteRoundTrip(r, took)
				u.answerTimes.add(max(time.Since(began)-wait, 0))
			}
			return u.checkReleased(err)
		}
	})
}

// warm connects to peer ahead of the need, where files are plenty.
func (u *upload) warm(peer network.Peer) {
	if 2*u.calls >= transport.MaxFlows() {
		return
	}
	u.calls++
	ctx := u.ctx
	u.spawn(func() func() error {
		u.Client.Warm(ctx, peer)
		return func() error {
			u.calls--
			return nil
		}
	})
}
