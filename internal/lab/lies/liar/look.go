package liar

import (
	"context"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/lies/front"
)

// misleadLookers serves a network's file with itself as the only record node. It calls every link unused
// for good, repeats what it first showed by it, and gives half of its callers another sender's name.
func (l *liar) misleadLookers() {
	invent(l, wire.FirstEpoch, func(identity.ID, wire.None) []byte {
		net := l.Network.First()
		alone := &network.Network{ID: net.ID, Name: net.Name, Private: net.Private, TimeScale: net.TimeScale, Timers: net.Timers}
		for _, node := range net.Records {
			if node.ID == l.Key.ID() {
				alone.Records = append(alone.Records, node)
			}
		}
		return alone.Marshal()
	})
	var covers memory[identity.ID, wire.LookReply]
	front.Handle(l.front, wire.RecordLook, func(ctx context.Context, from identity.ID, request wire.LookRequest) (wire.LookReply, error) {
		look, _ := signed.Decode[statement.Look](request.Look) // whatever it says
		reply, _ := front.Truth(ctx, l.front, wire.RecordLook, from, request)
		reply = covers.first(look.Link, reply)
		if reply.Pass = sign(l, look); l.takesOtherSide(from) {
			reply.From.Text = "Somebody Trusted"
		}
		return reply, nil
	})
}
