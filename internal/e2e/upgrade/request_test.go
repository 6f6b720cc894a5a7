package upgrade

import (
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAnUploadLinkNeedsOnlyAQuorumOfUpgradedRecordNodes(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Fixes), Relays: 3})
	l := &legacy{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob")}
	l.Install(ct.Binary(t))
	request := []string{"request", "North", "--max", "1MB"}
	ct.Fails(t, l.alice.Run(t.Context(), request...), 1, "older baton")

	ct.Check(t, l.Upgrade(t.Context(), l.Records()[1:]...))
	link := ct.Must(cluster.Last[struct{ Link string }](l.run(l.alice, request...)))(t).Link
	path, manifest := ct.Package(t, 3, 1e5, 1)
	north := &cluster.User{Binary: l.Binary, Home: filepath.Join(t.TempDir(), "north")}
	sent := ct.Must(cluster.Last[cluster.Transfer](l.run(north, "send", path, "--request", link)))(t)

	ct.Check(t, l.Upgrade(t.Context(), l.Records()[0]))
	ct.Check(t, l.Records()[1].Kill())
	ct.Receive(t, l.alice, sent.Delivery, manifest)
}
