package page

import (
	"os"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// An upload is one browser that sends one folder to bob, on its own cluster.
type upload struct {
	*tab
	network    *cluster.Cluster
	alice, bob *cluster.User
	source     string
}

func newUpload(t *testing.T) upload {
	t.Parallel()
	u := upload{tab: openBrowser(t)}
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice", "bob", "carol", "dave"}})
	u.network, u.alice, u.bob = c, c.User("alice"), c.User("bob")
	u.source, _ = ct.Package(t, 3, 20e6, 1)
	u.open(ct.StartUI(t, u.alice).Link(t))
	return u
}

func (u upload) begin(limit string) {
	u.click("New delivery")
	u.paste("File or folder to send", u.source)
	u.fill("limit", limit)
	u.click("bob")
	u.click("Send")
}

// stopMidway leaves an unfinished upload, and returns its delivery.
func (u upload) stopMidway() string {
	u.begin("200kB")
	return u.stopOnceNamed()
}

// stopOnceNamed stops the only upload when it has begun and its recipients are on record, and returns its delivery.
func (u upload) stopOnceNamed() string {
	u.until(`document.querySelector(".transfer progress")?.value > 0`)
	awaitOnRecord(u.t, u.alice)
	ct.Eventually(u.t, stepTimeout, func() error { return ct.Want("its recipients are on record", len(u.only().Recipients) > 0, true) })
	u.click("Stop")
	u.see("Stopped")
	return u.only().Delivery
}

// awaitOnRecord waits for the sender's first delivery, whose bytes may move before the record nodes confirm it.
func awaitOnRecord(t testing.TB, sender *cluster.User) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("the number of deliveries", len(ct.Must(sender.Sent(t.Context()))(t)), 1)
	})
}

func (u upload) only() cluster.Status {
	u.t.Helper()
	sent := ct.Must(u.alice.Sent(u.t.Context()))(u.t)
	ct.Check(u.t, ct.Want("the number of deliveries", len(sent), 1))
	return sent[0]
}

// resumeBlind is a click on Resume in a page that has not seen what happened meanwhile.
func (u upload) resumeBlind(meanwhile func()) {
	u.click("Contacts")
	u.see("Your id")
	meanwhile()
	eval[bool](u.tab, `import("/api.js").then(({ post }) => post("transfers/1/resume")).then(Boolean)`)
	u.click("Transfers")
}

func (u upload) settle() {
	u.count(".transfer", 1) // a page that is not drawn yet has no busy row either
	u.until(`!document.querySelector(".transfer:is([data-state=stopped], [data-state=queued], [data-state=running])")`)
}

func TestACancelledUploadStaysCancelled(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.resumeBlind(func() { ct.Check(t, u.alice.Run(t.Context(), "cancel", begun).Err()) })
	u.settle()
	ct.Check(t, ct.Want("its state", u.only().State, "cancelled"))
	u.see("Cancelled")
	u.until(`!document.body.innerText.includes("Resume")`)
}

func TestASendAtAnotherSpeedTakesOverItsRow(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.begin("")
	u.see("It is safe to go offline")
	u.click("Transfers")
	ct.Check(t, ct.Want("the number of rows", eval[int](u.tab, `document.querySelectorAll(".transfer").length`), 1))
	ct.Check(t, ct.Want("the delivery", u.only().Delivery, begun))
}

func TestResumeSendsNothingThatWasDeliveredMeanwhile(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.resumeBlind(func() {
		ct.Must(u.alice.Send(t.Context(), u.source, "bob"))(t)
		ct.Must(u.bob.Receive(t.Context(), begun, t.TempDir()))(t)
	})
	u.settle()
	u.seeIn(".transfer[data-state=done]", "Every recipient has signed")
	ct.Check(t, ct.Want("the delivery", u.only().Delivery, begun))
}

func TestResumeDoesNotCallALostDeliverySafe(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.resumeBlind(func() {
		ct.Must(u.alice.Send(t.Context(), u.source, "bob"))(t)
		for _, relay := range u.network.Relays() {
			ct.Check(t, relay.Kill())
			for _, lot := range relay.Files(begun + "-*") {
				ct.Check(t, os.Remove(lot))
			}
			ct.Check(t, u.network.Operator().Run(t.Context(), "relay", "restore", "--dir", relay.Dir).Err())
			ct.Check(t, relay.Restart(t.Context()))
		}
	})
	u.click("Speed")
	u.fill("limit", "")
	u.confirm("Change")
	u.see("It is safe to go offline")
	ct.Check(t, ct.Want("its copies", ct.Must(u.alice.Custody(t.Context(), u.only().Delivery))(t).MinCopies, 3))
	ct.Must(u.bob.Receive(t.Context(), begun, t.TempDir()))(t)
}
