package releases

import (
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

// The other links are sound, so edits have their quorum and the two nodes merge through the rest.
func TestATermEndsThoughANodeIsDownAndOneCannotDialAnother(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, 1)
		nodes := s.Records()
		ct.Check(t, nodes[4].Kill())
		nodes[1].Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
			return map[*memnet.Host]memnet.Verdict{nodes[0].Host: memnet.Reject}[caller]
		})
		ct.Check(t, nodes[1].Restart(t.Context())) // which ends the connections that were open
		time.Sleep(25 * time.Second)
		id, _ := s.send("--to", "bob", "--expires", "5s")
		ct.Eventually(t, time.Minute, func() error { return ct.Want("released", s.status(id).Released, true) })
		ct.Fails(t, s.User("bob").Run(t.Context(), "receive", id, "--out", t.TempDir(), "--timeout", "30s"), 3)
	})
}

func TestNoLaterReadShowsALaterExpiry(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, 1)
		for i, node := range s.Records() { // so that each timestamps at another time
			node.Host.SetLine(memnet.Line{Delay: time.Duration(1+7*i) * time.Millisecond})
		}
		for range 20 {
			id, _ := s.send("--to", "bob", "--expires", "30d")
			s.edit("expire", id, "--expires", "30d")
			var last time.Time
			for read := range 6 {
				shown := ct.Must(time.Parse(time.RFC3339Nano, s.status(id).Expires))(t)
				if read > 0 && shown.After(last) {
					t.Fatalf("it was to expire at %s, and a later read shows %s", last, shown)
				}
				last = shown
				s.Records()[read%5].Host.SetLine(memnet.Line{Delay: time.Duration(1+7*((read+3)%5)) * time.Millisecond})
			}
		}
	})
}

// Bob has signed, and is revoked just as --keep runs out. Either the data stays, or the revocation fails.
func TestARevocationThatSucceedsKeepsTheData(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, 180)              // so that the download's lease ends after 15 s, before the keep does
		for i, node := range s.Records() { // without delays, no vote could fall between two others
			node.Host.SetLine(memnet.Line{Delay: time.Duration(10+5*i) * time.Millisecond})
		}
		var revoked, refused int
		for pause := 15400 * time.Millisecond; refused < 10; pause += 15 * time.Millisecond {
			id, manifest := s.send("--to", "bob", "--keep", "16s")
			ct.Receive(t, s.User("bob"), id, manifest)
			time.Sleep(pause)
			if s.alice.Run(t.Context(), "revoke", id, "--to", "bob").Code != 0 {
				refused++
				continue
			}
			revoked++
			if time.Sleep(2500 * time.Millisecond); s.status(id).Released {
				t.Fatalf("a revocation %s after the receipt succeeded, and the data was deleted", pause)
			}
			s.edit("cancel", id)
		}
		if t.Logf("%d revocations came in time", revoked); revoked == 0 {
			t.Fatal("so the test has missed the moment")
		}
	})
}

func TestAWaitForADeliveryThatHasEndedExitsWith3(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		s := newStage(t, 1)
		cancelled, _ := s.send("--to", "bob")
		expired, _ := s.send("--to", "bob", "--expires", "1s")
		s.edit("cancel", cancelled)
		ct.Eventually(t, 90*time.Second, func() error { return ct.Want("the state", s.status(expired).State, "expired") })
		for _, id := range []string{cancelled, expired} {
			ct.Fails(t, s.alice.Run(t.Context(), "status", id, "--wait", "--timeout", "1m"), 3)
		}
	})
}
