package page

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// The certificate is on record, though this home was never told so, and two of the three holders are dead.
func TestResumeMakesTheCopiesOfASendThatWasNeverSafe(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.resumeBlind(func() {
		twin := &cluster.User{Binary: u.alice.Binary, Home: filepath.Join(t.TempDir(), "home")}
		ct.Check(t, os.CopyFS(twin.Home, os.DirFS(u.alice.Home)))
		ct.Check(t, ct.Want("the twin's delivery", ct.Must(twin.Send(t.Context(), u.source, "bob"))(t).Delivery, begun))
		for _, relay := range u.network.Relays()[1:] {
			ct.Check(t, relay.Kill())
		}
		// The list closes rows that need no more.
		eval[bool](u.tab, `import("/api.js").then(({ get, post }) => post("transfers/1/limit").then(() => get("deliveries"))).then(Boolean)`)
	})
	u.until(`document.querySelector(".transfer[data-state=done], .transfer .notice") !== null`)
	u.lack("safe to go offline")

	ct.Must(u.network.AddRelays(t.Context(), 2))(t)
	u.see("It is safe to go offline")
	ct.Check(t, ct.Want(fmt.Sprint("the copies of ", u.only().Delivery), ct.Must(u.alice.Custody(t.Context(), u.only().Delivery))(t).MinCopies, 3))
}

func TestASlowSendGoesOnAtAnotherSpeed(t *testing.T) {
	u := newUpload(t)
	u.begin("2kB")
	u.see("Uploading")
	awaitOnRecord(t, u.alice)
	for _, limit := range []string{"3kB", "20kB"} {
		u.click("Speed")
		u.fill("limit", limit)
		u.confirm("Change")
		u.seeIn(".transfer[data-state=running]", "at most "+strings.TrimSuffix(limit, "kB")+" kB/s", "Uploading")
	}
	u.click("Stop")
	u.see("Stopped")
	u.lack("warning")
	u.click("Resume")
	u.seeIn(".transfer[data-state=running]", "Uploading")
}
