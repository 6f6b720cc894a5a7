package page

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const (
	title  = "Harbour Lights, reel 1: final grade"
	note   = "Graded to P3 D65, with the 5.1 mix of 2 January.\nPlease sign by Friday."
	markup = `<img src=x onerror=alert(1)>`
)

// A story is one browser on one cluster. Its chapters build on each other.
type story struct {
	*tab
	c          *cluster.Cluster
	alice, bob *cluster.User
	source     string
	want       sample.Manifest
	delivery   string
}

func TestThePageInABrowser(t *testing.T) {
	t.Parallel()
	s := &story{tab: openBrowser(t)}
	s.c = ct.Start(t, cluster.Options{Relays: 6, Users: []string{"alice", "bob", "carol", "dave", "erin"}})
	s.alice, s.bob = s.c.User("alice"), s.c.User("bob")
	s.writeSource()

	alice := s.send()
	s.receivePartThenAll()
	s.open(alice.Link(t))
	s.follow()
	s.saveEvidence()
	s.keepTextAsText()
	s.drawManyLots()
	s.cancel()
}

func (s *story) writeSource() {
	s.source = filepath.Join(s.t.TempDir(), "Reel 1")
	for _, dir := range []string{"audio", "picture"} {
		ct.Check(s.t, os.MkdirAll(filepath.Join(s.source, dir), 0o755))
	}
	for i := range 450 {
		ct.Check(s.t, sample.File(filepath.Join(s.source, "picture", fmt.Sprintf("frame.%06d.dpx", i)), 50_000, uint64(i)))
	}
	for i, name := range []string{"audio/mix [v2].wav", "audio/mix 2 cafe\u0301.wav", "reel 1.edl"} {
		ct.Check(s.t, sample.File(filepath.Join(s.source, name), 300_000, uint64(1000+i)))
	}
	s.want = ct.Must(sample.Describe(s.source))(s.t)
}

// send stops a send, loses the program, and resumes it in a new one.
func (s *story) send() *ct.UI {
	ct.Check(s.t, ct.Must(home.Open(s.alice.Home))(s.t).EditGroups(func(all home.Groups) error { return all.Add("sound", []string{"carol", "erin"}) }))
	first := ct.StartUI(s.t, s.alice)
	s.open(first.Link(s.t))
	s.see("Nothing has arrived")
	s.until(`!location.href.includes("key") && document.cookie === ""`)
	s.click("New delivery")
	s.click("Browse…")
	s.click("/")
	for name := range strings.SplitSeq(strings.TrimPrefix(s.source, "/"), "/") {
		s.fill("Filter", name)
		s.until(`[...document.querySelectorAll("dialog td:first-child")].every((td) => td.textContent.toLowerCase().includes(` + quote(strings.ToLower(name)) + `))`)
		s.click(name)
		s.until(`document.querySelector(".crumbs button:last-child").textContent === ` + quote(name))
	}
	s.see("reel 1.edl")
	s.shoot("browse")
	s.confirm("Choose “Reel 1”")
	s.see("453 files, 23.4 MB")
	s.fill("title", title)
	s.fill("note", note)
	s.fill("expires", "In 14")
	s.fill("limit", "300kB")
	s.click("Send")
	s.see("Choose at least one recipient")
	for _, name := range []string{"bob", "@sound"} {
		s.click(name)
	}
	s.shoot("send")
	s.click("Send")
	s.seeIn(".transfer:has(a)", "Uploading", "To ", "bob", "carol", "erin", "at most 300 kB/s")
	s.until(`document.querySelector(".transfer progress").value > 0`)
	s.shoot("transfers")
	awaitOnRecord(s.t, s.alice)
	s.click("Stop")
	s.see("Stopped")
	begun := ct.Must(s.alice.Sent(s.t.Context()))(s.t)
	s.click("Sent")
	s.seeIn("tr", title, "bob", "Upload stopped")
	s.click(title)
	s.see("Please sign by Friday.", "Upload stopped", "at the latest 14 days after the handoff")
	s.shoot("unfinished")
	s.click("Resume")
	s.see("Stay online")

	first.Kill()
	s.see("baton does not answer")
	s.seeIn(".transfer", "Stopped")
	s.until(`!document.querySelector(".summary").innerText.includes("/s")`)
	second := ct.StartUI(s.t, s.alice)
	s.open(second.Link(s.t))
	s.click("Transfers")
	s.click("Resume")
	s.click("Speed")
	ct.Check(s.t, ct.Want("the limit that it opens on", s.value("limit"), "300kB"))
	s.fill("limit", "5\n")
	s.see("needs a unit")
	s.fill("limit", "")
	s.confirm("Change")
	s.see("It is safe to go offline")
	sent := ct.Must(s.alice.Sent(s.t.Context()))(s.t)
	if len(sent) != 1 || sent[0].Delivery != begun[0].Delivery || sent[0].State != "in_custody" || len(sent[0].Recipients) != 3 {
		s.t.Fatalf("began %+v, and sent %+v", begun, sent)
	}
	s.delivery = sent[0].Delivery
	eval[bool](s.tab, "localStorage.clear(), true")
	return second
}

