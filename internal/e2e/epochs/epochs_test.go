// Package epochs_test changes the record nodes and the root key of running networks.
package epochs_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	core "baton/internal/core/network"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/role/authority"
)

func TestMain(m *testing.M) { ct.Main(m) }

const stepTimeout = 2 * time.Minute

// A network is a cluster in which alice has handed bob a package.
type network struct {
	*cluster.Cluster
	t          *testing.T
	alice, bob *cluster.User
	delivery   string
	content    sample.Manifest
	seed       uint64
}

func start(t *testing.T, records int) *network {
	t.Helper()
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Records: records, Users: []string{"alice", "bob", "carol"}, TimeScale: 20})
	n := &network{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	n.delivery, n.content = n.send("bob,carol")
	return n
}

func (n *network) send(to string, flags ...string) (string, sample.Manifest) {
	n.t.Helper()
	n.seed++
	path, content := ct.Package(n.t, 0, 200_000, n.seed)
	return ct.Must(n.alice.Send(n.t.Context(), path, to, append(flags, "--timeout", stepTimeout.String())...))(n.t).Delivery, content
}

// works has bob receive the first package and a new one.
func (n *network) works() {
	n.t.Helper()
	ct.Receive(n.t, n.bob, n.delivery, n.content)
	delivery, content := n.send("bob")
	ct.Receive(n.t, n.bob, delivery, content)
}

func (n *network) try(args ...string) cluster.Result { return n.Operator().Run(n.t.Context(), args...) }

func (n *network) run(args ...string) cluster.Result {
	n.t.Helper()
	result := n.try(args...)
	ct.Check(n.t, result.Err())
	return result
}

type status struct {
	Epoch     int
	RecordsUp int `json:"records_up"`
	Next      []string
	Records   []struct {
		Version string
		Epoch   int
	}
}

// await waits until the operator in dir sees epoch with so many nodes up, and a next step that has phrase.
func (n *network) await(dir string, epoch, up int, phrase string) (s status) {
	n.t.Helper()
	ct.Eventually(n.t, stepTimeout, func() (err error) {
		s, err = cluster.Last[status](n.try("--json", "network", "status", "--dir", dir))
		if next := strings.Join(s.Next, "\n"); err == nil && (s.Epoch != epoch || s.RecordsUp != up || !strings.Contains(next, phrase)) {
			return fmt.Errorf("the status is %+v", s)
		}
		return err
	})
	return s
}

func draftIn(dir string) string { return filepath.Join(dir, "next.json") }

func (n *network) approve(dir string, nodes ...*cluster.Node) {
	n.t.Helper()
	for _, node := range nodes {
		n.run("record", "approve", "--dir", node.Dir, draftIn(dir))
	}
}

func (n *network) proof(name string) string {
	n.t.Helper()
	file := filepath.Join(n.t.TempDir(), name)
	ct.Check(n.t, n.alice.Run(n.t.Context(), "proof", n.delivery, "--out", file).Err())
	return file
}

func (n *network) invite(dir, name string) string {
	n.t.Helper()
	return strings.TrimSpace(n.run("network", "invite", "--dir", dir, "--user", name).Stdout)
}

func (n *network) join(invite string) cluster.Result {
	return (&cluster.User{Binary: n.Binary, Home: n.t.TempDir()}).Run(n.t.Context(), "join", invite)
}

func TestEveryRecordNodeIsReplaced(t *testing.T) {
	n := start(t, 5)
	first := filepath.Join(t.TempDir(), "first.json")
	ct.Check(t, os.WriteFile(first, ct.Must(os.ReadFile(n.NetworkFile))(t), 0o600))
	ct.Receive(t, n.bob, n.delivery, n.content)
	proofs := []string{n.proof("first")}

	// This relay and carol hear nothing until no node that they know is left.
	ended, content := n.send("bob")
	sleeper := n.Fullest(1)[0]
	ct.Check(t, sleeper.Kill())
	ct.Receive(t, n.bob, ended, content)
	ct.Check(t, n.alice.Run(t.Context(), "cancel", ended).Err()) // which no lease puts off, so the first nodes release it
	for i, old := range n.Records() {
		switch i {
		case 1:
			ct.Check(t, errors.Join(old.Kill(), os.RemoveAll(old.Dir)))
		case 2:
			ct.Check(t, old.Pause())
		}
		if fresh := ct.Must(n.Replace(t.Context(), old))(t); fresh.ID == old.ID || old.Alive() {
			t.Fatalf("%s is still in its place", old.Name)
		}
		proofs = append(proofs, n.proof(old.Name))
	}
	ct.Receive(t, n.User("carol"), n.delivery, n.content)
	n.works()
	ct.Check(t, sleeper.Restart(t.Context()))
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("that the sleeper has deleted", strings.Contains(sleeper.LogTail(1<<20), "msg=released delivery="+ended[:8]), true)
	})

	signedAt := map[string]bool{}
	for i, proof := range proofs {
		for _, file := range []string{first, n.NetworkFile} {
			verified := n.run("--json", "verify", proof, "--network", file)
			if retired := file == n.NetworkFile && i < len(proofs)-1; strings.Contains(verified.Stderr, "retired") != retired {
				t.Errorf("proof %d with %s: %s", i, file, verified.Stderr)
			}
			for _, r := range ct.Must(cluster.Last[struct{ Recipients []struct{ ID, Time string } }](verified))(t).Recipients {
				if r.ID == n.bob.ID {
					signedAt[r.Time] = true
				}
			}
		}
	}
	if len(signedAt) > 2 { // a timestamp that is seen late may move it once
		t.Errorf("bob's receipt has the times %v", signedAt)
	}
}

