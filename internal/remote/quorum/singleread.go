package quorum

import (
	"context"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// A SingleNodeRead is one node's record of a delivery that has been handed off. Its statements are verified, but
// later ones may be missing, and its hints may be false.
type SingleNodeRead struct {
	Record *record.Record
	Hints  []wire.Hint
}

// readSingleNode offers to seen what a node's list shows, unless seen is full.
func (l *lists) readSingleNode(ctx context.Context, node identity.ID, nonce custody.Nonce, seen chan<- SingleNodeRead) {
	reply, err := l.calls[node].wait(ctx)
	if err != nil || len(reply.ids) != 1 || reply.shown == nil || len(reply.shown.Named) > 0 || len(reply.hints) == 0 || len(seen) > 0 {
		return
	}
	reading := record.NewReading(l.client.net, reply.ids[0], nonce)
	reading.For(l.client.key.ID())
	if reading.AddView(node, reply.shown.View, reply.shown.Entries) != nil {
		return
	}
	if r := reading.Union().Record(); r != nil && r.Seal != nil && r.Certificate != nil && startsWith(r, l.prefix) {
		select {
		case seen <- SingleNodeRead{r, reply.hints}:
		default:
		}
	}
}
