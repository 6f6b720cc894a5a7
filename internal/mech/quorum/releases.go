package quorum

import (
	"context"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// Releases returns the checked releases of those of ids that have ended. A
// release proves itself, so those that were found are returned also with an error.
func (c *Client) Releases(ctx context.Context, ids []delivery.ID) (map[delivery.ID]statement.Release, error) {
	released, _, err := c.Survey(ctx, ids)
	return released, err
}

// Survey is [Client.Releases], and also returns the deliveries that some record
// node has never heard of. Whoever holds their lots passes their grants to
// [Client.Confirm]: a delivery that is not on record is never released.
func (c *Client) Survey(ctx context.Context, ids []delivery.ID) (released map[delivery.ID]statement.Release, unrecorded []delivery.ID, err error) {
	released = map[delivery.ID]statement.Release{}
	for batch := range slices.Chunk(ids, wire.MaxReleaseIDs) {
		strangers := make(map[delivery.ID]int, len(batch))
		for _, id := range batch {
			strangers[id] = 0
		}
		err := gather(ctx, c, round[wire.ReleasesReply]{
			what: "ask for releases", ask: calling(c, wire.RecordReleases, wire.ReleasesRequest{Deliveries: batch}),
			take: func(_ network.Peer, reply wire.ReleasesReply) error {
				for _, ended := range reply.Released {
					if _, asked := strangers[ended.Delivery]; !asked || released[ended.Delivery] != nil {
						continue
					}
					if err := ended.Release.Check(c.net, ended.Delivery); err != nil {
						return err
					}
					released[ended.Delivery] = ended.Release
				}
				slices.SortFunc(reply.Unknown, delivery.Compare)
				for _, id := range slices.Compact(reply.Unknown) {
					if _, asked := strangers[id]; asked {
						strangers[id]++
					}
				}
				return nil
			},
		})
		if err != nil {
			return released, unrecorded, err
		}
		for _, id := range batch {
			if strangers[id] > c.net.Faulty && released[id] == nil {
				unrecorded = append(unrecorded, id)
			}
		}
	}
	return released, unrecorded, nil
}
