package front

import (
	"context"
	"log/slog"
	"sync"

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

	shirk       bool
	builtPieces func(*Exchange)
	built       sync.Map // by frame.Lot

	met sync.Map // by Hook
}

// A Hook is one way in which a front departs from its node.
type Hook string

// The hooks.
const (
	Pieces       Hook = "pieces"
	Probes       Hook = "probes"
	Reservations Hook = "reservations"
	Swallowing   Hook = "swallowing"
	Boasting     Hook = "boasting"
	Builds       Hook = "builds"
	Mangling     Hook = "mangling"
)

// Logged returns what a front logs when a stream first meets h.
func (h Hook) Logged() string { return "a stream met the hook for " + string(h) }

// meet returns set, and logs hook the first time that it is.
func (h *hooks) meet(hook Hook, set bool) bool {
	if set {
		if _, before := h.met.LoadOrStore(hook, true); !before {
			slog.Info("lied", "how", hook.Logged())
		}
	}
	return set
}

func (h *hooks) forPieces() func(*Exchange) { return h.or(h.pieces) }
func (h *hooks) forProbes() func(*Exchange) { return h.or(h.probeBytes) }

func (h *hooks) or(handle func(*Exchange)) func(*Exchange) {
	if handle == nil {
		return h.any
	}
	return handle
}
