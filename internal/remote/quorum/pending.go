package quorum

import (
	"context"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
)

// A pending is a call that several rounds may wait for.
type pending[T any] struct {
	done  chan struct{}
	reply T
	err   error
}

// begin starts one call to each node. The end of ctx does not cancel the calls. After stop, running calls get a
// moment to finish, so that their connections are kept.
func begin[T any](ctx context.Context, c *Client, ask func(context.Context, network.Peer) (T, error)) (calls map[identity.ID]*pending[T], stop func()) {
	ctx, cancel := transport.WhileMoving(context.WithoutCancel(ctx), roundTimeout)
	calls = make(map[identity.ID]*pending[T], len(c.net.Records))
	for _, node := range c.net.Records {
		p := &pending[T]{done: make(chan struct{})}
		calls[node.ID] = p
		go func() {
			defer close(p.done)
			p.reply, p.err = ask(ctx, node)
		}()
	}
	return calls, func() { time.AfterFunc(grace, cancel) }
}

func (p *pending[T]) wait(ctx context.Context) (none T, _ error) {
	select {
	case <-p.done:
		return p.reply, p.err
	case <-ctx.Done():
		return none, fault.Later.Wrap(context.Cause(ctx))
	}
}

func (p *pending[T]) succeeded() bool {
	select {
	case <-p.done:
		return p.err == nil
	default:
		return false
	}
}
