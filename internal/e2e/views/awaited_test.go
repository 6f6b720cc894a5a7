package views

import (
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestListsJudgeWhatIsAwaitedAndTheNewest(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 4, TimeScale: 1})
		alice, bob := c.User("alice"), c.User("bob")
		for n := range uint64(6) {
			path, manifest := ct.Package(t, 0, 1000, n)
			if sent := ct.Must(alice.Send(t.Context(), path, "bob"))(t); n > 0 {
				ct.Receive(t, bob, sent.Delivery, manifest)
			}
			time.Sleep(2 * time.Second) // lists go by whole seconds
		}
		for user, list := range map[*cluster.User]string{alice: "sent", bob: "inbox"} {
			var got []string
			for _, row := range ct.Must(cluster.Lines[struct{ Delivery, Custody string }](user.JSON(t.Context(), list)))(t) {
				if row.Delivery != "" {
					got = append(got, row.Custody)
				}
			}
			if want := []string{"safe", "", "safe", "safe", "safe", "safe"}; !slices.Equal(got, want) {
				t.Errorf("%s shows %q, want %q", list, got, want)
			}
		}
	})
}