func (s *story) wantState(user *cluster.User, state string) {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the recipient's state", ct.Must(s.alice.Status(s.t.Context(), s.delivery))(s.t).Of(user), state))
}

func (s *story) receivePartThenAll() {
	s.open(ct.StartUI(s.t, s.bob).Link(s.t))
	s.see(title, "Ready")
	s.shoot("inbox")
	s.click(title)
	s.see("Please sign by Friday.", "453 files")
	s.click("Check now")
	s.seeIn(".custody", "Safe", "It has every copy", "Checked ", "holders sampled now; oldest full read ")
	s.seeFewestCopies(3)
	s.wantState(s.bob, "waiting")

	s.click("audio")
	s.click("Choose all")
	s.see("453 files chosen, 23.4 MB")
	s.click("Clear")
	s.click("picture") // its tick box comes first
	s.see("450 files chosen")
	s.click("Open picture")
	s.click("frame.000000.dpx")
	s.see("449 files chosen, 22.5 MB")
	eval[bool](s.tab, "history.back(), true")
	s.see("reel 1.edl", "449 files chosen")
	s.until(field("picture") + ".indeterminate")
	s.click("Clear")
	for _, typed := range []string{"café", "audio/MIX 2 ", "*.wav"} {
		s.paste("Search files", "no such name")
		s.see("Nothing here")
		s.paste("Search files", typed)
		s.see("audio/mix 2")
	}
	s.fill("Search files", "")
	s.see("reel 1.edl")
	eval[bool](s.tab, find("button", `el.textContent === "picture"`)+".focus(), true")
	s.do("open a folder by keyboard", chromedp.KeyEvent("\r"))
	s.click("Next")
	s.see("201–400 of 450")
	s.click("frame.000299.dpx")
	s.do("untick it, and tick the next, by keyboard", chromedp.KeyEvent(" "+kb.ArrowDown+" \t"))
	s.until(`document.activeElement.textContent === "Previous"`)
	s.click("Reel 1")
	s.see("reel 1.edl")
	s.paste("Search files", "[v2]")
	s.click("Choose all found")
	s.see("2 files chosen")
	s.shoot("choose")
	part := s.t.TempDir()
	s.click("Receive chosen")
	s.fill("place", part)
	s.shoot("receive")
	s.confirm("Receive")
	s.see("only a part", "Part saved", "Not signed yet")
	s.seeIn("tr", "mix [v2].wav", "Saved")
	s.lack("Received", "Receiving 0%", "files chosen")
	got := ct.Must(sample.Describe(filepath.Join(part, "Reel 1")))(s.t)
	for _, name := range []string{"audio/mix [v2].wav", "picture/frame.000300.dpx"} {
		ct.Check(s.t, ct.Want(name, got[name], s.want[name]))
	}
	ct.Check(s.t, ct.Want("files received", len(ct.Must(filepath.Glob(filepath.Join(part, "Reel 1", "*", "*")))(s.t)), 2))
	s.wantState(s.bob, "receiving")

	s.click("Receive all") // into the same folder, which the page remembers
	s.click("Receive")
	s.see("Your receipt is on record")
	ct.Check(s.t, s.want.Check(filepath.Join(part, "Reel 1")))
	s.wantState(s.bob, "complete")
}

