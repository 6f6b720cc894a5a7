package recordnode

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/storage/nodedir"
)

func TestNoChangeCountsOnANodeThatLacksTheFormat(t *testing.T) {
	const added = 5 // after the five present nodes
	for name, c := range map[string]struct {
		inForce, turnedOn delivery.Format
		old               []int
		ripe              bool
	}{
		"all are upgraded":                   {3, 0, nil, true},
		"format 2 needs none of them":        {2, 0, []int{0, 1, added}, true},
		"the added node is old":              {3, 0, []int{added}, false},
		"it is added as the format comes on": {2, 3, []int{added}, false},
		"the node that leaves is old":        {3, 0, []int{0}, true},
		"too few others can hand over":       {3, 0, []int{0, 1}, false},
	} {
		w := recordtest.NewWorld(5)
		w.Net.Format = c.inForce
		next, peers := w.Net.Draft(), append(slices.Clone(w.Net.Records), network.Peer{ID: recordtest.Key("added").ID(), Addr: "127.0.0.1:9"})
		next.Records, next.Format = peers[1:], c.turnedOn
		d := &draft{next, w.Sign(w.Key, next)}
		nodes := &caucus{net: w.Net, draft: d, states: map[network.Peer]wire.NodeState{}, closings: map[identity.ID]signed.Message{}}
		for i, peer := range peers {
			state := wire.NodeState{Stage: wire.Serving, Draft: &d.signed}
			if i == added {
				state.Stage = wire.Prepared
			}
			if !slices.Contains(c.old, i) {
				state.Format = delivery.Format3
			}
			nodes.hear(peer, state, nil)
		}
		if nodes.ripe() != c.ripe {
			t.Errorf("%s: ripe is %v", name, !c.ripe)
		}
	}
}

func TestNoMergeIsServedToANodeThatLacksTheFormat(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		mergeAsOld := func() error {
			request := must(transport.NewRequest(t.Context(), http.MethodPost, n.Net.Records[0], wire.MergeSums.Path, bytes.NewReader(codec.Encode(wire.SumsRequest{}))))(t)
			request.Header.Set("User-Agent", "baton/2")
			reply, err := n.transport(n.Nodes[1]).Send(request)
			if err != nil {
				return err
			}
			return reply.Body.Close()
		}
		check(t, mergeAsOld())
		check(t, n.Net.Recall(delivery.Format3))
		if err := mergeAsOld(); err == nil || !strings.Contains(err.Error(), "upgrade this record node") {
			t.Errorf("in format 3: %v", err)
		}
	})
}

func TestNodesRecallTheFormatFromMoreThanALiar(t *testing.T) {
	t.Parallel()
	for remember, want := range map[int]delivery.Format{1: delivery.Format2, 2: delivery.Format3} {
		inFakeTime(t, func(t *testing.T) {
			n := startNet(t, netOptions{timers: quickGossip})
			n.stop(0, 1, 2, 3, 4)
			for i, node := range n.nodes {
				if node.dir.Network = must(network.Parse(n.Net.Marshal()))(t); i < remember {
					node.dir.Network.Format = delivery.Format3
				}
			}
			n.start(0, 1, 2, 3, 4)
			n.awaitRelays(0, 1, 2, 3, 4)
			time.Sleep(4 * leastGossip)
			admits, stored := must(call(n, n.Nodes[0], 4, wire.RecordState, wire.None{}))(t).Admits, must(nodedir.Inspect(n.nodes[4].dir.Dir))(t).Network.Offers()
			err := n.admit(n.offer(n.alice, 1<<20, statement.Offer{Format: delivery.Format3, Rankings: 1}))
			if admits != want || stored != want || (err == nil) != (want == delivery.Format3) {
				t.Errorf("after %d nodes' word, a node admits format %d and has stored %d. An offer of format 3: %v", remember, admits, stored, err)
			}
		})
	}
}

func TestARetiredNodeKeepsItsKeyUntilItsDeliveriesAreShown(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		n.plant(keep, 0, 1, 2, 3, 4)
		before := n.beginReplacing()
		var shown atomic.Bool
		for i, node := range n.nodes {
			mux := http.NewServeMux()
			transport.Handle(mux, wire.RecordReleases, func(_ context.Context, _ identity.ID, request wire.ReleasesRequest) (wire.ReleasesReply, error) {
				return wire.ReleasesReply{Unknown: slices.DeleteFunc(request.Deliveries, func(id delivery.ID) bool { return shown.Load() && id != delivery.ID{} })}, nil
			})
			node.backend.Store(new(serve(t, n.Nodes[i], mux)))
		}
		if time.Sleep(5 * time.Second); slices.ContainsFunc(before.nodes, (*testNode).hasErasedItsKey) {
			t.Fatal("a key is erased, though the new nodes lack the record")
		}
		shown.Store(true)
		eventually(t, "the key is erased", before.nodes[0].hasErasedItsKey)
	})
}

func TestRelaysAreToldTheMostCopiesOfEachFormat(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		check(t, n.Net.Recall(delivery.Format3))
		for _, step := range []struct {
			terms statement.Offer
			want  map[delivery.Format]int
		}{
			{statement.Offer{Format: delivery.Format2}, map[delivery.Format]int{2: 3, 3: 0}},
			{statement.Offer{Format: delivery.Format3, Rankings: 1}, map[delivery.Format]int{2: 3, 3: 3}},
		} {
			n.plant(step.terms, 0, 1, 2, 3, 4)
			if most := must(n.as(n.relays[0]).MostCopies(t.Context()))(t); !maps.Equal(most, step.want) {
				t.Errorf("after a delivery of format %d, the most copies are %v", step.terms.Format, most)
			}
		}
	})
}
