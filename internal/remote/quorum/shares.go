package quorum

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// shares puts together the nodes' first replies to one question. Of a large record each node gives one share and
// names the rest, so that the reader downloads the record only once.
type shares struct {
	first map[identity.ID]*pending[wire.ViewReply]
	// given returns what the reader has, once the last shares have had their time.
	given func() named
}

// collectShares waits for the nodes beyond a quorum as long as asking again would take.
func collectShares(net *network.Network, first map[identity.ID]*pending[wire.ViewReply], have named, began time.Time) shares {
	return shares{first, wait.OnceValue(func() named {
		awaitQuorum(net, first, began)
		waiting, cancel := context.WithTimeout(context.Background(), time.Since(began)/ColdCallTrips)
		defer cancel()
		given := named{}
		maps.Copy(given, have)
		for _, call := range first {
			if _, _ = call.wait(waiting); call.succeeded() {
				maps.Copy(given, namesIn(&call.reply))
			}
		}
		return given
	})}
}

// awaitQuorum returns once a quorum of calls has succeeded, or all have ended. It gives up on the last ones a while
// after a quorum has ended, since the round can do nothing about them until it has the others' views.
func awaitQuorum(net *network.Network, calls map[identity.ID]*pending[wire.ViewReply], began time.Time) {
	ended := make(chan error, len(calls))
	for _, call := range calls {
		go func() { <-call.done; ended <- call.err }()
	}
	var timeout <-chan time.Time
	for heard, good := 0, 0; heard < len(calls) && good < net.Quorum(); heard++ {
		if heard == net.Quorum() {
			timeout = time.After(max(grace, time.Since(began)))
		}
		select {
		case err := <-ended:
			if err == nil {
				good++
			}
		case <-timeout:
			return
		}
	}
}

// view returns a node's view with all its entries. It asks the node for those that no other gave.
func (s shares) view(ctx context.Context, v *views, node network.Peer) (wire.ViewReply, error) {
	view, err := s.first[node.ID].wait(ctx)
	if whole, ok := unabridged(view, v.have); ok || err != nil {
		return whole, err
	}
	if whole, ok := unabridged(view, s.given()); ok {
		return whole, nil
	}
	return v.client.view(ctx, node, v.request(), s.given())
}

// view asks a node for its view, of which it need not give the entries that the reader has.
func (c *Client) view(ctx context.Context, node network.Peer, request wire.ReadRequest, given named) (wire.ViewReply, error) {
	request.Have = given.largest()
	view, err := do(ctx, c, node, wire.RecordView, request)
	if whole, ok := unabridged(view, given); ok || err != nil {
		return whole, err
	}
	return view, transport.Blame(node, errors.New("it names statements that it does not give"))
}

// named holds entries that a reader has, by their names.
type named map[wire.EntryName]record.Entry

// largest returns as many names as a request may have, those of entries with votes first.
func (n named) largest() []wire.EntryName {
	names := slices.SortedFunc(maps.Keys(n), func(a, b wire.EntryName) int { return len(n[b].Votes) - len(n[a].Votes) })
	return names[:min(len(names), wire.MaxNamed)]
}

func namesIn(views ...*wire.ViewReply) named {
	all := named{}
	for _, view := range views {
		if view != nil {
			for _, e := range view.Entries {
				all[wire.NameOf(e)] = e
			}
		}
	}
	return all
}

// unabridged replaces the names in a view with the entries in given. It accepts each name once, so that a short
// false reply can't expand to a huge view.
func unabridged(view wire.ViewReply, given named) (wire.ViewReply, bool) {
	entries, taken := slices.Clone(view.Entries), map[wire.EntryName]bool{}
	for _, name := range view.Named {
		e, ok := given[name]
		if !ok || taken[name] {
			return view, false
		}
		entries, taken[name] = append(entries, e), true
	}
	view.Entries, view.Named = entries, nil
	return view, true
}

// keepHints caches the hints that more than f nodes give.
func (l *lists) keepHints(id delivery.ID) {
	givers := map[string]int{}
	for _, call := range l.calls {
		if call.succeeded() && len(call.reply.hints) > 0 {
			hints := string(codec.Encode(call.reply.hints))
			if givers[hints]++; givers[hints] > l.client.net.Faulty {
				l.client.hints.Add(id, call.reply.hints)
			}
		}
	}
}

// Hints returns who signed for the first stripe at the handoff, if [Client.Resolve] was just told.
func (c *Client) Hints(id delivery.ID) []wire.Hint {
	hints, _ := c.hints.Get(id)
	return hints
}
