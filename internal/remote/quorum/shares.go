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
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// shares puts together the views that came with the lists. Of a large record each node
// gives one share and names the rest, so that the record crosses the reader's link once.
type shares struct {
	*lists
	request wire.ReadRequest
	until   time.Time // the last lists are worth waiting for as long as asking again would take
}

// view returns a node's view with all its entries. It asks the node for those that no other gave.
func (s shares) view(ctx context.Context, node network.Peer, view wire.ViewReply) (wire.ViewReply, error) {
	if len(view.Named) == 0 {
		return view, nil
	}
	waiting, cancel := context.WithDeadline(ctx, s.until)
	defer cancel()
	for _, call := range s.calls {
		_, _ = call.wait(waiting) // a node that fails gives no share
	}
	given := s.given()
	if whole, ok := unabridged(view, given); ok {
		return whole, nil
	}
	return s.client.view(ctx, node, s.request, given)
}

// view asks a node for its view, of which it need not give the entries that the reader has.
func (c *Client) view(ctx context.Context, node network.Peer, request wire.ReadRequest, given named) (wire.ViewReply, error) {
	request.Have = slices.Collect(maps.Keys(given))[:min(len(given), wire.MaxNamed)]
	view, err := do(ctx, c, node, wire.RecordView, request)
	if whole, ok := unabridged(view, given); ok || err != nil {
		return whole, err
	}
	return view, transport.Blame(node, errors.New("it names statements that it does not give"))
}

func (s shares) given() named {
	given := named{}
	for _, call := range s.calls {
		if call.succeeded() {
			maps.Copy(given, call.reply.named())
		}
	}
	return given
}

// named holds entries that a reader has, by their names.
type named map[wire.EntryName]record.Entry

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

// unabridged takes each name once, so that a short lie can't stand for a huge view.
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

// keepHints keeps those that more nodes give than may lie.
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
