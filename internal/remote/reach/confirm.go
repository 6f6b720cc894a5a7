package reach

import (
	"context"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

const (
	// maxConfirming bounds the questions that callers can have a middle relay put to the record nodes at once.
	maxConfirming = 16
	// confirmTimeout leaves the caller's poll time for its reply.
	confirmTimeout = pollSlack - time.Second
)

// A confirmer asks the record nodes about relays that are not on the roster. An outbound-only relay gets onto it
// only once it has middle relays.
type confirmer struct {
	net    *network.Network
	client *transport.Client
	turns  chan struct{}
}

func newConfirmer(net *network.Network, client *transport.Client) confirmer {
	return confirmer{net, client, make(chan struct{}, maxConfirming)}
}

// confirm returns nil once more nodes than may lie have said that the invite is valid now.
func (c confirmer) confirm(ctx context.Context, invite network.Issued) error {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	select {
	case c.turns <- struct{}{}:
		defer func() { <-c.turns }()
	case <-ctx.Done():
		return wire.Busy.Refuse("too many relays wait to be attached here")
	}
	net := c.net.Newest()
	answers := make(chan error, len(net.Records))
	for _, node := range net.Records {
		go func() {
			_, err := chain.Do(ctx, c.client, net, node, wire.RecordRelayInvite, invite)
			answers <- err
		}()
	}
	confirmed, refused := 0, 0
	for range net.Records {
		switch err := <-answers; {
		case err == nil:
			confirmed++
		case wire.Conflict.Has(err) || wire.Unknown.Has(err):
			refused++
		}
		if confirmed > net.Faulty {
			return nil
		} else if refused >= net.Quorum() {
			return errNotValidNow
		}
	}
	return wire.Unavailable.Refuse("the record nodes have not confirmed the caller's invite")
}
