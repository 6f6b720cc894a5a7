package recordnode

import (
	"fmt"
	"testing"

	"baton/internal/connect/transport"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/remote/quorum"
)

func TestAProofSendsNoNodeWhatItHasShown(t *testing.T) {
	t.Parallel()
	n := startNet(t, netOptions{timers: noGossip})
	to := []*recordtest.Member{n.bob}
	for i := range 39 {
		to = append(to, n.User(fmt.Sprint("house", i), 0))
	}
	d := n.handOff(keep, to...)
	for i := range n.nodes { // each has something that the others lack
		eventually(t, "every node has the handoff", func() bool { return n.own(i, d.ID).Certificate != nil })
		n.writeTo(d, d.Entries(d.Collect(to[i])), i)
	}
	link := &transport.Link{}
	client := transport.NewClient(n.alice.Key, link)
	defer client.Close()
	proof := must(quorum.New(n.Net, n.alice.Key, client).Prove(t.Context(), d.ID))(t).Proof()
	if r := must(record.VerifyProof(proof, n.Net))(t); len(r.Recipients) != len(to) || link.Sent() > int64(len(proof)) {
		t.Errorf("%d bytes were sent for a proof of %d, with %d recipients", link.Sent(), len(proof), len(r.Recipients))
	}

	whole := must(call(n, n.alice.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID}))(t).Entries
	own := must(call(n, n.bob.Key, 0, wire.RecordView, wire.ReadRequest{Delivery: d.ID}))(t).Entries
	for _, name := range []wire.EntryName{wire.NameOf(record.Lacking(own, whole)[0]), {}} {
		request := wire.WriteRestRequest{Delivery: d.ID, Named: []wire.EntryName{name}}
		if _, err := call(n, n.bob.Key, 0, wire.RecordWriteRest, request); !wire.Unknown.Has(err) {
			t.Errorf("a recipient names what is not in its slice, and is told %v", err)
		}
	}
}
