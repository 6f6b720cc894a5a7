package views

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestWatchesAndEventsOfSeveralDeliveries(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, TimeScale: 60, Users: []string{"alice", "bob", "carol"}})
	alice := c.User("alice")

	t.Run("a send tells its id and its progress before it ends", func(t *testing.T) {
		source, _ := ct.Package(t, 0, 2_000_000, 1)
		lines := ct.Must(cluster.Lines[struct {
			Type, Delivery string
			Total          int64 `json:"total_bytes"`
		}](alice.JSON(t.Context(), "send", source, "--to", "carol", "--limit", "1MB")))(t)
		var measured bool
		for _, line := range lines {
			ct.Check(t, ct.Want("the delivery of "+line.Type, line.Delivery, lines[0].Delivery))
			measured = measured || line.Type == "progress" && line.Total > 0
		}
		ct.Check(t, errors.Join(ct.Want("the first", lines[0].Type, "offer"), ct.Want("progress", measured, true), ct.Want("the last", lines[len(lines)-1].Type, "handoff")))
	})

	t.Run("what expires first overtakes a download", func(t *testing.T) {
		source, _ := ct.Package(t, 0, 60_000_000, 2)
		long := run(t, alice, "send", source, "--to", "bob").Delivery
		script, told := hook(t)
		client := ct.Must(baton.Open(c.User("bob").Home))(t)
		defer client.Close()
		watch := c.User("bob").Start(t.Context(), "watch", "--from", "alice", "--out", t.TempDir(), "--limit", "200kB", "--every", "200ms", "--exec", script)
		ct.Eventually(t, patience, func() error {
			return ct.Want("bob", ct.Must(alice.Status(t.Context(), long))(t).Of(c.User("bob")), "receiving")
		})
		urgent := run(t, alice, "send", file(t, "urgent", "now"), "--to", "bob", "--expires", "1h").Delivery
		ct.Eventually(t, patience, func() error { return ct.Want("the events", told(), "arrived arrived received") })
		ct.Check(t, ct.Want("the urgent one", ct.Must(client.Status(t.Context(), urgent))(t).MyStanding, baton.Complete))
		ct.Eventually(t, patience, func() error {
			return ct.Want("tries of the long one", strings.Count(watch.Stderr(), "delivery "+long), 2)
		})
	})

	t.Run("the sender's watch posts to a secret address, and tells of a loss", func(t *testing.T) {
		var posts atomic.Int32
		tracker := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/secret" {
				posts.Add(1)
			}
		}))
		defer tracker.Close()
		script, told := hook(t)
		alice.Start(t.Context(), "watch", "--sent", "--every", "200ms", "--exec", script, "--webhook-file", file(t, "url", tracker.URL+"/secret\n"))
		count := func(event string, want int) {
			ct.Eventually(t, patience, func() error {
				return ct.Want(event+" in "+told(), len(slices.DeleteFunc(strings.Fields(told()), func(e string) bool { return e != event })), want)
			})
		}
		count("handed_off", 2) // the third was delivered before the watch began
		for _, relay := range c.Relays()[1:] {
			ct.Check(t, relay.Kill())
		}
		count("endangered", 2)
		ct.Eventually(t, patience, func() error { return ct.Want("the posts", int(posts.Load()), len(strings.Fields(told()))) })
	})
}