func TestFiveBecomeSevenAndOutlastAPowerCut(t *testing.T) {
	n := start(t, 5)
	five := n.Records()
	sixth, seventh := ct.Must(n.NewRecordNode(t.Context(), draftIn(n.Dir)))(t), ct.Must(n.NewRecordNode(t.Context(), draftIn(n.Dir)))(t)
	n.run("network", "change", "--dir", n.Dir, "--add", sixth.Card(), "--add", seventh.Card())
	ct.Check(t, sixth.Restart(t.Context()))

	// Two approvals change nothing, and neither do three while a new node is missing.
	n.approve(n.Dir, five[:2]...)
	n.await(n.Dir, 0, 5, "`baton record approve` on 1 more")
	n.approve(n.Dir, five[2])
	n.await(n.Dir, 0, 5, "start the new node "+seventh.ID[:8])
	n.works()
	ct.Check(t, seventh.Restart(t.Context()))
	if s := n.await(n.Dir, 1, 7, ""); len(s.Next) > 0 || s.Records[6].Version == "" || s.Records[6].Epoch != 1 {
		t.Errorf("the status is %+v", s)
	}
	n.outlastsAPowerCut(2)
}

func TestFiveOutlastAPowerCut(t *testing.T) { start(t, 5).outlastsAPowerCut(1) }

func (n *network) outlastsAPowerCut(gone int) {
	n.t.Helper()
	for _, node := range n.Records() {
		ct.Check(n.t, node.Kill())
	}
	for _, node := range n.Records()[gone:] {
		ct.Check(n.t, node.Restart(n.t.Context()))
	}
	n.works()
}

func TestANetworkThatLostItsQuorumRecovers(t *testing.T) {
	n := start(t, 5)
	old := n.Records()
	for _, node := range old {
		ct.Check(t, node.Kill())
	}
	for _, node := range old[2:] { // which can't catch up
		ct.Check(t, node.Restart(t.Context()))
	}
	ct.Must(n.Replace(t.Context(), old[0], "--rescue"))(t)
	n.works()
}

func TestAChangeWithTwoNodesGoneWaitsForARescue(t *testing.T) {
	n := start(t, 5)
	old, fresh := n.Records(), ct.Must(n.NewRecordNode(t.Context(), draftIn(n.Dir)))(t)
	ct.Check(t, errors.Join(old[0].Kill(), old[1].Kill()))
	n.run("network", "change", "--dir", n.Dir, "--remove", old[0].Addr, "--add", fresh.Card())
	ct.Check(t, fresh.Restart(t.Context()))
	n.approve(n.Dir, old[2:]...)
	ct.Eventually(t, stepTimeout, func() error { // with no quorum the status fails, and still says what to do
		said := n.try("network", "status", "--dir", n.Dir).Stdout
		return ct.Want(said+"says that it waits", strings.Contains(said, "until 4 of the 5 nodes of epoch 0 can hand the record over, and 3 can"), true)
	})
	for _, node := range old[2:] {
		n.run("record", "approve", "--dir", node.Dir, draftIn(n.Dir), "--rescue")
	}
	n.await(n.Dir, 1, 4, "start "+old[1].ID[:8])
	n.works()
}

