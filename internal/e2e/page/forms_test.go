package page

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// The tests in this file are of one rule: the page sends only what it shows.

func TestAnEditedTitleAndNoteAreTheOnesThatGo(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.fill("title", "For North")
	u.fill("note", "North pays less")
	u.stopMidway()
	u.click("Edit")
	u.click("bob")
	u.click("carol")
	u.fill("title", "For South")
	u.fill("note", "Welcome")
	u.finishEdit()
	u.see("Throw the upload away?")
	u.confirm("Cancel it and begin anew")
	u.see("It is safe to go offline")

	carol := u.network.User("carol")
	inbox := ct.Must(carol.Inbox(t.Context()))(t)
	ct.Check(t, ct.Want("carol's deliveries", len(inbox), 1))
	shown := carol.Run(t.Context(), "show", inbox[0].Delivery).Stdout
	if !strings.Contains(shown, "For South") || !strings.Contains(shown, "Welcome") || strings.Contains(shown, "North") {
		t.Fatalf("carol is shown:\n%s", shown)
	}
}

func TestAnEditOfASendThatWasResumedMeanwhileIsRefused(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.click("Edit")
	u.click("bob")
	u.click("carol")
	u.fill("limit", "")
	u.click("Transfers")
	u.click("Resume")
	u.count(".transfer[data-state=running]", 1)
	u.back()
	u.click("Send")
	u.seeIn("form .problem", "has been resumed")

	u.click("Transfers")
	u.count(".transfer", 1)
	u.click("Stop")
	u.see("Stopped")
	u.back()
	u.click("Send")
	u.see("It is safe to go offline")
	sent := u.only()
	ct.Check(t, errors.Join(ct.Want("the delivery", sent.Delivery, begun), ct.Want("bob", sent.Of(u.bob), "revoked")))
}

func TestResumeAsksIfAContactHasANewKey(t *testing.T) {
	u := newUpload(t)
	u.stopMidway()
	carol := u.network.User("carol")
	u.click("Contacts")
	u.click("Remove carol")
	u.confirm("Remove")
	u.fill("name", "bob")
	u.paste("id", carol.ID)
	u.click("Add contact")
	u.see("Replace this contact?")
	u.confirm("Replace")
	u.click("Transfers")
	u.click("Resume")
	u.seeIn(".transfer", "Failed", "bob", "another id")

	u.click("Edit")
	u.fill("limit", "")
	u.click("Send")
	u.see("It is safe to go offline")
	sent := u.only()
	ct.Check(t, errors.Join(ct.Want("the old key", sent.Of(u.bob), "revoked"), ct.Want("the new key", sent.Of(carol), "waiting")))
}

func TestAddGoesByTheContactsAsTheyAreNow(t *testing.T) {
	u := newUpload(t)
	dave := u.network.User("dave")
	u.begin("")
	u.see("It is safe to go offline")
	u.click(filepath.Base(u.source))
	u.click("Add")
	u.click("carol")
	for _, change := range [][]string{{"remove", "carol"}, {"remove", "dave"}, {"add", "carol", dave.ID}} {
		ct.Check(t, u.alice.Run(t.Context(), append([]string{"contact"}, change...)...).Err())
	}
	u.click("Add")
	u.seeIn("dialog .problem", "carol", "another id")
	u.confirm("Add")
	sent := u.only()
	ct.Check(t, errors.Join(ct.Want("the old key", sent.Of(u.network.User("carol")), ""), ct.Want("the new key", sent.Of(dave), "waiting")))
}

func TestANewDeliveryIsNoEditThatWasLeft(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.click("Edit")
	ct.Check(t, ct.Want("the path that is edited", u.value("File or folder to send"), u.source))
	u.click("Contacts")
	u.see("Your id")
	u.click("New delivery")
	ct.Check(t, ct.Want("the path of the new delivery", u.value("File or folder to send"), ""))
	u.source = treetest.Write(t, t.TempDir(), treetest.Files{"notes.txt": "notes"})
	u.begin("")
	u.see("It is safe to go offline")
	u.count(".transfer[data-state=stopped]", 1)
	ct.Check(t, ct.Want("the stopped upload", ct.Must(u.alice.Status(t.Context(), begun))(t).State, "uploading"))
}

func TestTheSameFilesWithOtherTermsLeaveTheFirstDelivery(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.fill("expires", "In 3 ")
	u.begin("")
	u.see("It is safe to go offline")
	first := u.only()
	u.begin("")
	u.seeIn(".transfer", "Failed", "another title, note or terms", "Make a second delivery")
	u.click("Edit")
	u.click("again")
	u.click("Send")
	u.count(".transfer[data-state=done]", 2)
	ct.Check(t, errors.Join(
		ct.Want("the deliveries", len(ct.Must(u.alice.Sent(t.Context()))(t)), 2),
		ct.Want("the first one's term", ct.Must(ct.Client(t, u.alice).Status(t.Context(), first.Delivery))(t).ExpiresSeconds, 3*86400)))
}

func (b *tab) back() { eval[bool](b, "history.back(), true") }
