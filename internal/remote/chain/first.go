package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
)

const (
	// stagger is how long one peer is waited for before the next is asked too.
	stagger = 500 * time.Millisecond
	// askTimeout is for a handshake and a call, beside the time for its bytes.
	askTimeout = 12 * time.Second
)

// FirstOf returns the first good answer of peers, for a question whose answer proves itself. ask may refer
// to further peers, who are then asked next. The error is of class [fault.Later], and
// wraps [transport.ErrOlder] if that is what one peer said.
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
				failure = fault.WithHint(fault.Later.Errorf("%s", o.err.Error()), fault.Hint(o.err)) // one peer's word must not class the error
			}
		}
	}
}

// Fetch returns the newest epoch that it can find of the network whose file has a hash. Whoever is at addrs may give it.
func Fetch(ctx context.Context, client *transport.Client, file digest.Hash, addrs []string) (*network.Network, error) {
	return FirstOf(ctx, Whoever(addrs), func(ctx context.Context, peer network.Peer, _ func(...network.Peer)) (_ *network.Network, err error) {
		if peer.ID, err = client.Identify(ctx, peer.Addr); err != nil {
			return nil, fmt.Errorf("fetch the network's file from %s: %w", peer.Addr, err)
		}
		net, err := firstEpoch(ctx, client, peer, file)
		if err == nil {
			err = Ask(ctx, client, net, peer)
		}
		if err != nil {
			return nil, err
		}
		return net.Newest(), nil
	})
}

// Whoever returns peers of which only the addresses are known.
func Whoever(addrs []string) (peers []network.Peer) {
	for _, addr := range addrs {
		peers = append(peers, network.Peer{Addr: addr})
	}
	return peers
}

func firstEpoch(ctx context.Context, client *transport.Client, peer network.Peer, file digest.Hash) (*network.Network, error) {
	net, err := transport.Do(ctx, client, peer, wire.FirstEpoch, wire.None{})
	if err == nil && (net == nil || net.FileHash() != file) {
		return nil, transport.Blame(peer, errors.New("it has another file of the network"))
	}
	return net, err
}

// Upgraded reports whether a quorum of record nodes gives net's file to [Fetch], and if not, whether
// that is since they are older. Only such nodes know of short links, looks and links that lapse.
func Upgraded(ctx context.Context, client *transport.Client, net *network.Network) (yes, older bool) {
	net = net.Newest()
	calls, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
	defer func() { time.AfterFunc(Patience, cancel) }() // a call that is cut short loses its connection
	file, answers := net.FileHash(), make(chan error, len(net.Records))
	for _, node := range net.Records {
		go func() {
			_, err := firstEpoch(calls, client, node, file)
			answers <- err
		}()
	}
	served, failed, old, spare := 0, 0, 0, len(net.Records)-net.Quorum()
	for served < net.Quorum() && failed <= spare {
		if err := <-answers; err == nil {
			served++
		} else if failed++; errors.Is(err, transport.ErrOlder) {
			old++
		}
	}
	return served == net.Quorum(), old > spare
}
