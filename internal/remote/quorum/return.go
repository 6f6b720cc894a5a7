package quorum

import (
	"context"
	"errors"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// returnEvery is how often a round that waits for silent nodes looks whether one that was away is back.
const returnEvery = time.Second

// awaitReturn signals on back if failure says that a node may be down or starting, and it serves before ctx ends.
func (c *Client) awaitReturn(ctx context.Context, node network.Peer, failure error, back chan<- struct{}) {
	if refusal, refused := errors.AsType[*wire.Refusal](failure); !fault.Later.Has(failure) || refused && refusal.Code != wire.Unavailable {
		return
	}
	for wait.Sleep(ctx, returnEvery) == nil {
		if _, err := do(ctx, c, node, wire.RecordReleases, wire.ReleasesRequest{}); err == nil {
			back <- struct{}{}
			return
		}
	}
}
