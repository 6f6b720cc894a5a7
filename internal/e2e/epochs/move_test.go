package epochs_test

import (
	"net/netip"
	"path/filepath"
	"regexp"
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
	if said := n.try("doctor", "--dir", node.Dir).Stdout; !regexp.MustCompile(`ok +reachability`).MatchString(said) {
		t.Errorf("while the node goes on at its old address, the doctor says:\n%s", said)
	}
	n.run("network", "change", "--dir", n.Dir, "--add", card)
	n.approve(n.Dir, nodes...)
	ct.Check(t, node.Kill())
	node.Addr = spare.Addr
	ct.Check(t, node.Restart(t.Context()))
	n.await(n.Dir, 1, 5, "")
	ct.Check(t, nodes[1].Kill()) // so no quorum can do without the node that has moved
	n.works()
}

// Carol is away while the only record node moves, and no relay is left to tell her.
func TestAUserWhoIsCutOffByAMoveIsToldOfNetworkUpdate(t *testing.T) {
	n := start(t, 1)
	node, spare, carol := n.Records()[0], ct.Must(n.NewRecordNode(t.Context(), ""))(t), n.User("carol")
	card := strings.TrimSpace(n.run("record", "set", "--dir", node.Dir, "--addr", spare.Addr).Stdout)
	n.run("network", "change", "--dir", n.Dir, "--add", card)
	n.approve(n.Dir, node)
	ct.Check(t, node.Kill())
	node.Addr = spare.Addr
	ct.Check(t, node.Restart(t.Context()))
	n.await(n.Dir, 1, 1, "")
	for _, relay := range n.Relays() {
		ct.Check(t, relay.Kill())
	}

	path, _ := ct.Package(t, 0, 1000, 1)
	for _, command := range [][]string{{"inbox"}, {"network", "status"}, {"send", path, "--to", "bob"}, {"receive", n.delivery, "--out", t.TempDir()}} {
		ct.Fails(t, carol.Run(t.Context(), append(command, "--timeout", "3s")...), 75, "`baton network update FILE`")
	}
	ct.Check(t, carol.Run(t.Context(), "network", "update", filepath.Join(node.Dir, "identity", "network.json")).Err())
	ct.Check(t, carol.Run(t.Context(), "inbox").Err())
}
