package follow

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
	"baton/internal/storage/nodedir"
	"baton/internal/system/disk"
	"baton/internal/system/wait"
)

// A Config is what a [Follower] needs.
type Config struct {
	Node   *nodedir.Node
	Client *transport.Client
	Boot   roster.Boot
	// Started is when the process started. One process may have had several boots.
	Started time.Time
	Away    roster.HourSet
	Log     *slog.Logger
	Report  func() Report // called about once a second, so it must be cheap
	Notice  func(Notice)  // called from several goroutines; it must not block
}

// A Report is what a relay tells the record nodes beside its settings.
type Report struct {
	Free int64
	// Withheld is the part of the capacity that is neither used nor free, since
	// the disk lacks it. It is declared apart, or the network would take it for used.
	Withheld int64
	Draining bool
	Backlog  wire.Backlog // as a keeper
}

// A Notice is a hint from one record node, which may lie.
type Notice struct {
	Released []delivery.ID // ask whether these have ended
	Reset    bool          // hints may have been lost: ask about every delivery
}

// A Follower keeps a relay on the roster, and the roster in the relay. It is
// safe for concurrent use.
type Follower struct {
	config      Config
	connections []*connection
	following   atomic.Pointer[[]*connection] // those, while their loops run
	ways
	current atomic.Pointer[roster.Roster]
	fresh   atomic.Bool
	seeker  chain.Seeker
	twin    chan error // why the relay must stop

	remerge, resave, report, refresh, join wait.Signal
	locate                                 [network.Families]wait.Signal

	mu        sync.Mutex
	views     *views
	changed   chan struct{}
	refreshed chan struct{} // closed at the end of the next refresh to begin
	left      map[identity.ID]time.Time
	told      Report // what check-ins carry
	drained   bool
	lastRead  Report
	located   [network.Families]string // the relay's own addresses, as last found
	joinErr   error
	clockOff  bool
}

// New returns a follower that starts from the roster in the node's store.
func New(config Config) *Follower {
	f := &Follower{
		config: config, ways: newWays(), twin: make(chan error, 1), left: map[identity.ID]time.Time{},
		remerge: wait.NewSignal(), resave: wait.NewSignal(), report: wait.NewSignal(), refresh: wait.NewSignal(), join: wait.NewSignal(),
		locate:  [network.Families]wait.Signal{wait.NewSignal(), wait.NewSignal()},
		changed: make(chan struct{}), refreshed: make(chan struct{}),
	}
	f.views = loadViews(config.Node.Network, f.cacheFile())
	f.current.Store(f.views.merged)
	f.connect()
	return f
}

func (f *Follower) cacheFile() string { return CacheOf(f.config.Node) }

// CacheFile is the name of the roster in a node's store.
const CacheFile = "roster.cbor"

// CacheOf returns the file in which a node keeps the roster.
func CacheOf(node *nodedir.Node) string { return filepath.Join(node.StoreDir, CacheFile) }

// Saved returns the last roster that a relay saved. It may be empty.
func Saved(node *nodedir.Node) *roster.Roster { return Cached(node.Network, CacheOf(node)) }

// Mount answers dial-backs and echoes on mux, and those who seek editions or the network's epochs.
func (f *Follower) Mount(mux *http.ServeMux) {
	chain.Serve(mux, f.config.Node.Network)
	transport.ServeEcho(mux)
	transport.Handle(mux, wire.News, f.serveNews)
	transport.Handle(mux, wire.Twin, f.serveTwin)
	transport.Handle(mux, wire.DialBack, func(context.Context, identity.ID, wire.None) (roster.Boot, error) {
		return f.config.Boot, nil
	})
}

// Run checks in and follows the record nodes until ctx ends, or with [ErrTwin]. The
// relay must be listening by then.
func (f *Follower) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		select {
		case err := <-f.twin:
			return err
		case <-ctx.Done():
			return nil
		}
	})
	for ; ctx.Err() == nil; f.moveOn() {
		inEpoch, cancel := chain.Until(ctx, f.views.net)
		f.follow(inEpoch)
		cancel()
	}
	return group.Wait()
}

