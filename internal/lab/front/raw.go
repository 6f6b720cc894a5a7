package front

import (
	"bytes"
	"context"
	"net/http"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/mech/transport"
)

// An Inlet is a place where a node reads a message or a piece.
type Inlet struct{ method, path string }

func (in Inlet) String() string { return in.path }

// Nowhere is an inlet that no node has.
var Nowhere = Inlet{http.MethodPost, "/nowhere"}

// RelayInlets returns a relay's inlets. That for pieces names one that the delivery can't have.
func RelayInlets(id delivery.ID) []Inlet {
	return append(posts(wire.Hold.Path, wire.Haves.Path, wire.Custody.Path, wire.Mend.Path, wire.Announce.Path, wire.Publish.Path, wire.Lookup.Path, wire.Grant.Path),
		Inlet{http.MethodPut, wire.PiecePath(id, 0, 1<<30)})
}

// RecordInlets returns the inlets of a record node that can change what it holds or shows.
func RecordInlets() []Inlet {
	return posts(wire.RecordAdmit.Path, wire.RecordVote.Path, wire.RecordWrite.Path, wire.RecordView.Path, wire.RecordJoin.Path, wire.CheckIn.Path)
}

func posts(paths ...string) (inlets []Inlet) {
	for _, path := range paths {
		inlets = append(inlets, Inlet{http.MethodPost, path})
	}
	return inlets
}

// SendRaw gives node any bytes in place of a message, and returns its refusal.
func (a *Actor) SendRaw(ctx context.Context, node network.Peer, in Inlet, data []byte) error {
	request, err := transport.NewRequest(ctx, in.method, node, in.path, bytes.NewReader(data))
	if err != nil {
		return err
	}
	reply, err := a.client.Send(request)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}