func TestANewNodeAtAnOldAddressIsFound(t *testing.T) {
	n := start(t, 1)
	old, fresh := n.Records()[0], ct.Must(n.NewRecordNode(t.Context(), draftIn(n.Dir)))(t)
	invite := n.invite(n.Dir, "dave") // whose holder knows no relay
	n.run("network", "change", "--dir", n.Dir, "--remove", old.Addr, "--add", fresh.Card())
	ct.Check(t, fresh.Restart(t.Context()))
	n.approve(n.Dir, old)
	n.await(n.Dir, 1, 1, "switch off "+old.ID[:12]+", which has erased its key")
	ct.Fails(t, n.try("network", "change", "--dir", n.Dir, "--add", old.Card()), 2, "was removed from this network", "record init")
	ct.Check(t, fresh.Kill()) // and with it the quorum
	if said := n.try("network", "status", "--dir", n.Dir).Stdout; strings.Contains(said, "running until") || !strings.Contains(said, "which has erased its key") {
		t.Errorf("without a quorum, the status says:\n%s", said)
	}
	ct.Check(t, fresh.Restart(t.Context()))
	ct.Check(t, old.Kill())
	ct.Fails(t, n.try("network", "status", "--dir", old.Dir), 5, "has erased its key")
	ct.Fails(t, n.try("record", "run", "--dir", old.Dir, "--network", draftIn(n.Dir)), 5, "has erased its key")
	ct.Check(t, ct.Want("a restart says why it ends", strings.Contains(n.run("record", "run", "--dir", old.Dir).Stderr, "has erased its key"), true))
	n.approve(n.Dir, old) // as a late organisation does

	back := filepath.Join(n.Dir, "record-9")
	card := strings.TrimSpace(n.run("record", "init", "--dir", back, "--addr", old.Addr).Stdout)
	n.run("network", "change", "--dir", n.Dir, "--add", card)
	old.Command = []string{n.Binary, "record", "run", "--dir", back, "--network", draftIn(n.Dir)}
	ct.Check(t, old.Restart(t.Context()))
	n.approve(n.Dir, fresh)
	n.await(n.Dir, 2, 2, "")
	ct.Check(t, n.join(invite).Err())
}

func TestTheRootKeyIsRotatedAndLost(t *testing.T) {
	n := start(t, 5)
	backup, stolen, spare := filepath.Join(t.TempDir(), "net.tgz"), t.TempDir(), t.TempDir()
	n.run("network", "backup", "--dir", n.Dir, "--out", backup)
	n.run("network", "restore", "--dir", stolen, "--from", backup)
	unspent := n.invite(n.Dir, "dave")
	ct.Check(t, n.join(n.invite(stolen, "erin")).Err())

	// A draft that is not approved takes nothing, and one in its place needs a fourth node.
	n.run("network", "change", "--dir", n.Dir, "--faulty", "0")
	ct.Fails(t, n.try("network", "change", "--dir", n.Dir, "--new-key"), 2, "--instead")
	n.run("network", "change", "--dir", n.Dir, "--new-key", "--new-spare", spare, "--instead")
	n.approve(n.Dir, n.Records()[:3]...)
	n.await(n.Dir, 0, 5, "on 1 more")
	n.approve(n.Dir, n.Records()[3])
	n.await(n.Dir, 1, 5, "")

	ct.Fails(t, n.join(unspent), 1, "has since been replaced")
	thief := ct.Must(authority.Open(stolen))(t) // who signs without asking the network
	forged, _, err := thief.Invite(core.Invite{Role: core.User}, "mallory")
	ct.Check(t, err)
	ct.Fails(t, n.join(forged.String()), 1, "has since been replaced")
	ct.Fails(t, n.try("network", "withdraw", "--dir", stolen, "alice"), 1, "")
	ct.Fails(t, n.try("network", "change", "--dir", stolen, "--new-key"), 5, "neither the network's root key nor its spare")
	ct.Fails(t, n.try("network", "invite", "--dir", stolen, "--user", "mallory"), 5, "neither the network's root key nor its spare")
	ct.Check(t, n.join(n.invite(n.Dir, "frank")).Err())
	n.works()

	ct.Fails(t, n.try("network", "invite", "--dir", spare, "--user", "grace"), 2, "spare")
	n.run("network", "change", "--dir", spare, "--new-key")
	n.approve(spare, n.Records()[2:]...)
	n.await(spare, 2, 5, "")
	ct.Check(t, n.join(n.invite(spare, "grace")).Err())
}

func TestANodeComesBackFromAnOldBackup(t *testing.T) {
	n := start(t, 5)
	node, backup := n.Records()[4], filepath.Join(t.TempDir(), "record.tgz")
	n.run("record", "backup", "--dir", node.Dir, "--out", backup)
	ct.Must(n.Replace(t.Context(), n.Records()[0]))(t)
	ct.Check(t, errors.Join(node.Kill(), os.RemoveAll(node.Dir)))

	whole := ct.Must(os.ReadFile(backup))(t)
	ct.Check(t, os.WriteFile(backup+".cut", whole[:len(whole)-1], 0o600))
	ct.Fails(t, n.try("record", "restore", "--dir", node.Dir, "--from", backup+".cut"), 5, "no whole backup")
	ct.Fails(t, n.try("record", "restore", "--dir", n.Records()[3].Dir, "--from", backup), 5, "another key")
	n.run("record", "restore", "--dir", node.Dir, "--from", backup)
	ct.Check(t, node.Restart(t.Context()))
	n.await(n.Dir, 1, 5, "")
	ct.Check(t, n.Records()[1].Kill()) // so that every quorum needs it
	n.works()
}
