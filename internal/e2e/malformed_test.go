package e2e

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/clustertest"
	"baton/internal/mech/home"
	"baton/internal/mech/transport"
)

func TestNodesRefuseMalformedMessagesAndCarryOn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	source, want := ct.Package(t, 4, 2_000_000, 9)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob"))(t)
	client := transport.NewClient(ct.Must(home.Open(c.User("alice").Home))(t).Key, &transport.Link{})
	defer client.Close()

	noise := make([]byte, 700)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	bodies := map[string][]byte{
		"empty": {}, "random": noise, "deeply nested": bytes.Repeat([]byte{0x81}, 900),
		"an endless array": {0x9b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
		"oversized":        make([]byte, 40<<20),
	}
	routes := map[string][][2]string{
		"relay": {
			{http.MethodPut, wire.PiecePath(ct.Must(delivery.ParseID(sent.Delivery))(t), 0, 1<<30)},
			{http.MethodPost, wire.Hold.Path}, {http.MethodPost, wire.Haves.Path}, {http.MethodPost, wire.Custody.Path},
			{http.MethodPost, wire.Mend.Path}, {http.MethodPost, wire.Announce.Path}, {http.MethodPost, wire.Publish.Path},
			{http.MethodPost, wire.Lookup.Path},
		},
		"record": {
			{http.MethodPost, wire.RecordAdmit.Path}, {http.MethodPost, wire.RecordVote.Path}, {http.MethodPost, wire.RecordWrite.Path},
			{http.MethodPost, wire.RecordView.Path}, {http.MethodPost, wire.RecordJoin.Path}, {http.MethodPost, wire.CheckIn.Path},
		},
	}
	for _, node := range c.Nodes() {
		peer := network.Peer{ID: ct.Must(identity.ParseID(node.ID))(t), Addr: node.Addr}
		for _, route := range routes[node.Role] {
			for name, body := range bodies {
				reply, err := client.Send(ct.Must(transport.NewRequest(t.Context(), route[0], peer, route[1], bytes.NewReader(body)))(t))
				if err == nil {
					reply.Body.Close()
				}
				// A node may hang up on an oversized message before its refusal is read.
				if _, refused := errors.AsType[*wire.Refusal](err); !refused && (err == nil || name != "oversized") {
					t.Errorf("%s answers a message to %s that is %s with %v", node.Name, route[1], name, err)
				}
			}
		}
		plain := ct.Must(net.Dial("tcp", node.Addr))(t)
		ct.Must(plain.Write(noise))(t)
		plain.Close()
	}

	ct.Check(t, ct.Want("crashed nodes", len(c.Crashed()), 0))
	ct.Check(t, ct.Want("the fewest copies", ct.Must(c.User("bob").Custody(t.Context(), sent.Delivery))(t).MinCopies, 3))
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}
