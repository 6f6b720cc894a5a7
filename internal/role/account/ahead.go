package account

import (
	"context"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/remote/follow"
	"baton/internal/role/recipient"
	"baton/internal/system/wait"
)

// ahead holds what a command has prefetched while it found its delivery. Each item is handed over only once, so
// that no later step gets a stale one.
type ahead struct {
	mu         sync.Mutex
	record     *record.Record
	roundTrip  time.Duration
	roster     func(context.Context) (follow.Survey, error)
	stop       func()
	singleRead *recipient.SingleNodeRead // only within [Account.FindEarly]
}

// AskRoster starts to fetch the roster, for the next [Account.Receiving].
func (a *Account) AskRoster(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var survey follow.Survey
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		survey, err = follow.Ask(ctx, a.Home.Network, a.Client, a.Home.RosterFile())
	}()
	a.ahead.close()
	a.ahead.mu.Lock()
	defer a.ahead.mu.Unlock()
	a.ahead.stop = func() { cancel(); <-done }
	a.ahead.roster = func(ctx context.Context) (follow.Survey, error) {
		if stopped := wait.Until(ctx, done); stopped != nil {
			return follow.Survey{}, stopped
		}
		if err != nil { // the record nodes have answered since
			return follow.Ask(ctx, a.Home.Network, a.Client, a.Home.RosterFile())
		}
		return survey, nil
	}
}

func (h *ahead) keep(r *record.Record, roundTrip time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.record, h.roundTrip = r, roundTrip
}

// takeRecord returns nil unless id is the delivery that was just found.
func (h *ahead) takeRecord(id delivery.ID) (r *record.Record, roundTrip time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if r, h.record = h.record, nil; r == nil || r.ID != id {
		return nil, 0
	}
	return r, h.roundTrip
}

func (h *ahead) takeRoster() (roster func(context.Context) (follow.Survey, error)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	roster, h.roster = h.roster, nil
	return roster
}

func (h *ahead) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.stop != nil {
		h.stop()
	}
}