func (s *story) follow() {
	s.click("Sent")
	s.see("1 of 3 signed")
	s.shoot("sent")
	s.click(title)
	s.seeIn(".custody", "Safe", "It has every copy", "europe")
	s.seeIn(".standing", "Safe", "carol", "erin", "1 day after the last recipient signs, and at the latest on")
	s.click("Add")
	s.paste("others", s.c.User("dave").ID+"\tbob\n") // a spreadsheet's row, with a contact in another column
	s.click("Add")
	s.see("is not an id")
	s.paste("others", s.c.User("dave").ID+"\n"+s.bob.ID+"\n")
	s.confirm("Add")
	s.see("1 of 4")
	ct.Receive(s.t, s.c.User("dave"), s.delivery, s.want)
	s.see("2 of 4")
	s.shoot("delivery")

	s.click("Sent")
	for _, typed := range []string{"bob", "carol", "dave", "erin"} { // the list names only three
		s.paste("Search", "nobody")
		s.see("Nothing matches")
		s.paste("Search", typed)
		s.count("tbody tr", 1)
	}
	s.click(title)

	s.click("Revoke erin")
	s.see("has not collected the key so far")
	s.lack("Everyone else has signed")
	ct.Must(s.c.User("erin").Receive(s.t.Context(), s.delivery, s.t.TempDir(), "--only", "*.edl"))(s.t)
	s.confirm("Revoke")
	s.see("Revoked", "erin has collected the key already")
	s.wantState(s.c.User("erin"), "revoked")

	s.click("Change when it is deleted")
	s.fill("keep", "D")
	s.shoot("terms")
	s.confirm("Change") // which leaves the deadline
	s.seeIn(".standing", "as soon as the last recipient signs, and at the latest on")
	s.click("Revoke carol")
	s.see("the relays then delete the data at once")
	s.shoot("revoke")
	s.confirm("Close")
	s.click("Change when it is deleted")
	s.fill("expires", "No d")
	s.confirm("Change")
	s.seeIn(".standing", "as soon as the last recipient signs. There is no deadline")

	ct.Check(s.t, s.c.Fullest(1)[0].Kill())
	s.click("Check now")
	s.seeIn(".custody", "Short of copies")
	s.seeFewestCopies(2)
	s.shoot("short")
}

// seeFewestCopies waits for a picture in which every lot should have three copies, and the worst has so many.
func (s *story) seeFewestCopies(fewest int) {
	s.t.Helper()
	s.until(fmt.Sprintf(`((lots) => lots.every((lot) => lot.children.length === 3) &&
		Math.min(...lots.map((lot) => lot.querySelectorAll(".held").length)) === %d)([...document.querySelectorAll(".lot")])`, fewest))
}

func (s *story) saveEvidence() {
	stem := "delivery-" + s.delivery[:12]
	proof := s.download("Proof", stem+".proof")
	proven := ct.Must(cluster.Last[cluster.Status](s.c.Operator().JSON(s.t.Context(), "verify", proof, "--network", s.c.NetworkFile)))(s.t)
	ct.Check(s.t, ct.Want("bob in the proof", proven.Of(s.bob), "complete"))
	if table := ct.Must(os.ReadFile(s.download("CSV", stem+".csv")))(s.t); !strings.Contains(string(table), s.bob.ID+",bob,complete") {
		s.t.Errorf("the table is\n%s", table)
	}
	page, here := s.download("Report", stem+".html"), eval[string](s.tab, "location.href")
	ct.Check(s.t, os.Remove(proof))
	s.open("file://" + page)
	s.see(title, "2 of 3 recipients signed")
	s.lack("SHA-256") // no two proofs have the same bytes, so it carries its own
	s.save("report", "light")
	ct.Check(s.t, s.c.Operator().Run(s.t.Context(), "verify", s.download(stem+".proof", stem+".proof"), "--network", s.c.NetworkFile).Err())
	s.open(here)
}

