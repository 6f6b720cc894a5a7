package recordnode

import (
	"testing"

	"baton/internal/core/wire"
)

func TestANodeCallsBackOnlyItsPeers(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		must(call(n, n.Nodes[1], 0, wire.RecordCallBack, wire.None{}))(t)
		if _, err := call(n, n.bob.Key, 0, wire.RecordCallBack, wire.None{}); !wire.Forbidden.Has(err) {
			t.Errorf("a user gets %v", err)
		}
		n.stop(1)
		if _, err := call(n, n.Nodes[1], 0, wire.RecordCallBack, wire.None{}); !wire.Unreachable.Has(err) {
			t.Errorf("a peer that takes no connection gets %v", err)
		}
	})
}
