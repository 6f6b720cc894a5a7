package upgrade

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestADeputyIsNamedAgainOnAReleasesRecordNodes(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Binary: buildRelease(t, format2Versions), Relays: 3, Records: 4, Users: []string{"alice", "bob", "dora"}})
	alice := *c.User("alice")
	alice.Binary = ct.Binary(t)
	path, _ := ct.Package(t, 0, 1000, 1)
	id := ct.Must(alice.Send(t.Context(), path, "bob"))(t).Delivery
	for _, verb := range []string{"add", "remove", "add"} {
		ct.Check(t, alice.Run(t.Context(), "deputy", verb, "dora").Err())
	}
	ct.Check(t, c.User("dora").Run(t.Context(), "cancel", id).Err())
}
