package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"baton/internal/core/record"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/role/account"
)

func TestProofHoldsOfflineAndAgainstEveryChangedByte(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	source, want := ct.Package(t, 3, 100_000, 4)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob,carol", "--keep", "0"))(t)
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
	path := filepath.Join(t.TempDir(), "proof")
	ct.Check(t, c.User("alice").Run(t.Context(), "proof", sent.Delivery, "--out", path).Err())
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
	}

	stranger := c.Operator()
	verify := func(proof []byte) cluster.Result {
		ct.Check(t, os.WriteFile(path, proof, 0o600))
		return stranger.JSON(t.Context(), "verify", path, "--network", c.NetworkFile)
	}
	proof := ct.Must(os.ReadFile(path))(t)
	status := ct.Must(cluster.Last[cluster.Status](verify(proof)))(t)
	if status.Delivery != sent.Delivery || status.Root != sent.Root || status.State != "in_custody" ||
		status.Of(c.User("bob")) != "complete" || status.Of(c.User("carol")) != "waiting" {
		t.Errorf("the proof says %+v", status)
	}
	if _, err := os.Stat(stranger.Home); !os.IsNotExist(err) {
		t.Errorf("verify made a home: %v", err)
	}
	for _, damaged := range [][]byte{nil, proof[:len(proof)/2], append(bytes.Clone(proof), 0), bytes.Repeat([]byte{0x9f}, 100_000)} {
		ct.Fails(t, verify(damaged), 4, "no valid proof")
	}

	net := publicFileOf(t, c)
	genuine := account.Viewer{}.Status(ct.Must(record.VerifyProof(proof, net))(t))
	for at := range proof {
		changed := bytes.Clone(proof)
		changed[at] ^= 1 << (at % 8)
		if read, err := record.VerifyProof(changed, net); err == nil && !reflect.DeepEqual(account.Viewer{}.Status(read), genuine) {
			t.Fatalf("with byte %d changed, the proof says %+v", at, account.Viewer{}.Status(read))
		}
		if at%500 == 250 {
			ct.Fails(t, verify(changed), 4, "no valid proof")
		}
	}
}
