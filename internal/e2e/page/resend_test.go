package page

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func (u upload) status(id string) cluster.Status {
	return ct.Must(u.alice.Status(u.t.Context(), id))(u.t)
}

func (u upload) run(args ...string) { ct.Check(u.t, u.alice.Run(u.t.Context(), args...).Err()) }

// other returns the one delivery beside id.
func (u upload) other(id string) cluster.Status {
	u.t.Helper()
	sent := slices.DeleteFunc(ct.Must(u.alice.Sent(u.t.Context()))(u.t), func(s cluster.Status) bool { return s.Delivery == id })
	ct.Check(u.t, ct.Want("the number of other deliveries", len(sent), 1))
	return sent[0]
}

// finishEdit sends the open form at full speed.
func (u upload) finishEdit() {
	u.fill("limit", "")
	u.click("Send")
}

func (u upload) changeSource() {
	ct.Check(u.t, os.WriteFile(filepath.Join(u.source, "late.txt"), []byte("late"), 0o600))
}

func TestAnEditAsksBeforeItThrowsAnUploadAway(t *testing.T) {
	u := newUpload(t)
	team := mishaps{tab: u.tab}.addTeam
	u.click("New delivery")
	team("Lab", "carol")
	begun := u.stopMidway()
	for _, c := range []struct {
		edit func()
		why  string
	}{
		{func() { u.click("europe") }, "regions or volunteers"},
		{func() { u.fill("title", "Reel 2") }, "the title"},
		{func() { u.click("Remove Lab"); u.click("bob"); team("Lab", "bob", "carol") }, "names bob already"},
		{func() { u.click("Remove Lab"); team("Grade", "carol") }, "names carol already"},
	} {
		u.click("Transfers")
		u.click("Edit")
		u.see("Edit a send")
		c.edit()
		u.finishEdit()
		u.seeIn("dialog", "Throw the upload away?", c.why, "would be cancelled")
		u.shoot("needs-a-new-upload")
		u.confirm("Close")
		ct.Check(t, ct.Want("the upload", u.only().State, "uploading"))
	}
	u.click("Send")
	u.see("Throw the upload away?")
	u.confirm("Cancel it and begin anew")
	u.see("It is safe to go offline")
	u.count(".transfer", 1)
	ct.Check(t, ct.Want("the first upload", u.status(begun).State, "cancelled"))
	ct.Must(u.network.User("carol").Receive(t.Context(), u.other(begun).Delivery, t.TempDir()))(t)
}

func TestAnEditChangesOnlyWhatTheUserHasChanged(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.click("carol")
	u.fill("expires", "In 1 day")
	begun := u.stopMidway()
	u.click("Edit")
	u.see("Edit a send")
	u.run("revoke", begun, "--to", "carol") // while the form shows her
	u.run("expire", begun, "--expires", "0")
	u.click("dave")
	u.fill("keep", "Keep for 7 days")
	u.fill("limit", "200kB")
	u.click("Send")
	u.seeIn(".transfer[data-state=running]", "Uploading")

	u.click("Stop")
	u.click("Edit")
	ct.Check(t, ct.Want("the form's terms", u.value("keep")+" "+u.value("expires"), "604800 0"))
	u.click("dave")
	u.finishEdit()
	u.see("It is safe to go offline")
	sent := u.only()
	ct.Check(t, errors.Join(ct.Want("the delivery", sent.Delivery, begun), ct.Want("its keep", sent.KeepSeconds, 7*86400), ct.Want("bob", sent.Of(u.bob), "waiting"),
		ct.Want("carol", sent.Of(u.network.User("carol")), "revoked"), ct.Want("dave", sent.Of(u.network.User("dave")), "revoked")))
	u.click(filepath.Base(u.source))
	u.seeIn(".standing", "There is no deadline")
}

func TestAGroupInAnEditUndoesNoRevocation(t *testing.T) {
	u := newUpload(t)
	u.run("group", "add", "crew", "carol", "dave")
	u.click("New delivery")
	u.click("carol")
	begun := u.stopMidway()
	u.run("revoke", begun, "--to", "carol")
	u.click("Edit")
	u.click("@crew")
	u.finishEdit()
	u.seeIn(".problem", "have revoked carol, who is in a group")
	ct.Check(t, ct.Want("carol", u.only().Of(u.network.User("carol")), "revoked"))
	u.click("carol")
	u.click("Send")
	u.see("It is safe to go offline")
	ct.Check(t, ct.Want("carol, once she is ticked", u.only().Of(u.network.User("carol")), "waiting"))
}

