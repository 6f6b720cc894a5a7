package recordnode

import (
	"testing"

	"baton/internal/core/network"
	"baton/internal/lab/kit/recordtest"
)

func TestANodeMergesTheGatewaysBeforeItAnswers(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		list := func(at int64, gateways ...network.Gateway) {
			check(t, n.Net.TakeGateways(new(n.Sign(n.Key, n.Net.NextGateways(gateways, at)))))
		}
		list(1, network.Gateway{ID: recordtest.Key("gateway").ID(), Addr: "127.0.0.1:443"})
		n.stop(4)
		own := must(network.Parse(n.Net.Marshal()))(t)
		n.nodes[4].dir.Network = own
		list(2)
		if n.start(4); len(own.Gateways()) > 0 {
			t.Error("it serves, and lists a gateway that was removed while it was away")
		}
	})
}
