package front

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// An Inlet is a place where a node reads a message: a call's path, or a kind of frame.
type Inlet struct {
	path string
	kind frame.Frame
}

func (in Inlet) String() string {
	if in.kind != nil {
		return fmt.Sprintf("%T", in.kind)
	}
	return in.path
}

// Nowhere is an inlet that no node has.
var Nowhere = Inlet{path: "/nowhere"}

// RelayInlets returns a relay's inlets.
func RelayInlets() []Inlet {
	inlets := posts(wire.Custody.Path, wire.OrderRepair.Path, wire.Announce.Path, wire.Publish.Path, wire.Lookup.Path, wire.Grant.Path)
	for _, kind := range frame.Samples() {
		inlets = append(inlets, Inlet{kind: kind})
	}
	return inlets
}

// RecordInlets returns the inlets of a record node that can change what it holds or shows.
func RecordInlets() []Inlet {
	return posts(wire.RecordAdmit.Path, wire.RecordVote.Path, wire.RecordWrite.Path, wire.RecordView.Path, wire.RecordJoin.Path, wire.CheckIn.Path)
}

func posts(paths ...string) (inlets []Inlet) {
	for _, path := range paths {
		inlets = append(inlets, Inlet{path: path})
	}
	return inlets
}

// SendRaw gives node any bytes in place of a message, and returns its refusal.
func (a *Actor) SendRaw(ctx context.Context, node network.Peer, in Inlet, data []byte) error {
	if in.kind != nil {
		return a.sendRawFrame(ctx, node, in.kind, data)
	}
	request, err := transport.NewRequest(ctx, http.MethodPost, node, in.path, bytes.NewReader(data))
	if err != nil {
		return err
	}
	reply, err := a.client.Send(request)
	if err != nil {
		return err
	}
	return reply.Body.Close()
}

// sendRawFrame returns nil if the node goes on to answer a ping.
func (a *Actor) sendRawFrame(ctx context.Context, node network.Peer, kind frame.Frame, body []byte) error {
	l, err := dialLine(ctx, a.client, node)
	if err != nil {
		return err
	}
	defer l.Close()
	defer context.AfterFunc(ctx, func() { _ = l.Close() })()
	head := binary.BigEndian.AppendUint32(nil, uint32(min(len(body), 1<<24-1)))
	head[0] = frame.Append(nil, kind)[0]
	if err := l.write(head, body, frame.Append(nil, frame.Ping{})); err != nil {
		return err
	}
	return l.await(func(f frame.Frame, _ []byte) bool { return f == frame.Pong{} })
}
