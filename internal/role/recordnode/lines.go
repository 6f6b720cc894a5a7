package recordnode

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/cache"
	"baton/internal/system/turns"
)

// turnTimeout is the longest wait for a turn. A caller who gets its turn still has 3 s of its query's time, and
// the others are told that the node is busy before they give up.
const turnTimeout = 8 * time.Second

// The classes of callers. Each gets an equal share of the turns that it wants, however many callers it has.
const (
	ofPeers  = "record nodes"
	ofRelays = "relays"
	ofUsers  = "users"
)

// lines are the queues that keep a node which is short of CPU from working on all its callers at once, and so
// finishing none. Handshakes have a queue of their own, which moves only as fast as the node gets through its
// other work.
type lines struct {
	isPeer, isRelay   func(identity.ID) bool
	busy              *prometheus.CounterVec
	handshakes, calls *turns.Queue
	// These outlast a relay's place on the roster, since relays are most demanding when they all come back.
	relays       *cache.Map[identity.ID, struct{}]
	relaySources *cache.Map[netip.Prefix, struct{}]

	mu      sync.Mutex
	sources map[identity.ID]netip.Prefix // from where each record node last called
}

func newLines(timeout time.Duration, isPeer, isRelay func(identity.ID) bool, busy *prometheus.CounterVec) *lines {
	cores := runtime.GOMAXPROCS(0)
	return &lines{
		isPeer: isPeer, isRelay: isRelay, busy: busy,
		handshakes: turns.NewQueue(cores, timeout), calls: turns.NewQueue(cores, timeout), sources: map[identity.ID]netip.Prefix{},
		relays: cache.New[identity.ID, struct{}](roster.MaxRelays), relaySources: cache.New[netip.Prefix, struct{}](roster.MaxRelays),
	}
}

// greet waits for a handshake's turn.
func (l *lines) greet(ctx context.Context, source netip.Prefix) error {
	_, err := l.handshakes.Wait(ctx, l.classAt(source), source.String())
	l.countBusy("handshake", err)
	return err
}

// classAt goes by who has called from source before, since no key is authenticated before the handshake.
func (l *lines) classAt(source netip.Prefix) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case slices.Contains(slices.Collect(maps.Values(l.sources)), source):
		return ofPeers
	case l.relaySources.Contains(source):
		return ofRelays
	}
	return ofUsers
}

// inTurn makes calls wait for their turns. Those of record nodes never wait, since others' work
// depends on them. Nor do the polls of listed relays, which would otherwise seem to have left.
func (l *lines) inTurn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, source := transport.Caller(r), transport.Source(r)
		listed := l.isRelay(from)
		if listed {
			l.relays.Add(from, struct{}{})
			l.relaySources.Add(source, struct{}{})
		}
		switch {
		case l.isPeer(from):
			l.mu.Lock()
			l.sources[from] = source
			l.mu.Unlock()
		case r.URL.Path == wire.Watch.Path && listed:
		default:
			class := ofUsers
			if r.URL.Path == wire.CheckIn.Path || l.relays.Contains(from) {
				class = ofRelays
			}
			end, err := l.calls.Wait(r.Context(), class, source.String(), string(from[:]))
			if l.countBusy("call", err); err != nil {
				transport.Refuse(w, quorum.ErrOverloaded)
				return
			}
			defer end()
		}
		next.ServeHTTP(w, r)
	})
}

func (l *lines) countBusy(step string, err error) {
	if errors.Is(err, turns.ErrBusy) {
		l.busy.WithLabelValues(step).Inc()
	}
}
