package recordnode

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

var errNotShown = wire.Unknown.Refuse("the record no longer has a statement that is named")

// writeRest takes names only of what the caller may see, and each once.
func (n *node) writeRest(ctx context.Context, from identity.ID, request wire.WriteRestRequest) (wire.WriteReply, error) {
	b, err := n.store.ballot(request.Delivery)
	if err != nil {
		return wire.WriteReply{}, err
	}
	named := map[wire.EntryName]bool{}
	for _, name := range request.Named {
		named[name] = true
	}
	write := wire.WriteRequest{Delivery: request.Delivery, Entries: request.Entries}
	for _, e := range b.Set.SeenBy(from).Entries() {
		if named[wire.NameOf(e)] {
			write.Entries = append(write.Entries, e)
		}
	}
	if len(write.Entries) != len(request.Entries)+len(request.Named) {
		return wire.WriteReply{}, errNotShown
	}
	return n.write(ctx, from, write)
}
