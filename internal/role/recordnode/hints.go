package recordnode

import (
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"baton/internal/core/codec"
	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// hintsKept is the number of roll calls whose hints stay in memory, so that a crowd of recipients costs only one decoding.
const hintsKept = 256

type hintCache = lru.Cache[digest.Hash, []wire.Hint]

func newHintCache() *hintCache {
	cache, _ := lru.New[digest.Hash, []wire.Hint](hintsKept) // only a size under 1 fails
	return cache
}

// firstHolders returns who held the first stripe of a certified delivery at its handoff. The caller must not change them.
func (n *node) firstHolders(r *record.Record) ([]wire.Hint, error) {
	hints, known := n.hints.Get(r.Certificate.Receipts)
	if known {
		return hints, nil
	}
	encoded, err := n.store.attachment(r.ID, r.Certificate.Receipts)
	call, _ := codec.Decode[custody.RollCall](encoded) // a node that still lacks it gives no hints
	for _, receipt := range call.Receipts {
		held, _ := signed.Decode[custody.Record](receipt.Record) // it was checked for the vote
		first := slices.DeleteFunc(slices.Collect(held.Lots.All()), func(lot int) bool { return r.Admitted.Geometry.Stripe(lot) > 0 })
		if id := receipt.Record.Author.ID(); len(first) > 0 {
			hints = append(hints, wire.Hint{Relay: wire.RelayPrefix(id[:]), Lots: delivery.Lots(first...)})
		}
	}
	if len(hints) > 0 {
		n.hints.Add(r.Certificate.Receipts, hints)
	}
	return hints, err
}
