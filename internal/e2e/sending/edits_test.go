package sending

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEditsAtOnceAreAllInEffect(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}}), t.Context()
	alice := c.User("alice")
	laptop := &cluster.User{Binary: alice.Binary, Home: filepath.Join(t.TempDir(), "home")}
	ct.Check(t, os.CopyFS(laptop.Home, os.DirFS(alice.Home)))
	edits := []struct {
		args     string
		inEffect func(cluster.Status) bool
	}{
		{"expire --expires 30d", func(s cluster.Status) bool {
			at, _ := time.Parse(time.RFC3339, s.Expires)
			return time.Until(at) > 29*24*time.Hour
		}},
		{"expire --keep 7d", func(s cluster.Status) bool { return s.KeepSeconds == 7*24*3600 }},
		{"add --to carol", func(s cluster.Status) bool { return s.Of(c.User("carol")) == "waiting" }},
		{"revoke --to bob", func(s cluster.Status) bool { return s.Of(c.User("bob")) == "revoked" }},
		{"cancel", func(s cluster.Status) bool { return s.State == "cancelled" }},
	}
	// Both terms at once is the closest race, so it is run more often.
	pairs := [][2]int{{0, 1}, {0, 1}, {0, 1}, {0, 1}, {0, 1}}
	for i := range edits {
		for j := i; j < len(edits); j++ {
			pairs = append(pairs, [2]int{i, j})
		}
	}
	for round, pair := range pairs {
		path, _ := ct.Package(t, 0, 1000, uint64(round))
		id := ct.Must(alice.Send(ctx, path, "bob", "--expires", "1h"))(t).Delivery
		var runs [2]cluster.Result
		var group sync.WaitGroup
		for i, user := range []*cluster.User{alice, laptop} {
			group.Go(func() { runs[i] = user.Run(ctx, append(strings.Fields(edits[pair[i]].args), id)...) })
		}
		group.Wait()
		status := ct.Must(alice.Status(ctx, id))(t)
		for i, run := range runs {
			what := fmt.Sprintf("%q beside %q", edits[pair[i]].args, edits[pair[1-i]].args)
			if run.Code == 0 && !edits[pair[i]].inEffect(status) {
				t.Errorf("%s exits 0 and is lost: %+v", what, status)
			} else if run.Code != 0 && status.State != "cancelled" {
				t.Errorf("%s: %v", what, run.Err())
			}
		}
	}
}

func TestByDefaultTheDataOutlastsTheLastReceipt(t *testing.T) {
	t.Parallel()
	c, ctx := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol"}}), t.Context()
	alice, bob := c.User("alice"), c.User("bob")
	path, want := ct.Package(t, 0, 1000, 1)
	id := ct.Must(alice.Send(ctx, path, "bob"))(t).Delivery
	ct.Receive(t, bob, id, want)
	ct.Check(t, ct.Want("the grace", ct.Must(alice.Status(ctx, id))(t).KeepSeconds, 24*3600))
	ct.Check(t, ct.Want("status shows its end", strings.Contains(alice.Run(ctx, "status", id).Stdout, "\nkept until "), true))
	ct.Receive(t, bob, id, want)
	ct.Check(t, alice.Run(ctx, "add", id, "--to", "carol").Err())
	ct.Receive(t, c.User("carol"), id, want)

	ct.Check(t, alice.Run(ctx, "cancel", id).Err())
	ct.Eventually(t, time.Minute, func() error {
		status := ct.Must(alice.Status(ctx, id))(t)
		return ct.Want("the end", fmt.Sprint(status.State, " ", status.Released), "delivered true")
	})
}

func TestADownloadOutlastsTheExpiry(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c, ctx := ct.Start(t, cluster.Options{Relays: 3, Records: 1}), t.Context()
		alice, bob := c.User("alice"), c.User("bob")
		path, want := ct.Package(t, 0, 12e6, 1)
		id := ct.Must(alice.Send(ctx, path, "bob"))(t).Delivery
		var got cluster.Transfer
		out, received := t.TempDir(), make(chan error, 1)
		go func() {
			var err error
			got, err = bob.Receive(ctx, id, out, "--limit", "1MB")
			received <- err
		}()
		ct.Eventually(t, time.Minute, func() error {
			return ct.Want("bob has begun", ct.Must(alice.Status(ctx, id))(t).Recipients[0].Percent > 0, true)
		})
		ct.Check(t, alice.Run(ctx, "expire", id, "--expires", "1s").Err())
		ct.Check(t, <-received)
		ct.Check(t, want.Check(got.Path))
		ct.AwaitRelease(t, alice, id)
	})
}
