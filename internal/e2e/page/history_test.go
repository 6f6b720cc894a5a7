package page

import (
	"os"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestThePageShowsTheHistoryAndWhoHasNotSigned(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol"}})
	path, want := ct.Package(t, 0, 1000, 1)
	send := func(to, title string) string {
		id := ct.Must(c.User("alice").Send(t.Context(), path, to, "--title", title))(t).Delivery
		ct.Receive(t, c.User("bob"), id, want)
		return id
	}
	send("bob", "Trailer")
	id := send("bob,carol", "Feature")
	receipts := func(name string) int {
		return strings.Count(string(ct.Must(os.ReadFile(b.download("History as CSV", name)))(t)), ",signed,record,bob,")
	}
	b.open(ct.StartUI(t, c.User("alice")).Link(t))
	b.click("Sent")
	b.see("Trailer", "Feature", "Not signed: carol")
	b.click("Only those not signed for")
	b.count(".deliveries tbody tr", 1)
	b.shoot("unsigned")
	ct.Check(t, ct.Want("the receipts of all deliveries", receipts("history.csv"), 2))
	b.click("Feature")
	b.click("Show history")
	b.seeIn(".history", "Added: carol", "Handed off", "Collected the key", "Signed the receipt", "On record")
	b.shoot("history")
	ct.Check(t, ct.Want("the receipts of one", receipts("history-"+id[:12]+".csv"), 1))
}
