package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/epoch"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/system/progress"
)

const (
	// stagger is how long one peer is waited for before the next is asked too.
	stagger = 500 * time.Millisecond
	// askTimeout is for a handshake and a call, beside the time for its bytes.
	askTimeout = 12 * time.Second
)

// FirstOf returns the first good answer from peers, for a question whose answer can be verified by itself. ask may
// refer to further peers, who are then asked next. The error is of class [fault.Later], and wraps
// [transport.ErrOlder] if some peer gave that error.
func FirstOf[T any](ctx context.Context, peers []network.Peer, ask func(ctx context.Context, peer network.Peer, refer func(...network.Peer)) (T, error)) (none T, _ error) {
	type outcome struct {
		answer   T
		referred []network.Peer
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, asked, failure := make(chan outcome), map[network.Peer]bool{}, fault.Later.Errorf("there is nobody to ask")
	for queue, open := slices.Clone(peers), 0; ; {
		var next <-chan time.Time
		if queue = slices.DeleteFunc(queue, func(peer network.Peer) bool { return asked[peer] }); len(queue) > 0 {
			peer := queue[0]
			asked[peer], open, next = true, open+1, time.After(stagger)
			go func() {
				call, stop := transport.WhileMoving(ctx, askTimeout)
				defer stop()
				var o outcome
				o.answer, o.err = ask(call, peer, func(more ...network.Peer) { o.referred = more })
				select {
				case outcomes <- o:
				case <-ctx.Done():
				}
			}()
		} else if open == 0 {
			return none, failure
		}
		select {
		case <-ctx.Done():
			return none, fault.Later.Wrap(context.Cause(ctx))
		case <-next:
		case o := <-outcomes:
			if o.err == nil {
				return o.answer, nil
			}
			if open, queue = open-1, append(o.referred, queue...); errors.Is(o.err, transport.ErrOlder) || errors.Is(o.err, transport.ErrProxyRefused) {
				failure = o.err
			} else if !errors.Is(failure, transport.ErrOlder) {
				failure = fault.WithHint(fault.Later.Errorf("%s", o.err.Error()), fault.Hint(o.err)) // a single peer must not decide the error's class
			}
		}
	}
}

// Fetch returns the network that a locator stands for, in the epoch since or a later one. It waits out temporary trouble.
func Fetch(ctx context.Context, where network.Locator, since epoch.Number) (*network.Network, error) {
	client, tracker := transport.NewUserClient(identity.NewKey(), new(transport.Line), new(network.Network)), progress.From(ctx)
	defer client.Close()
	tracker.Phase("finding the network", 0)
	return progress.Await(ctx, tracker, func() (*network.Network, error) {
		return FirstOf(ctx, transport.Locatable(where), func(ctx context.Context, peer network.Peer, _ func(...network.Peer)) (*network.Network, error) {
			net, err := fetchFrom(ctx, client, peer, where.File, since)
			if err == nil {
				tracker.Unblock(where.Addrs...)
			}
			return net, transport.AskToAllow(err, where.Addrs)
		})
	})
}

func fetchFrom(ctx context.Context, client *transport.Client, peer network.Peer, file network.FileHash, since epoch.Number) (_ *network.Network, err error) {
	if peer.ID, err = client.Identify(ctx, peer.Addr); err != nil {
		return nil, fmt.Errorf("fetch the network's file from %s: %w", peer.Addr, err)
	}
	data, err := transport.Do(ctx, client, peer, wire.FirstEpoch, wire.None{})
	if err != nil {
		return nil, err
	}
	net, err := network.Parse(data)
	if err != nil || net.FileHash() != file {
		return nil, transport.Blame(peer, errors.New("it is of another network, or has another file of it"))
	} else if err := askAll(ctx, client, net, peer); err != nil {
		return nil, err
	} else if net = net.Newest(); net.Epoch < since {
		return nil, transport.Blame(peer, fmt.Errorf("it has not heard of epoch %d", since))
	}
	return net, nil
}

// Complete returns a token with its network, which it fetches if the token is a short one.
func Complete(ctx context.Context, token network.Token) (network.Token, error) {
	if token.Network != nil {
		return token, nil
	}
	net, err := Fetch(ctx, token.Locator, token.Epoch)
	if err != nil {
		return network.Token{}, err
	}
	return token.On(net)
}
