package reach

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/remote/punch"
	"baton/internal/system/wait"
)

// punches tells an outbound-only relay's [punch.Answerer] at which address its middle relays see it.
type punches struct {
	*punch.Answerer
	client  *transport.Client
	middles atomic.Pointer[[roster.MiddleCount]string]
	changed wait.Signal
}

func newPunches(client *transport.Client, config punch.Config) *punches {
	p := &punches{Answerer: punch.NewAnswerer(config), client: client, changed: wait.NewSignal()}
	p.middles.Store(new([roster.MiddleCount]string))
	return p
}

// setMiddles takes the middle relays' addresses, any of which may be empty.
func (p *punches) setMiddles(middles [roster.MiddleCount]string) {
	if *p.middles.Swap(&middles) != middles {
		p.changed.Raise()
	}
}

// run looks up the relay's outside address after each pause, since a household's address can change at any time.
func (p *punches) run(ctx context.Context, pause time.Duration) {
	for ctx.Err() == nil {
		middles := *p.middles.Load()
		outside, _ := p.client.LookFromOutside(ctx, slices.DeleteFunc(middles[:], func(addr string) bool { return addr == "" }))
		p.SetOutside(outside)
		select {
		case <-p.changed:
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

// Punching counts the relay's punches, also after it has ceased to be outbound-only.
func (s *Service) Punching() wire.PunchStatus { return s.punches.Status() }
