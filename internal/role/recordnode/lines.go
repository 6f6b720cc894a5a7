package recordnode

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/remote/quorum"
	"baton/internal/system/turns"
)

// turnTimeout is the longest wait for a turn. A caller who gets its turn still has 3 s of its query's time, and
// the others are told that the node is busy before they give up.
const turnTimeout = 8 * time.Second

// lines are the queues that keep a node which is short of CPU from working on all its callers at once, and so
// finishing none. Handshakes have a queue of their own, which moves only as fast as the node gets through its
// other work.
type lines struct {
	isPeer, isRelay   func(identity.ID) bool
	busy              *prometheus.CounterVec
	handshakes, calls *turns.Queue

	mu      sync.Mutex
	sources map[identity.ID]netip.Prefix // from where each record node last called
}

func newLines(timeout time.Duration, isPeer, isRelay func(identity.ID) bool, busy *prometheus.CounterVec) *lines {
	cores := runtime.GOMAXPROCS(0)
	return &lines{
		isPeer: isPeer, isRelay: isRelay, busy: busy,
		handshakes: turns.NewQueue(cores, timeout), calls: turns.NewQueue(cores, timeout), sources: map[identity.ID]netip.Prefix{},
	}
}

// greet waits for a handshake's turn. No key is authenticated yet, so the record nodes' addresses get every second turn.
func (l *lines) greet(ctx context.Context, source netip.Prefix) error {
	l.mu.Lock()
	ofPeer := slices.Contains(slices.Collect(maps.Values(l.sources)), source)
	l.mu.Unlock()
	_, err := l.handshakes.Wait(ctx, strconv.FormatBool(ofPeer), source.String())
	l.countBusy("handshake", err)
	return err
}

// inTurn makes calls wait for their turns. Those of record nodes never wait, since others' work
// depends on them. Nor do the polls of listed relays, which would otherwise seem to have left.
func (l *lines) inTurn(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch from, source := transport.Caller(r), transport.Source(r); {
		case l.isPeer(from):
			l.mu.Lock()
			l.sources[from] = source
			l.mu.Unlock()
		case r.URL.Path == wire.Watch.Path && l.isRelay(from):
		default:
			end, err := l.calls.Wait(r.Context(), source.String(), string(from[:]))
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
