package relay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/remote/follow"
	"baton/internal/remote/lookup"
	"baton/internal/system/cache"
	"baton/internal/system/wait"
)

const (
	// A delivery whose release has left the cache is unknown here, and a new lot
	// of it has the record nodes asked again.
	maxReleases     = 2048
	maxReleaseBytes = 8 << 10
	maxHints        = 8192
	// A lying record node can't make the relay ask more often than this.
	leastAskInterval = 50 * time.Millisecond
	leastSweep       = time.Second
)

// releases is what the relay knows and suspects of deliveries that have ended.
type releases struct {
	known *cache.Map[delivery.ID, statement.Release]
	kick  wait.Signal

	mu     sync.Mutex
	hinted map[delivery.ID]bool
	all    bool
}

func newReleases() *releases {
	return &releases{
		known: cache.New[delivery.ID, statement.Release](maxReleases), kick: wait.NewSignal(),
		hinted: map[delivery.ID]bool{}, all: true,
	}
}

// refusal returns the answer to every request for a delivery that has ended.
func (rs *releases) refusal(id delivery.ID) error {
	if release, ok := rs.known.Get(id); ok {
		return &wire.Refusal{Code: wire.Released, Reason: "the delivery has ended", Release: release}
	}
	return nil
}

func (rs *releases) notice(n follow.Notice) {
	rs.doubt(n.Released...)
	rs.mu.Lock()
	rs.all = rs.all || n.Reset
	rs.mu.Unlock()
	rs.kick.Raise()
}

// doubt has the next round ask about some deliveries.
func (rs *releases) doubt(ids ...delivery.ID) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if len(rs.hinted)+len(ids) > maxHints {
		rs.all = true
		return
	}
	for _, id := range ids {
		rs.hinted[id] = true
	}
}

// take returns the deliveries in held to ask about now.
func (rs *releases) take(held func() []delivery.ID, all bool) []delivery.ID {
	rs.mu.Lock()
	hinted := rs.hinted
	all = all || rs.all
	rs.hinted, rs.all = map[delivery.ID]bool{}, false
	rs.mu.Unlock()
	if !all && len(hinted) == 0 {
		return nil
	}
	ids := slices.DeleteFunc(held(), func(id delivery.ID) bool { return !all && !hinted[id] })
	slices.SortFunc(ids, delivery.Compare)
	return slices.Compact(ids)
}

// deleteReleased deletes a delivery if the release is of the newest epoch. Nothing else deletes a
// sound lot that the relay signed for.
func (r *relay) deleteReleased(id delivery.ID, release statement.Release) {
	if _, known := r.releases.known.Get(id); known || release.Check(r.net, id) != nil {
		return
	}
	if !r.follower.Fresh() { // the record nodes might have told of a later epoch
		r.releases.doubt(id)
		return
	}
	release = slices.Clone(release[:min(len(release), len(r.net.Newest().Records))])
	if len(codec.Encode(release)) <= maxReleaseBytes {
		r.releases.known.Add(id, release)
	}
	r.store.Delete(id)
	r.host.Post(hold.Released{Delivery: id})
	r.announcer.Forget(id)
	r.keeper.Forget(id)
	r.follower.CheckInNow()
	r.metrics.releases.Inc()
	r.log.Info("released", "delivery", id.Short())
}

// refused acts on the release that a peer's refusal may carry.
func (r *relay) refused(id delivery.ID, err error) {
	if release, ok := lookup.ReleaseIn(err, r.net, id); ok {
		r.deleteReleased(id, release)
	}
}

// followReleases asks the record nodes about the deliveries that the relay holds
// or keeps: at the start, on their hints, and now and then in case hints were lost.
func (r *relay) followReleases(ctx context.Context) error {
	held := func() []delivery.ID {
		return slices.AppendSeq(append(r.store.Deliveries(), r.keeper.Deliveries()...), maps.Keys(r.store.Missing()))
	}
	swept := time.Now()
	for {
		sweep := time.Since(swept) > max(r.net.Timers.Audit, leastSweep)
		if sweep {
			swept = time.Now()
		}
		if ids := r.releases.take(held, sweep); len(ids) > 0 {
			r.askReleases(ctx, ids)
			r.askReaders(ctx, ids)
		}
		_ = wait.Sleep(ctx, leastAskInterval)
		select {
		case <-ctx.Done():
			return nil
		case <-r.releases.kick:
		case <-time.After(max(r.net.Timers.Gossip, idleInterval)):
		}
	}
}

func (r *relay) askReleases(ctx context.Context, ids []delivery.ID) {
	released, unrecorded, err := r.records.Survey(ctx, ids)
	for id, release := range released {
		r.deleteReleased(id, release)
	}
	if err != nil {
		r.log.Debug("could not ask for releases", "err", err)
		r.releases.doubt(ids...)
		return
	}
	// A delivery that is not on record would never be deleted, so the relay puts its grant on record.
	for _, id := range unrecorded {
		if stored, a, err := r.lotsOf(id); err == nil && len(stored.Signed())+len(stored.Filling()) > 0 {
			if err := r.records.Confirm(ctx, a.Grant); err != nil {
				r.log.Debug("could not put a grant on record", "delivery", id.Short(), "err", err)
			}
		}
	}
}