func TestAnEditOutlastsAChangeOfTheFiles(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.changeSource()
	u.click("Edit")
	u.click("carol")
	u.fill("keep", "Keep for 7 days")
	u.finishEdit()
	u.see("It is safe to go offline")
	now := u.other(begun)
	ct.Check(t, errors.Join(ct.Want("the first upload", u.status(begun).State, "cancelled"),
		ct.Want("the keep", now.KeepSeconds, 7*86400), ct.Want("carol", now.Of(u.network.User("carol")), "waiting")))
}

// Carol is ticked in the form, and dave is added to the first upload in another way.
func TestAnUploadThatBeginsAnewIsForThoseWhomThePageSays(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.run("add", begun, "--to", "dave")
	u.changeSource()
	u.click("Edit")
	u.click("carol")
	u.finishEdit()
	u.see("It is safe to go offline")
	now := u.other(begun)
	ct.Check(t, errors.Join(ct.Want("carol", now.Of(u.network.User("carol")), "waiting"), ct.Want("dave", now.Of(u.network.User("dave")), "")))
	u.seeIn(".warnings", "the new one is not for dave until")
	u.until(`!document.querySelector(".transfer .to").textContent.includes("dave")`)
}

func TestAnUploadThatBeginsAnewNamesTheRevokedWhomItLeavesOut(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.run("send", u.source, "--to", "carol")
	u.run("revoke", u.other(begun).Delivery, "--to", "carol")
	u.changeSource()
	u.click("Edit")
	u.click("carol")
	u.finishEdit()
	u.see("It is safe to go offline")
	u.seeIn(".warnings", "have revoked carol", "the new delivery is not for them")
	sent := ct.Must(u.alice.Sent(t.Context()))(t)
	ct.Check(t, errors.Join(ct.Want("the deliveries", len(sent), 3), ct.Want("carol", sent[len(sent)-1].Of(u.network.User("carol")), "")))
}

func TestChangedFilesDoNotGoToOneWhoWasEditedOut(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.changeSource()
	u.click("Edit")
	u.click("bob")
	u.click("carol")
	u.finishEdit()
	u.seeIn(".problem", "can't go on with its delivery")
	u.click("Edit")
	u.finishEdit()
	u.see("Throw the upload away?")
	u.confirm("Cancel it and begin anew")
	u.see("It is safe to go offline")
	now := u.other(begun)
	ct.Check(t, errors.Join(ct.Want("its recipients", len(now.Recipients), 1), ct.Want("carol", now.Of(u.network.User("carol")), "waiting")))
}

func TestARefusedSendOffersTheNextStep(t *testing.T) {
	u := newUpload(t)
	begun := u.stopMidway()
	u.click("New delivery")
	u.fill("title", "Reel 2")
	u.begin("")
	u.seeIn(".problem", "already sent these files to these people")
	u.lack("--title")
	u.count(`a.button[href="#/sent/`+begun+`"]`, 1)
	u.shoot("other-terms")
	u.click("Make a second delivery")
	u.see("It is safe to go offline", "until you choose Cancel delivery on its page")
	ct.Check(t, ct.Want("the stopped upload", u.status(begun).State, "uploading"))

	u.run("revoke", u.other(begun).Delivery, "--to", "bob")
	u.click("New delivery")
	u.click("carol")
	u.begin("")
	u.seeIn(".problem", "have revoked bob", "Nothing was sent")
	u.shoot("revoked-before")
	ct.Check(t, ct.Want("the number of deliveries", len(ct.Must(u.alice.Sent(t.Context()))(t)), 2))
	u.click("Send after all")
	u.confirm("Send to them")
	u.count(".transfer[data-state=done]", 2)
}

