package houses

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAPortableSendRefusesNamesBeforeTheUpload(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		alice, ctx := ct.Start(t, cluster.Options{Relays: 3}).User("alice"), t.Context()
		reel := filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"reel/mix.wav": "1", "reel/Mix.txt": "2", "reel/mix.txt": "3", "reel/TC 01:00.txt": "4", "reel/aux.txt": "5"}), "reel")
		send := []string{"send", reel, "--to", "bob", "--portable"}
		for _, args := range [][]string{send, append(send, "--dry-run")} {
			ct.Fails(t, alice.Run(ctx, args...), 5, "TC 01:00.txt: Windows does not allow :", "the same name as reel/Mix.txt", "aux.txt: Windows reserves", "--exclude")
		}
		_, err := ct.Client(t, alice).Send(alice.Context(ctx), baton.SendOptions{Paths: []string{reel}, To: baton.Who{Links: []string{"North"}}, Portable: true})
		ct.Check(t, ct.Want("Go's send is refused", errors.Is(err, baton.ErrLocal), true))
		ct.Check(t, ct.Want("the deliveries that were begun", len(ct.Must(alice.Sent(ctx))(t)), 0))
		ct.Check(t, alice.Run(ctx, append(send, "--exclude", "*.txt")...).Err())
	})
}

func TestAPortableSendRefusesTheLinksThatWouldTravel(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		alice, ctx := ct.Start(t, cluster.Options{Relays: 3}).User("alice"), t.Context()
		reel := filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"reel/v2.mov": "1", "lut": "2"}), "reel")
		ct.Check(t, errors.Join(os.Symlink("v2.mov", filepath.Join(reel, "latest")), os.Symlink("../lut", filepath.Join(reel, "look"))))
		send := func(flags ...string) cluster.Result {
			return alice.Run(ctx, append([]string{"send", reel, "--to", "bob", "--portable"}, flags...)...)
		}
		ct.Fails(t, send("--keep-links"), 5, "latest: Windows makes symbolic links only", "look: Windows makes symbolic links only")
		ct.Check(t, send("--follow-links", "--exclude", "latest").Err())
	})
}

func TestAFailedReceiveTellsTheSenderWhy(t *testing.T) {
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3}), t.Context()
		alice, bob := c.User("alice"), c.User("bob")
		id := ct.Must(alice.Send(ctx, filepath.Join(treetest.Write(t, t.TempDir(), treetest.Files{"reel/a": "1"}), "reel"), "bob"))(t).Delivery
		line := func() baton.Recipient {
			return ct.Must(ct.Client(t, alice).Status(alice.Context(ctx), id))(t).Recipients[0]
		}
		taken := treetest.Write(t, t.TempDir(), treetest.Files{"reel/a": "other"})
		for out, why := range ct.InOrder(map[string]baton.Reason{taken: baton.ReasonInTheWay, filepath.Join(taken, "reel", "a", "below"): baton.ReasonFolder}) {
			ct.Fails(t, bob.Run(ctx, "receive", id, "--out", out), 5)
			ct.Check(t, ct.Want("the reason", line().Reason, why))
			if status := alice.Run(ctx, "status", id).Stdout; !strings.Contains(status, "failed: "+line().ReasonText) {
				t.Errorf("the sender sees:\n%s", status)
			}
			ct.Check(t, ct.Want("the reason in the log", ct.Must(cluster.Last[baton.LogEntry](alice.JSON(ctx, "log", id)))(t).Reason, why))
			for _, args := range [][]string{{"log"}, {"log", "--csv"}} {
				if log := alice.Run(ctx, args...).Stdout; !strings.Contains(log, line().ReasonText) {
					t.Errorf("%s gives no reason:\n%s", args, log)
				}
			}
		}
		ct.Must(bob.Receive(ctx, id, t.TempDir()))(t)
		if signed := line(); signed.State != baton.Complete || signed.Reason != "" {
			t.Errorf("after the receipt the sender sees %+v", signed)
		}
	})
}
