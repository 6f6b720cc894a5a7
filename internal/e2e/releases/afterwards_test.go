package releases

// These tests ask about a delivery after it was received and its data has gone.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func onStage(t *testing.T, test func(*testing.T, stage)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) { test(t, newStage(t, 1)) })
}

// answer returns the last result of a command, which must succeed.
func answer[T any](t *testing.T, user *cluster.User, args ...string) T {
	t.Helper()
	return ct.Must(cluster.Last[T](user.JSON(t.Context(), args...)))(t)
}

// Bob's part of the record has Carol's new seat in the team but not Dave's, who signs for it.
func TestAFormerTeammateSeesThatItWasDelivered(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		id, manifest := s.send("--to-any", "post=bob,carol", "--keep", "2s")
		s.edit("revoke", id, "--to", "post")
		link := answer[baton.Handoff](t, s.alice, "add", id, "--to-link", "Editor").Links[0].Secret
		s.edit("add", id, "--to-any", "post=carol,dave")
		ct.Receive(t, s.User("bob"), link, manifest)
		ct.Receive(t, s.User("dave"), id, manifest)
		ct.AwaitRelease(t, s.alice, id)
		for _, name := range []string{"alice", "bob"} {
			ct.Check(t, ct.Want("its standing for "+name, answer[baton.Status](t, s.User(name), "status", id).Standing, baton.Delivered))
		}
	})
}

func TestAFileThatIsCutShortAfterTheReleaseIsNamed(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		reel := treetest.Write(t, filepath.Join(t.TempDir(), "reel"), treetest.Files{"cut": "aaaa", "other": "bbbb"})
		id, bob, out := ct.Must(s.alice.Send(t.Context(), reel, "bob", "--keep", "0"))(t).Delivery, s.User("bob"), t.TempDir()
		got := ct.Must(bob.Receive(t.Context(), id, out))(t)
		ct.AwaitRelease(t, s.alice, id)
		ct.Check(t, os.Truncate(filepath.Join(got.Path, "cut"), 2))
		ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out), 3, filepath.Join("reel", "cut"))
	})
}

func TestAReleasedDeliveryShowsThatItsSenderIsWithdrawn(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		id, manifest := s.send("--to", "bob", "--keep", "0")
		bob := s.User("bob")
		ct.Receive(t, bob, id, manifest)
		ct.AwaitRelease(t, bob, id)
		s.withdraw("alice")
		ct.Check(t, ct.Want("from_withdrawn", answer[baton.Status](t, bob, "status", id).FromWithdrawn, true))
	})
}

func TestListsShowAReceiptThatCameAfterTheRelease(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		id, _ := s.send("--to-any", "South=bob,carol", "--keep", "2s")
		carol, share := s.User("carol"), t.TempDir()
		ct.Check(t, carol.Run(t.Context(), "show", id).Err())
		ct.Must(s.User("bob").Receive(t.Context(), id, share))(t)
		ct.AwaitRelease(t, s.alice, id)
		time.Sleep(4 * time.Second)
		s.edit("sent") // both homes now remember the record
		ct.Must(carol.Inbox(t.Context()))(t)

		ct.Must(carol.Receive(t.Context(), id, share))(t)
		time.Sleep(22 * time.Second) // two rounds of merges
		for _, args := range [][]string{{"status", id}, {"sent"}} {
			team := answer[baton.Status](t, s.alice, args...).Recipients[0].Team
			hers := team[slices.IndexFunc(team, func(r baton.Recipient) bool { return r.Name == "carol" })]
			ct.Check(t, ct.Want("her state and key in "+args[0], fmt.Sprint(hers.State, " ", hers.Collected), "complete true"))
		}
		ct.Check(t, ct.Want("her state in her inbox", answer[baton.Status](t, carol, "inbox").Mine, baton.Complete))
	})
}

func TestAGuestMayAskForTheCustodyOfAReleasedDelivery(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		path, manifest := ct.Package(t, 0, 1000, 1)
		sent := answer[baton.Handoff](t, s.alice, "send", path, "--to-link", "North", "--keep", "0")
		guest := &cluster.User{Home: filepath.Join(t.TempDir(), "home"), Binary: s.Binary, Host: cluster.NewHost()}
		ct.Receive(t, guest, sent.Links[0].Secret, manifest)
		ct.AwaitRelease(t, guest, sent.Delivery.String())
		ct.Check(t, guest.Run(t.Context(), "custody", sent.Delivery.String()).Err())
	})
}

// The first send hands off, and then fails, because the folder for its hash list has gone.
func TestAgainSendsAnewThoughTheFirstSendFailedAfterItsHandoff(t *testing.T) {
	onStage(t, func(t *testing.T, s stage) {
		path, manifest := ct.Package(t, 0, 4e6, 1)
		bob, lists := s.User("bob"), filepath.Join(t.TempDir(), "lists")
		ct.Check(t, os.Mkdir(lists, 0o700))
		sending := s.alice.Start(t.Context(), "send", path, "--to", "bob", "--keep", "0", "--limit", "1MB", "--mhl", filepath.Join(lists, "film.mhl"))
		time.Sleep(2 * time.Second)
		ct.Check(t, os.Remove(lists))
		ct.Check(t, os.WriteFile(lists, nil, 0o600))
		ct.Fails(t, sending.Wait(), 5, "film.mhl")
		id := ct.Must(s.alice.Sent(t.Context()))(t)[0].Delivery
		ct.Receive(t, bob, id, manifest)
		ct.AwaitRelease(t, s.alice, id)
		ct.Receive(t, bob, ct.Must(s.alice.Send(t.Context(), path, "bob", "--again"))(t).Delivery, manifest)
	})
}
