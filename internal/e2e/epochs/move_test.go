package epochs_test

import (
	"net/netip"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

// These are the steps of "Move a record node" in docs/operators.md.
func TestARecordNodeMovesToAnotherPort(t *testing.T) {
	n := start(t, 5)
	node, spare := n.Records()[0], ct.Must(n.NewRecordNode(t.Context(), ""))(t) // which only finds a free port
	nodes := n.Records()[:5]
	ct.Fails(t, n.try("record", "set", "--dir", node.Dir, "--addr", netip.MustParseAddrPort(spare.Addr).Addr().String()), 2)

	card := strings.TrimSpace(n.run("record", "set", "--dir", node.Dir, "--addr", spare.Addr).Stdout)
	ct.Check(t, ct.Want("the card", card, node.ID+"@"+spare.Addr))
	n.run("network", "change", "--dir", n.Dir, "--add", card)
	n.approve(n.Dir, nodes...)
	ct.Check(t, node.Kill())
	node.Addr = spare.Addr
	ct.Check(t, node.Restart(t.Context()))
	n.await(n.Dir, 1, 5, "")
	ct.Check(t, nodes[1].Kill()) // so no quorum can do without the node that has moved
	n.works()
}
