package page

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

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

// The certificate is on record, though this home was never told so, and two of the three holders are dead.
func TestResumeMakesTheCopiesOfASendThatWasNeverSafe(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.resumeBlind(func() {
		u.syncList() // so that no file of the home is being replaced
		twin := &cluster.User{Binary: u.alice.Binary, Home: filepath.Join(t.TempDir(), "home")}
		ct.Check(t, os.CopyFS(twin.Home, os.DirFS(u.alice.Home)))
		ct.Check(t, ct.Want("the twin's delivery", ct.Must(twin.Send(t.Context(), u.source, "bob"))(t).Delivery, begun))
		for _, relay := range u.network.Relays()[1:] {
			ct.Check(t, relay.Kill())
		}
		// The list closes rows that need no more.
		eval[bool](u.tab, `import("/api.js").then(({ get }) => get("deliveries")).then(Boolean)`)
	})
	u.until(`document.querySelector(".transfer[data-state=done], .transfer .notice") !== null`)
	u.lack("safe to go offline")

	ct.Must(u.network.AddRelays(t.Context(), 2))(t)
	u.see("It is safe to go offline")
	ct.Check(t, ct.Want(fmt.Sprint("the copies of ", u.only().Delivery), ct.Must(u.alice.Custody(t.Context(), u.only().Delivery))(t).MinCopies, 3))
}

func TestMembersWhoAreEditedOutOfATeamCanBeEditedBackIn(t *testing.T) {
	u := newUpload(t)
	team := func(members ...string) {
		u.click("Add a team")
		u.fill("team", "Lab")
		for _, member := range members {
			u.click(member)
		}
		u.confirm("Add the team")
	}
	others := []*cluster.User{u.network.User("carol"), u.network.User("dave")}
	u.click("New delivery")
	u.paste("File or folder to send", u.source)
	u.fill("limit", "100kB")
	team("bob", "carol", "dave")
	u.click("Send")
	u.until(`document.querySelector(".transfer progress")?.value > 0`)
	awaitOnRecord(t, u.alice)
	begun := u.only().Delivery
	awaitStanding := func(want string) {
		for _, member := range others {
			ct.Eventually(t, stepTimeout, func() error {
				s, err := cluster.Last[struct {
					Mine string `json:"my_standing"`
				}](member.JSON(t.Context(), "status", begun))
				return errors.Join(err, ct.Want("the member", s.Mine, want))
			})
		}
	}
	edit := func(members ...string) {
		u.click("Stop")
		u.click("Edit")
		u.click("Remove Lab")
		team(members...)
	}
	awaitStanding("waiting")
	edit("bob")
	u.click("Send")
	awaitStanding("revoked")
	edit("bob", "carol", "dave")
	u.fill("limit", "")
	u.click("Send")
	u.see("It is safe to go offline")
	ct.Must(others[0].Receive(t.Context(), u.only().Delivery, t.TempDir()))(t)
}

func TestAnEditThatUnticksEveryRegionIsInEffect(t *testing.T) {
	t.Parallel()
	u := upload{tab: openBrowser(t), network: ct.Start(t, cluster.Options{Relays: 9, Records: 1})}
	u.alice = u.network.User("alice")
	u.source, _ = ct.Package(t, 3, 20e6, 1)
	u.open(ct.StartUI(t, u.alice).Link(t))
	u.click("New delivery")
	u.click("europe")
	u.stopMidway()
	u.click("Edit")
	u.click("europe")
	u.finishEdit()
	u.see("Throw the upload away?")
	u.confirm("Cancel it and begin anew")
	u.see("It is safe to go offline")
	u.click(filepath.Base(u.source))
	u.seeIn(".facts", "0 of 1")
	u.lack("Held only")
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
