package recordtest

import (
	"fmt"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
)

// Link signs draft, and has the first of the epoch's nodes close for it.
func (w *World) Link(draft network.Epoch) network.Link {
	link := network.Link{Epoch: signed.Sign(w.Key, w.Net.ID, draft)}
	for _, node := range w.Nodes[:w.Net.Size().Closers(draft.Rival)] {
		link.Closings = append(link.Closings, w.Sign(node, network.Closing{Next: link.Epoch.Hash()}))
	}
	return link
}

// Replacing returns the next epoch, in which some nodes have new keys. w.Net knows it from then on.
func (w *World) Replacing(nodes ...int) *World {
	draft, keys := w.Net.Draft(), slices.Clone(w.Nodes)
	for _, i := range nodes {
		keys[i] = Key(fmt.Sprint("record ", i, " of epoch ", draft.Number))
		draft.Records[i].ID = keys[i].ID()
	}
	return w.then(draft, keys)
}

func (w *World) then(draft network.Epoch, keys []*identity.Key) *World {
	if err := w.Net.Follow(w.Link(draft)); err != nil {
		panic(err)
	}
	return &World{Net: w.Net.Newest(), Key: w.Key, Nodes: keys}
}
