package page

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEditKeepsTheUploadAndChangesItsRecipients(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.click("Edit")
	u.click("bob")
	u.click("carol")
	u.fill("limit", "")
	u.click("Send")
	u.see("It is safe to go offline")
	u.count(".transfer", 1)
	sent := u.only()
	ct.Check(t, errors.Join(ct.Want("the delivery", sent.Delivery, begun), ct.Want("bob", sent.Of(u.bob), "revoked")))
	ct.Must(u.network.User("carol").Receive(t.Context(), begun, t.TempDir()))(t)
}

// Two holders die while the certificate waits for the record nodes.
func TestResumeMakesTheCopiesOfASendThatWasNeverSafe(t *testing.T) {
	u := newUpload(t)
	relays, records := u.network.Relays(), u.network.Records()[:2]
	each := func(nodes []*cluster.Node, do func(*cluster.Node) error) {
		for _, node := range nodes {
			ct.Check(t, do(node))
		}
	}
	u.begin("4MB")
	ct.Eventually(t, time.Minute, func() error {
		sent := ct.Must(u.alice.Sent(t.Context()))(t)
		return ct.Want("bob is named", len(sent) > 0 && sent[0].Of(u.bob) != "", true)
	})
	each(records, (*cluster.Node).Pause)
	u.see("Collecting the relays' receipts", "Held up")
	each(relays[1:], (*cluster.Node).Kill)
	each(records, (*cluster.Node).Resume)
	ct.Eventually(t, time.Minute, func() error { return ct.Want("the state", u.only().State, "in_custody") })
	u.click("Stop")
	u.see("Stopped")
	eval[bool](u.tab, `import("/api.js").then(({ get }) => get("deliveries")).then(Boolean)`) // which closes rows that need no more
	u.click("Resume")
	u.until(`document.querySelector(".transfer[data-state=done], .transfer .notice") !== null`)
	u.lack("safe to go offline")

	ct.Must(u.network.AddRelays(t.Context(), 2))(t)
	u.see("It is safe to go offline")
	ct.Check(t, ct.Want(fmt.Sprint("the copies of ", u.only().Delivery), ct.Must(u.alice.Custody(t.Context(), u.only().Delivery))(t).MinCopies, 3))
}
