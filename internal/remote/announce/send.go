package announce

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/remote/lookup"
)

const (
	sendTimeout = 8 * time.Second
	// batchBytes keeps a request short enough for a slow uplink within sendTimeout.
	batchBytes = 256 << 10
	grantBytes = 2 << 10
	// missedProbes is how many probes in a row a keeper may miss before it is in doubt.
	missedProbes = 3
	// A keeper that keeps failing is tried once in 1<<maxDoublings debounces.
	maxDoublings = 7
)

func (a *Announcer) send(ctx context.Context, b batch) {
	request, items := a.build(b.items)
	var reply wire.AnnounceReply
	var err error
	if len(items) > 0 {
		ctx, cancel := context.WithTimeout(ctx, sendTimeout)
		reply, err = transport.Do(ctx, a.Client, b.peer, wire.Announce, request)
		cancel()
	}
	if err == nil && len(reply.Results) != len(items) {
		err = errors.New("the keeper's reply does not fit the request")
	}
	if err != nil {
		a.Log.Debug("announcement failed", "keeper", b.peer.ID.Short(), "err", err)
	} else {
		a.passOnReleases(items, reply.Results)
	}
	b.items = items
	a.finish(b, reply, err, time.Now())
	a.wake.Raise()
}

// build returns a request for as many of the due items as fit, and those items.
func (a *Announcer) build(due []item) (request wire.AnnounceRequest, items []item) {
	size := 0
	for _, it := range due {
		if size > batchBytes {
			break
		}
		grant, record, err := a.Record(it.holding.id)
		if errors.Is(err, ErrNothingHeld) {
			a.forgetUnchanged(it)
			continue
		} else if err != nil {
			a.Log.Debug("could not make an announcement; will try again", "delivery", it.holding.id.Short(), "err", err)
			a.postpone(it)
			continue
		}
		if it.withGrant && a.learnFormat(it.holding, grant) {
			continue
		}
		announcement := wire.Announcement{Delivery: it.holding.id, Record: record, Placement: a.Placement(it.holding.id), Unattended: !a.isAttended(it.holding)}
		own, _ := signed.Decode[custody.Record](record) // the relay has just made it
		it.herald = a.isHerald(it.holding.id, own.Lots)
		for _, p := range a.Placements(it.holding.id) {
			announcement.Placements, size = append(announcement.Placements, p), size+p.Lots.Len()
		}
		if size += len(record.Body) + announcement.Placement.Lots.Len(); it.withGrant {
			announcement.Grant, size = &grant, size+grantBytes
		}
		request.Announcements, items = append(request.Announcements, announcement), append(items, it)
	}
	return request, items
}

// learnFormat notes the format of h's delivery, and reports whether that may give it other keepers.
func (a *Announcer) learnFormat(h *holding, grant statement.Grant) bool {
	offer, _ := signed.Decode[statement.Offer](grant.Offer) // the relay has opened it before
	a.mu.Lock()
	defer a.mu.Unlock()
	before := a.roster.Taking(h.format)
	if h.format = offer.Format; a.roster.Taking(h.format) == before {
		return false
	}
	a.rank(h)
	return true
}

// isAttended reports whether the sender is placing lots, or may still be about to give its roll call to the keepers.
func (a *Announcer) isAttended(h *holding) bool {
	a.mu.Lock()
	attested := time.Since(h.attestedAt) < a.leastDoubt()
	a.mu.Unlock()
	return attested || a.Attended(h.id)
}

func (a *Announcer) forgetUnchanged(it item) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if h := it.holding; a.held[h.id] == h && h.version == it.version && h.changedAt.IsZero() && h.gainDue.IsZero() {
		delete(a.held, h.id)
	}
}

func (a *Announcer) postpone(it item) {
	a.mu.Lock()
	defer a.mu.Unlock()
	it.telling.notUntil = time.Now().Add(a.retryPause())
}

func (a *Announcer) retryPause() time.Duration {
	return jitter(max(a.Network.Timers.Probe, leastSilence))
}

func (a *Announcer) passOnReleases(items []item, results []wire.AnnounceResult) {
	for i, result := range results {
		if result.Refusal == nil || a.Release == nil {
			continue
		}
		id := items[i].holding.id
		if release, ok := lookup.ReleaseIn(result.Refusal, a.Network, id); ok {
			a.Release(id, release)
			a.Forget(id)
		}
	}
}

func (a *Announcer) finish(b batch, reply wire.AnnounceReply, err error, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	k := b.keeper
	k.busy, a.inFlight = false, a.inFlight-1
	switch {
	case err != nil:
		k.failures, k.failedAt = k.failures+1, now
		k.notUntil = now.Add(jitter(a.debounce << min(k.failures-1, maxDoublings)))
		a.rerank = a.rerank || k.failures == failuresToGiveUp
	case len(b.items) > 0:
		if k.givenUp() {
			a.rerank = true
			a.forgive()
		}
		k.failures, k.notUntil = 0, time.Time{}
		if k.answered != reply.Boot && k.answered != (roster.Boot{}) {
			k.epoch++
			b.epoch = k.epoch
		}
		k.answered, k.answeredAt = reply.Boot, now
		for i, it := range b.items {
			a.note(it, b.epoch, reply.Results[i], now)
		}
	}
}

func (a *Announcer) note(it item, epoch int, result wire.AnnounceResult, now time.Time) {
	t := it.telling
	switch {
	case result.Refusal == nil:
		it.holding.herald = it.herald
		a.inform(t, it.version, epoch, result.Watch, now)
	case result.Refusal.Code == wire.Unknown && !it.withGrant:
		t.version, t.notUntil = 0, now.Add(a.debounce/2)
	default:
		t.version, t.notUntil = 0, now.Add(a.retryPause())
	}
}

// inform notes that a keeper has a version of the record, and will probe once in every watch.
func (a *Announcer) inform(t *telling, version uint64, epoch int, watch time.Duration, now time.Time) {
	t.version, t.epoch, t.leftUntil = version, epoch, time.Time{}
	t.silence = jitter(max(missedProbes*min(watch, a.refresh()), a.leastDoubt()))
	t.refresh, t.heardAt = now.Add(jitter(a.refresh())), now
}

// refresh returns the longest time for which a keeper goes without the record.
func (a *Announcer) refresh() time.Duration { return max(a.Network.Timers.Announce, leastRefresh) }

// leastDoubt returns the shortest silence that puts a keeper in doubt.
func (a *Announcer) leastDoubt() time.Duration {
	return max(missedProbes*a.Network.Timers.Probe, leastSilence)
}

// jitter returns d, or up to a quarter less.
func jitter(d time.Duration) time.Duration { return d - rand.N(d/4+1) }
