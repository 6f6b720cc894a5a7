package epochs_test

import (
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestLinksAndInvitesStayShortAndOutlastChanges(t *testing.T) {
	n := start(t, 1)
	newcomer := func() *cluster.User { return &cluster.User{Binary: n.Binary, Home: t.TempDir()} }
	linkFor := func(name string) string {
		added := n.alice.JSON(t.Context(), "add", n.delivery, "--to-link", name)
		return ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](added))(t).Links[0].Link
	}
	first, firstInvite, away := linkFor("North"), n.invite(n.Dir, "dave"), newcomer()
	ct.Receive(t, away, linkFor("East"), n.content)
	for range 3 {
		ct.Must(n.Replace(t.Context(), n.Records()[0]))(t)
	}
	last, invite := linkFor("South"), n.invite(n.Dir, "erin")
	if len(first) > 300 || len(last) > 300 || len(invite) > len(firstInvite) {
		t.Errorf("links have %d and then %d characters, and invites %d and %d", len(first), len(last), len(firstInvite), len(invite))
	}
	ct.Receive(t, newcomer(), first, n.content) // only its relays are left
	ct.Receive(t, away, last, n.content)
	ct.Check(t, n.join(invite).Err())

	shared := strings.TrimSpace(n.run("network", "invite", "--dir", n.Dir, "--volunteers", "club", "--count", "2").Stdout)
	dir := filepath.Join(t.TempDir(), "relay")
	n.run("relay", "init", shared, "--dir", dir, "--outbound-only", "--capacity", "10GB", "--uplink", "100Mbit")
	relay := n.Operator().Start(t.Context(), "relay", "run", "--dir", dir)
	defer relay.Kill()
	ct.Eventually(t, stepTimeout, func() error {
		listed := n.try("network", "status", "--dir", n.Dir, "--relays").Stdout
		return ct.Want("the invited relay is listed", strings.Contains(listed, "club"), true)
	})
}
