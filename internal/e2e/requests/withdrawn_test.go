package requests

import (
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func (s studio) withdraw(name string) {
	ct.Check(s.t, s.Operator().Run(s.t.Context(), "network", "withdraw", "--dir", s.Dir, name).Err())
}

func TestAHouseCancelsAfterTheMakersWithdrawalUnlessItIsWithdrawnToo(t *testing.T) {
	inStudio(t, cluster.Options{Users: []string{"alice", "bob", "carol"}}, func(t *testing.T, s studio) {
		path, _ := ct.Package(t, 0, 1000, 1)
		north, carol := s.house(), s.User("carol")
		first := last[struct{ Delivery string }](t, north, send(path, s.request("North", "--team", "bob"))...).Delivery
		second := last[struct{ Delivery string }](t, carol, send(path, s.request("Carol", "--team", "bob"))...).Delivery
		s.withdraw("alice")
		s.withdraw("carol")
		ct.Check(t, north.Run(t.Context(), "cancel", first).Err())
		ct.Fails(t, s.User("bob").Run(t.Context(), "receive", first, "--out", t.TempDir()), 3, "cancelled")
		if carol.Run(t.Context(), "cancel", second).Err() == nil || last[baton.Status](t, s.User("bob"), "status", second).Cancelled {
			t.Error("a withdrawn key has cancelled a delivery")
		}
	})
}

func TestAWithdrawalEndsAMembersUploadByALink(t *testing.T) {
	inStudio(t, cluster.Options{Users: []string{"alice", "carol"}, TimeScale: 20}, func(t *testing.T, s studio) {
		path, _ := ct.Package(t, 0, 5e6, 1)
		sending, id := s.beginSlowly(s.User("carol"), path, s.request("Carol"))
		s.withdraw("carol")
		ct.Fails(t, sending.Wait(), 3, "withdrawn")
		time.Sleep(30 * time.Second)
		if status := last[baton.Status](t, s.alice, "status", id.String()); !status.Released {
			t.Errorf("the upload is %s", status.State)
		}
	})
}

func TestAWithdrawnColleagueIsLeftOutOfAnUpload(t *testing.T) {
	inStudio(t, cluster.Options{Users: []string{"alice", "bob", "carol"}}, func(t *testing.T, s studio) {
		path, files := ct.Package(t, 0, 1000, 1)
		north, link := s.house(), s.request("North", "--team", "bob,carol")
		s.withdraw("carol")
		sent := north.Run(t.Context(), send(path, link)...)
		if sent.Err() != nil || !strings.Contains(sent.Stderr, "is left out") {
			t.Fatalf("the send gives %v: %s", sent.Err(), sent.Stderr)
		}
		ct.Check(t, north.Run(t.Context(), send(path, link)...).Err())
		ct.Receive(t, s.User("bob"), last[baton.Status](t, north, "sent").Delivery.String(), files)
		s.wantState(baton.RequestSpent)
		ct.Fails(t, s.alice.Run(t.Context(), "request", "South", "--max", "1MB", "--team", "carol"), 2, "withdrawn")
	})
}
