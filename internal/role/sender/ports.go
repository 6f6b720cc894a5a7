package sender

import (
	"context"
	"maps"
	"slices"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// portTimeout allows a handshake with some loss, and is short enough that the receipts stay fresh.
const portTimeout = 4 * time.Second

// portsAtOnce is few enough for a small router.
const portsAtOnce = 16

// checkPorts fails unless enough relays with an open port answer. If the delivery's holders include too few of
// them, it calls other relays, which the upload itself has never called.
func (r *run) checkPorts(ctx context.Context, call custody.RollCall, relays *roster.Roster) error {
	signed := map[identity.ID]bool{}
	for _, receipt := range call.Receipts {
		signed[receipt.Record.Author.ID()] = true
	}
	if placement.CheckAnsweringPorts(r.admitted.Copies, relays, func(id identity.ID) bool { return !signed[id] }) == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client := r.Client.Fleeting()
	answered := callPorts(r.admitted.Copies, relays, signed, func(relay roster.Relay) error {
		ctx, cancel := context.WithTimeout(ctx, portTimeout)
		defer cancel()
		_, err := transport.Do(ctx, client, relay.Peer(), wire.Clock, wire.None{})
		return err
	})
	return placement.CheckAnsweringPorts(r.admitted.Copies, relays, func(id identity.ID) bool { return !answered[id] })
}

// callPorts returns the relays that have answered, including those in signed. It calls relays with an open port in
// parallel, until enough have answered.
func callPorts(copies int, relays *roster.Roster, signed map[identity.ID]bool, call func(roster.Relay) error) map[identity.ID]bool {
	answered := maps.Clone(signed)
	enough := func() bool {
		return placement.CheckAnsweringPorts(copies, relays, func(id identity.ID) bool { return !answered[id] }) == nil
	}
	others := slices.DeleteFunc(slices.Clone(relays.Relays()), func(relay roster.Relay) bool { return signed[relay.ID] || !relay.Reachable() })
	for batch := range slices.Chunk(others, portsAtOnce) {
		for id, err := range wait.Each(batch, func(relay roster.Relay) (identity.ID, error) { return relay.ID, call(relay) }) {
			if answered[id] = err == nil; enough() {
				return answered
			}
		}
	}
	return answered
}
