package sender

import (
	"context"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
)

// portTimeout allows a handshake with some loss, and leaves the receipts young.
const portTimeout = 4 * time.Second

// checkPorts fails unless the delivery's open ports answer. Where its holders have too few, it calls others, which the upload never has.
func (r *run) checkPorts(ctx context.Context, call custody.RollCall, relays *roster.Roster) error {
	signed := map[identity.ID]bool{}
	for _, receipt := range call.Receipts {
		signed[receipt.Record.Author.ID()] = true
	}
	if placement.CheckAnsweringPorts(r.admitted.Copies, relays, func(id identity.ID) bool { return !signed[id] }) == nil {
		return nil
	}
	client := r.Client.Fleeting()
	return placement.CheckAnsweringPorts(r.admitted.Copies, relays, func(id identity.ID) bool {
		if signed[id] {
			return false
		}
		ctx, cancel := context.WithTimeout(ctx, portTimeout)
		defer cancel()
		relay, _ := relays.Get(id)
		_, err := transport.Do(ctx, client, relay.Peer(), wire.Clock, wire.None{})
		return err != nil
	})
}
