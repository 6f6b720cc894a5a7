package front

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/engine/frame"
)

// hooks are what a front does to streams.
type hooks struct {
	any, pieces, probeBytes func(*Exchange)

	probe          func(from identity.ID, probe Probe, truth func(Probe) (ProbeAnswer, error)) (ProbeAnswer, error)
	reservations   []func(context.Context, *frame.Reserve)
	swallow, boast bool
	mangle         func([]byte) []byte
}

func (h *hooks) forPieces() func(*Exchange) { return h.or(h.pieces) }
func (h *hooks) forProbes() func(*Exchange) { return h.or(h.probeBytes) }

func (h *hooks) or(handle func(*Exchange)) func(*Exchange) {
	if handle == nil {
		return h.any
	}
	return handle
}
