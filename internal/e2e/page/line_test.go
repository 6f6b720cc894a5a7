package page

import (
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestASendThatWaitsForRoomShowsItsPlaceInLine(t *testing.T) {
	t.Parallel()
	u := upload{tab: openBrowser(t)}
	c := ct.Start(t, cluster.Options{Relays: 3, Capacity: 20e6})
	u.alice, u.bob = c.User("alice"), c.User("bob")
	u.source, _ = ct.Package(t, 3, 10e6, 1)
	earlier := ct.Must(u.bob.Send(t.Context(), u.source, "alice"))(t).Delivery
	u.open(ct.StartUI(t, u.alice).Link(t))
	u.begin("")
	u.see("Number 1 in line")
	ct.Check(t, u.bob.Run(t.Context(), "cancel", earlier).Err())
	u.see("It is safe to go offline")
}
