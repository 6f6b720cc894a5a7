package relay

import (
	"context"

	"baton/internal/connect/courtesy"
	"baton/internal/connect/transport"
	"baton/internal/engine/hold"
)

// giveWay keeps repair from filling the queues of the volunteer's line.
func (r *relay) giveWay(ctx context.Context) error {
	client := transport.NewClient(r.node.Key, &transport.Line{Toll: r.line.Toll}) // no limit may delay a probe
	defer client.Close()
	courtesy.Run(ctx, courtesy.Config{
		Self: r.node.Key.ID(), Client: client, Roster: r.follower.Roster, Queued: r.queued.Store,
		Speed: func() int64 { return r.node.Relay.Measured().Pace(r.node.Relay.Uplink) },
		Moved: func() (up, down courtesy.Bytes) {
			r.host.Inspect(func() { up.Repair, down.Repair = r.machine.Repaired() })
			up.All, down.All = r.line.Sent(), r.line.Received()
			return up, down
		},
		Crowded: func() (rate float64) {
			r.host.Inspect(func() { rate = r.machine.CrowdedRate() })
			return rate
		},
		Allow: func(up, down float64) { r.host.Post(hold.Spare{Up: up, Down: down}) },
	})
	return nil
}