func TestASecondDeliveryUndoesNoRevocationUnasked(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.click("carol")
	begun := u.stopMidway()
	u.click("New delivery")
	u.click("carol")
	u.fill("title", "Reel 2")
	u.begin("")
	u.seeIn(".problem", "already sent these files to these people")
	u.run("revoke", begun, "--to", "carol")
	u.click("Make a second delivery")
	u.seeIn(".problem", "have revoked carol", "Nothing was sent")
	u.only()
	u.click("Send after all")
	u.confirm("Send to them")
	u.see("It is safe to go offline")
	u.lack("--again")
}

func TestAnUploadIsNotThrownAwayForASendThatIsRefused(t *testing.T) {
	u := newUpload(t)
	u.run("send", u.source, "--to", "dave")
	earlier := u.only().Delivery
	u.run("revoke", earlier, "--to", "dave")
	u.begin("200kB")
	u.until(`document.querySelector(".transfer progress")?.value > 0`)
	ct.Eventually(t, stepTimeout, func() error {
		sent := ct.Must(u.alice.Sent(t.Context()))(t)
		return ct.Want("its recipients are on record", len(sent) == 2 && len(sent[1].Recipients) > 0, true)
	})
	u.click("Stop")
	for _, c := range []struct {
		edit func()
		why  string
	}{
		{func() { u.click("dave") }, "have revoked dave"},
		{func() { u.click("europe") }, "needs its own volunteer"},
		{func() { u.fill("copies", "4") }, "only 3 of 4 volunteers"},
	} {
		u.click("Transfers")
		u.click("Edit")
		u.see("Edit a send")
		u.fill("title", "Reel 2")
		c.edit()
		u.finishEdit()
		u.see("Throw the upload away?")
		u.click("Cancel it and begin anew")
		u.seeIn("dialog", c.why, "upload is kept")
		u.confirm("Close")
		ct.Check(t, ct.Want("the upload", u.other(earlier).State, "uploading"))
	}
}

// The files change after an edit, so the send begins anew, and gives the new delivery what was edited once that is handed off.
func TestAnEditOfAnEarlierUploadUndoesNoLaterChange(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	u.click("carol")
	begun := u.stopMidway()
	u.changeSource()
	u.click("Edit")
	u.fill("keep", "Keep for 7 days")
	u.click("Send")
	ct.Eventually(t, stepTimeout, func() error {
		sent := ct.Must(u.alice.Sent(t.Context()))(t)
		return ct.Want("a second upload is on record", len(sent) == 2 && len(sent[1].Recipients) > 0, true)
	})
	anew := u.other(begun).Delivery
	u.run("revoke", anew, "--to", "carol")
	u.run("add", anew, "--to", "dave")
	u.run("expire", anew, "--keep", "2h")
	u.click("Speed")
	u.fill("limit", "")
	u.confirm("Change")
	u.see("It is safe to go offline")
	now := u.status(anew)
	ct.Check(t, errors.Join(ct.Want("carol", now.Of(u.network.User("carol")), "revoked"), ct.Want("dave", now.Of(u.network.User("dave")), "waiting"),
		ct.Want("the keep", now.KeepSeconds, 7200)))
}

func TestTheFormRefusesRecipientsThatNoDeliveryCanHave(t *testing.T) {
	u := newUpload(t)
	u.click("New delivery")
	mishaps{tab: u.tab}.addTeam("Lab", "bob")
	u.begin("")
	u.seeIn(".problem", "bob is named alone and for the team")
	u.click("bob")
	u.fill("links", "Acme, Inc.")
	u.click("Send")
	u.seeIn(".problem", "has a comma")
	u.click("Transfers")
	u.see("No transfers")
}

func TestAnotherTabDoesNotWidenSendAfterAll(t *testing.T) {
	u := newUpload(t)
	u.run("send", u.source, "--to", "bob,carol,dave")
	first := u.only().Delivery
	u.run("revoke", first, "--to", "carol")
	u.click("New delivery")
	u.click("carol")
	u.fill("title", "Reel 2")
	u.begin("")
	u.seeIn(".problem", "have revoked carol", "Nothing was sent")
	u.click("Send after all")
	u.run("revoke", first, "--to", "bob")
	eval[bool](u.tab, `import("/api.js").then(({ post }) => post("transfers/1/resume")).then(() => true)`)
	u.seeIn(".problem", "bob")
	u.click("Send to them")
	u.seeIn("dialog", "has failed anew")
	u.only()
}
