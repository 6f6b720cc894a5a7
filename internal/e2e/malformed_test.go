package e2e

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestNodesRefuseMalformedMessagesAndCarryOn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3})
	source, want := ct.Package(t, 4, 2_000_000, 9)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob"))(t)
	alice := ct.Must(front.AsUser(c.User("alice").Home))(t)
	defer alice.Close()

	noise := make([]byte, 700)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	bodies := map[string][]byte{
		"empty": {}, "random": noise, "deeply nested": bytes.Repeat([]byte{0x81}, 900),
		"an endless array": {0x9b, 0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
		"oversized":        make([]byte, 40<<20),
	}
	inlets := map[string][]front.Inlet{"relay": front.RelayInlets(), "record": front.RecordInlets()}
	for _, node := range c.Nodes() {
		peer := network.Peer{ID: ct.Must(identity.ParseID(node.ID))(t), Addr: node.Addr}
		for _, inlet := range inlets[node.Role] {
			for name, body := range bodies {
				err := alice.SendRaw(t.Context(), peer, inlet, body)
				// A node may hang up on an oversized message before its refusal is read.
				if _, refused := errors.AsType[*wire.Refusal](err); !refused && (err == nil || name != "oversized") {
					t.Errorf("%s answers a message to %s that is %s with %v", node.Name, inlet, name, err)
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
