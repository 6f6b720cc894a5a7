package recordnode

import (
	"context"
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/wire"
)

// outlook tells a member how the network stands. Who sends what is not for members or invite keys to know.
func (n *node) outlook(_ context.Context, from identity.ID, _ wire.None) (wire.Outlook, error) {
	if err := n.checkInvited(from); err != nil {
		return wire.Outlook{}, err
	}
	o, behind := n.registry.Outlook(), n.registry.Behind()
	n.live.mu.Lock()
	o.Admitted, o.Braked = n.live.gate.Stored(), behind && n.live.gate.Brakes(o.Limit)
	n.live.mu.Unlock()
	if now := n.now(); from != now.Root() && !now.IsRecordNode(from) {
		o.Troubled = nil
	}
	slices.SortFunc(o.Troubled, wire.ByTrouble)
	o.Troubled = o.Troubled[:min(len(o.Troubled), wire.MaxTroubled)]
	return o, nil
}
