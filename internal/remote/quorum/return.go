package quorum

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

// returnEvery is how often a round that waits for silent nodes looks whether one that was away is back.
const returnEvery = time.Second

// away reports whether a call has failed because its node is down or starting. A node that fails for another
// reason, such as a full disk, would seem to be back and then fail the next call too.
func away(failure error) bool {
	if refusal, refused := errors.AsType[*wire.Refusal](failure); refused {
		return refusal.Starting
	}
	_, cut := errors.AsType[net.Error](failure)
	return cut || errors.Is(failure, io.EOF) || errors.Is(failure, io.ErrUnexpectedEOF)
}

// awaitReturn signals on back if failure says that a node is away, and it serves before ctx ends.
func (c *Client) awaitReturn(ctx context.Context, node network.Peer, failure error, back chan<- struct{}) {
	if !away(failure) {
		return
	}
	for wait.Sleep(ctx, returnEvery) == nil {
		if _, err := do(ctx, c, node, wire.RecordReleases, wire.ReleasesRequest{}); err == nil {
			back <- struct{}{}
			return
		}
	}
}
