package recordnode

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/lab/kit/long"
	"baton/internal/storage/nodedir"
)

// launchAll starts every node, and does not wait for any.
func (n *testNet) launchAll() {
	for i := range n.nodes {
		n.launch(i)
	}
}

func (n *testNet) awaitAll() {
	n.t.Helper()
	for _, node := range n.nodes {
		eventually(n.t, "the node has caught up", node.isReady)
	}
}

// Nodes 0 to 2 show no receipt: one was left out of its quorum, one lies and one is on an old disk.
func TestNewNodesWaitForAFourthOldOne(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.plant(keep, 0, 1, 2, 3, 4)
		n.writeTo(d, d.Entries(d.Complete(n.bob)), 3, 4)
		n.stop(3, 4)
		before := n.beginReplacing()
		before.rescue(0) // the liar's word alone
		n.launchAll()
		if time.Sleep(time.Minute); slices.ContainsFunc(n.nodes, (*testNode).isReady) {
			t.Fatal("a new node serves on the word of three old ones")
		}
		before.launch(3)
		n.awaitAll()
		if state := n.read(d).State; state != record.Delivered {
			t.Errorf("the delivery is %s", state)
		}
	})
}

func TestARescueEndsAHandoverThatWaits(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{timers: noGossip})
		d := n.plant(keep, 0, 1, 2, 3, 4)
		n.stop(3, 4)
		before := n.beginReplacing()
		n.launchAll()
		time.Sleep(2 * lastPeersWait)
		before.rescue(0, 1)
		n.awaitAll()
		if state := n.read(d).State; state != record.InCustody {
			t.Errorf("the delivery is %s", state)
		}
	})
}

func TestNodesCloseOnlyIfFourCanHandOver(t *testing.T) {
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		draft := n.Net.Draft()
		draft.Records, draft.Faulty = draft.Records[:3], 0
		n.stop(3, 4)
		for _, node := range n.nodes[:3] {
			check(t, node.dir.Approve(n.Net, n.EpochCertificate(draft).Epoch))
		}
		time.Sleep(10 * time.Second)
		for i := range 3 {
			if state := must(call(n, n.Nodes[0], i, wire.RecordState, wire.None{}))(t); state.Stage != wire.Serving || state.Epoch != 0 {
				t.Fatalf("node %d is %s in epoch %d", i, state.Stage, state.Epoch)
			}
		}
		n.launch(3) // which need not approve
		eventually(t, "the next epoch serves", func() bool {
			state, _ := call(n, n.Nodes[0], 0, wire.RecordState, wire.None{})
			return state.Epoch == 1 && state.Stage == wire.Serving
		})
	})
}

func (node *testNode) hasErasedItsKey() bool {
	_, err := nodedir.Inspect(node.dir.Dir)
	return errors.Is(err, nodedir.ErrKeyErased)
}

func TestARetiredNodeErasesItsKeyOnceAQuorumHasTakenOver(t *testing.T) {
	long.Only(t)
	t.Parallel()
	inFakeTime(t, func(t *testing.T) {
		n := startNet(t, netOptions{})
		before := n.beginReplacing()
		outsider := &testNode{front: newFront(t)} // which a later draft may add
		outsider.dir = &nodedir.Node{Role: nodedir.Record, Dir: t.TempDir(), Key: n.User("later", 0).Key, Network: n.Net, Listen: outsider.addr}
		check(t, nodedir.Init(outsider.dir))
		(&testNet{t: t, nodes: []*testNode{outsider}}).launchAll()
		for i := range 3 {
			n.launch(i)
		}
		if time.Sleep(time.Minute); slices.ContainsFunc(before.nodes, (*testNode).hasErasedItsKey) {
			t.Fatal("a key is erased while the new nodes have no quorum")
		}
		n.launch(3)
		for _, node := range before.nodes {
			eventually(t, "the retired node has erased its key", node.hasErasedItsKey)
			left := must(os.ReadFile(filepath.Join(node.dir.Dir, "identity", "key")))(t)
			if strings.TrimSpace(string(left)) != "erased" || len(left) < len(node.dir.Key.Secret()) {
				t.Errorf("the key's file holds %q", left)
			}
		}
		n.launch(4) // the last one takes over from its fellows
		before.stop(0, 1, 2, 3, 4)
		n.awaitAll()
		n.changeEpoch(func(*network.Epoch) {})
		if time.Sleep(10 * time.Second); slices.ContainsFunc(append(n.nodes, outsider), (*testNode).hasErasedItsKey) {
			t.Error("a node that has not retired has erased its key")
		}
	})
}