func (s *story) keepTextAsText() {
	ct.Check(s.t, ct.Must(home.Open(s.alice.Home))(s.t).EditContacts(func(all home.Contacts) error {
		for i := range 1000 {
			all[fmt.Sprintf("house %d", i)] = identity.ID{byte(i), byte(i >> 8), 1}
		}
		return nil
	}))
	s.click("Contacts")
	s.fill("name", markup)
	s.fill("id", s.bob.ID[:20]+"\n")
	s.until(`document.querySelector(".problem")`)
	s.fill("id", s.bob.ID+"\n")
	s.see("This is the id of your contact")
	s.confirm("Add the second name")
	s.click("Remove " + markup)
	s.until(`document.querySelector("dialog strong").textContent === ` + quote(markup))
	s.confirm("Close")
	s.fill("name", markup)
	s.paste("id", s.c.User("carol").ID)
	s.click("Add contact")
	s.see("This is the id of your contact")
	s.confirm("Add the second name")
	s.see("already stands for another id")
	s.lack("contact remove")
	s.confirm("Replace")
	s.seeIn("tr", markup, s.c.User("carol").ID)
	s.shoot("contacts")
	s.click("New delivery")
	s.fill("Search contacts", "house")
	s.until(`document.querySelectorAll(".people label:not([hidden])").length === 1000`)
	s.click("All shown")
	s.see("1,000 chosen")

	dir := filepath.Join(s.t.TempDir(), markup)
	ct.Check(s.t, os.Mkdir(dir, 0o755))
	for _, name := range []string{markup, "a\u202efdp.exe", "\xfe", "\xff"} {
		ct.Check(s.t, sample.File(filepath.Join(dir, name), 10, 1))
	}
	ct.Must(s.bob.Send(s.t.Context(), dir, "alice", "--title", "T"+markup, "--note", "N"+markup))(s.t)
	s.click("Inbox")
	s.click("T" + markup)
	s.see("N"+markup, `a\u202efdp.exe`, `\xfe`, `\xff`)
	s.until(`document.querySelectorAll("img").length === 1`) // the logo
	s.shoot("markup")
}

// drawManyLots draws the custody of an 8 TB delivery, which no test can send.
func (s *story) drawManyLots() {
	s.click("Sent")
	s.click(title)
	s.see("Each stack is a lot")
	took := eval[float64](s.tab, `import("/custody.js").then(({ custodyPicture }) => {
		const by_lot = Array(33000).fill(3);
		by_lot[5000] = 2; by_lot[20000] = 1; by_lot[32999] = 0;
		const holders = Array.from({ length: 2000 }, (_, i) => ({ id: "id" + i, lots: 49, volunteer: "v" + i, region: "region " + i % 7 % 5 }));
		const began = performance.now();
		document.querySelector(".custody").replaceChildren(...custodyPicture({ lots: 33000, copies: 3, min_copies: 0, verdict: "endangered", text: "made up", short_lots: 3, endangered_lots: 2, lost_lots: 0, by_lot, holders }));
		document.body.offsetHeight;
		return performance.now() - began;
	})`)
	s.t.Logf("33,000 lots were drawn in %.0f ms", took)
	s.until(`[".lot", ".lot.warn", ".lot.bad"].map((kind) => document.querySelectorAll(kind).length).join() === "240,2,1"`)
	s.shoot("many-lots")
}

func (s *story) cancel() {
	s.click("Cancel delivery")
	s.click("Cancel the delivery")
	s.see("Cancelled", "It was cancelled, so the relays delete it")
	s.seeIn("tr", "carol", "Did not sign")
	s.lack("Released")
	s.shoot("cancelled")
	ct.Check(s.t, ct.Want("the state", ct.Must(s.alice.Status(s.t.Context(), s.delivery))(s.t).State, "cancelled"))
}
