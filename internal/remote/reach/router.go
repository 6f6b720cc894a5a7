package reach

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"baton/internal/connect/portmap"
	"baton/internal/core/digest"
	"baton/internal/core/network"
	"baton/internal/system/wait"
)

// A router keeps a port mapped, while the relay is behind address translation.
type router struct {
	*Service
	doubted wait.Signal

	mu      sync.Mutex
	mapping mapping
}

type mapping struct {
	portmap.Mapping
	err     error  // why there is no mapping
	attempt uint32 // grows whenever a dial-back could end differently from the last
}

func (m mapping) hindrance() string {
	switch {
	case m.Port != 0:
		return fmt.Sprintf("the router forwards port %d, but another, or a firewall, is in the way", m.Port)
	case m.err == nil || errors.Is(m.err, portmap.ErrNoTranslation):
		return "a firewall may be in the way"
	}
	return m.err.Error()
}

func newRouter(s *Service) *router { return &router{Service: s, doubted: wait.NewSignal()} }

func (r *router) state() mapping {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mapping
}

// doubt says that calls have stopped coming in, so that the router may have forgotten the port.
func (r *router) doubt() { r.doubted.Raise() }

// run renews the mapping far more often than its lease needs, since a router that restarts forgets it and tells
// nobody.
func (r *router) run(ctx context.Context) {
	_, outside, _ := network.SplitAddr("host" + r.node.Relay.Addr)
	secret := digest.Sum("port mapping", []byte(r.node.Key.Secret()))
	mapper, timers := portmap.New(r.node.Listen, outside, [12]byte(secret[:])), r.node.Network.Timers
	defer mapper.Close(context.WithoutCancel(ctx))
	least := max(2*timers.CheckIn, time.Second)
	var due <-chan time.Time
	for pause, seenAt, doubted := least, (netip.Addr{}), false; ; {
		select {
		case seenAt = <-r.follower.SeenAt():
		case <-r.doubted:
			doubted = true
		case <-due:
		case <-ctx.Done():
			return
		}
		if !seenAt.IsValid() {
			continue
		}
		m, err := mapper.Renew(ctx, seenAt)
		r.note(m, err, doubted)
		if doubted = false; err == nil {
			pause = least
		}
		due = time.After(pause)
		if err != nil {
			pause = min(pause+pause/4, max(timers.Audit, least))
		}
	}
}

func (r *router) note(m portmap.Mapping, err error, doubted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.mapping.Port != 0 && err != nil {
		r.log.Info("the router no longer forwards a port", "err", err)
	}
	if r.mapping.Mapping, r.mapping.err = m, err; doubted && err == nil {
		r.mapping.attempt++
	}
	r.news.Raise()
}