// follow is like [Follower.Run], with one epoch's record nodes.
func (f *Follower) follow(ctx context.Context) {
	var group sync.WaitGroup
	for _, l := range f.connections {
		defer l.end()
		group.Go(func() { f.watchLoop(ctx, l) })
		group.Go(func() { f.checkInLoop(ctx, l) })
	}
	for _, loop := range []func(context.Context){f.mergeLoop, f.saveLoop, f.reportLoop, f.refreshLoop, f.joinLoop, f.twinLoop} {
		group.Go(func() { loop(ctx) })
	}
	for family := range network.Family(network.Families) {
		group.Go(func() { f.locateLoop(ctx, family) })
	}
	f.relocate()
	f.following.Store(new(f.connections))
	group.Wait()
	f.following.Store(nil)
}

// Roster returns the latest roster. While too few record nodes answer, that is
// the last one that they agreed on.
func (f *Follower) Roster() *roster.Roster { return f.current.Load() }

// Fresh reports whether enough record nodes answer. If not, this relay's own connection may be at fault.
func (f *Follower) Fresh() bool { return f.fresh.Load() }

// Changed returns a channel that is closed at the next change of
// [Follower.Roster] or [Follower.Fresh].
func (f *Follower) Changed() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changed
}

func (f *Follower) pace() roster.Pace {
	return roster.PaceFor(f.config.Node.Network.Timers, len(f.Roster().Relays()))
}

// mergeLoop merges the record nodes' views. It pauses between merges, so that updates from several nodes share one
// merge.
func (f *Follower) mergeLoop(ctx context.Context) {
	for f.remerge.Await(ctx) {
		f.merge()
		_ = wait.Sleep(ctx, f.pace().Push)
	}
}

func (f *Follower) merge() {
	f.mu.Lock()
	defer f.mu.Unlock()
	before, fresh := f.views.merged, f.views.enough()
	f.views.merge()
	f.warnOfClock()
	if f.views.merged == before && fresh == f.Fresh() {
		return
	}
	if f.fresh.Swap(fresh) && !fresh {
		f.config.Log.Warn("too few record nodes answer; keeping the last roster", "relays", len(before.Relays()))
	}
	f.noteLeavers(before)
	f.current.Store(f.views.merged)
	close(f.changed)
	f.changed = make(chan struct{})
	f.resave.Raise()
}

func (f *Follower) noteLeavers(before *roster.Roster) {
	maps.DeleteFunc(f.left, func(_ identity.ID, at time.Time) bool { return !f.lately(at) })
	for _, relay := range before.Relays() {
		if _, stays := f.views.merged.Get(relay.ID); !stays {
			f.left[relay.ID] = time.Now()
		}
	}
}

func (f *Follower) lately(at time.Time) bool {
	return time.Since(at) < max(f.config.Node.Network.Timers.Grace, f.pace().Down)
}

func (f *Follower) warnOfClock() {
	warning := ClockWarning(f.views.clock().offset())
	if warning != "" && !f.clockOff {
		f.config.Log.Warn("the clock is off", "detail", warning)
	}
	f.clockOff = warning != ""
}

// saveLoop keeps the roster in the store, and never writes where the store is
// missing. A failure only makes the next start slower, and the relay reports
// its own disk's trouble. A relay that has run for a while saves rarely, so that its disk can sleep.
func (f *Follower) saveLoop(ctx context.Context) {
	const leastGap, settled, settledGap = time.Second, time.Hour, 12 * time.Hour
	for began := time.Now(); f.resave.Await(ctx); {
		f.mu.Lock()
		data, saved := f.views.encode(), len(f.views.merged.Relays())
		f.mu.Unlock()
		if f.config.Node.CheckStore() == nil {
			_ = disk.WriteFile(f.cacheFile(), data, 0o600)
		}
		gap := max(leastGap, 20*f.pace().Push)
		if time.Since(began) > settled {
			gap = settledGap
		}
		f.awaitSave(ctx, gap, saved)
	}
}

// awaitSave waits for gap, or until the roster has doubled: a relay that comes back to
// other record nodes finds them through the relays that it has saved.
func (f *Follower) awaitSave(ctx context.Context, gap time.Duration, saved int) {
	ctx, cancel := context.WithTimeout(ctx, gap)
	defer cancel()
	for changed := f.Changed(); len(f.Roster().Relays()) < max(2*saved, 1) && wait.Until(ctx, changed) == nil; {
		changed = f.Changed()
	}
}

// backoff returns the pause after some failures in a row: random, so that relays
// don't return in step, and longer on a large network.
func backoff(failures int, pace roster.Pace) time.Duration {
	const first, leastMost = 50 * time.Millisecond, time.Second
	most := min(first<<min(failures, 10), max(leastMost, 2*pace.Push))
	return most/2 + rand.N(most/2)
}
