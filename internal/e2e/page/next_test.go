package page

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// withCorrector gives each case alice's page and a folder with a private part.
func withCorrector(t *testing.T, cases map[string]func(corrector)) {
	apart(t, fiveUsers, correcting(treetest.Files{"reel/a.txt": "a", "reel/private/pay.txt": "fees"}), cases)
}

func (m corrector) write(name string) { treetest.Write(m.t, m.source, treetest.Files{name: name}) }

// transfers counts the rows that baton has, whatever the page shows.
func (b *tab) transfers() int {
	return eval[int](b, `import("/api.js").then(({ get }) => get("transfers")).then((list) => list.transfers.length)`)
}

// refuses clicks Send, and checks that the form says why nothing is sent.
func (b *tab) refuses(why ...string) {
	b.t.Helper()
	before := b.transfers()
	b.click("Send")
	b.see(why...)
	b.count("form[aria-busy]", 0)
	ct.Check(b.t, ct.Want("the transfers", b.transfers(), before))
}

func TestTheFormOfANewVersionShowsAllThatGoes(t *testing.T) {
	withCorrector(t, map[string]func(corrector){
		"what it starts with": func(m corrector) {
			cue := filepath.Join(treetest.Write(m.t, m.t.TempDir(), treetest.Files{"cue.txt": "cue"}), "cue.txt")
			first := m.first(cue, "--name", "Harbour", "--title", "Final", "--exclude", "private", "--to-link", "North", "--expires", "30d", "--keep", "7d", "--copies", "2")
			m.edit("expire", first, "--expires", "1d")
			m.click("Send a new version")
			m.see("2 files")
			var shown []string
			for _, name := range []string{"File or folder to send", "File or folder 2", "name", "title", "exclude", "links", "expires", "keep", "copies"} {
				shown = append(shown, m.value(name))
			}
			ct.Check(m.t, ct.Want("the fields", fmt.Sprint(shown), fmt.Sprint([]string{m.source, cue, "Harbour", "Final", "private", "North", "2592000", "604800", "2"})))
			ct.Check(m.t, ct.Want("the ticked contacts", m.ticked(), "bob"))
			m.shoot("new-version-form")
			m.do("use a small window", chromedp.EmulateViewport(1280, 800))
			m.until(`document.querySelector("form button.primary").getBoundingClientRect().bottom <= innerHeight`)
			m.confirmForm(func() { m.fill("expires", "In 3 days"); m.click("carol") }, func(next string) {
				status := ct.Must(cluster.Last[struct {
					Expires    float64 `json:"expires_seconds"`
					Keep       float64 `json:"keep_seconds"`
					Copies     int
					Recipients []struct{}
				}](m.alice.JSON(m.t.Context(), "status", next)))(m.t)
				ct.Check(m.t, ct.Want("the terms and recipients", fmt.Sprint(status), "{259200 604800 2 [{} {} {}]}"))
			})
		},
		"half a package": func(m corrector) {
			m.first(filepath.Join(treetest.Write(m.t, m.t.TempDir(), treetest.Files{"cue.txt": "cue"}), "cue.txt"), "--name", "Harbour")
			m.click("Send a new version")
			m.see("3 files")
			m.click("Leave this out")
			m.refuses("lacks most of delivery", "reel/a.txt")
			m.click("again")
			m.see("This version lacks 2 of the earlier one's files", "reel/a.txt")
			m.fill("name", "Reel 1")
			m.refuses(`This version is named "Reel 1", and the earlier one "Harbour"`, "Not sent yet")
			m.click("Send")
			m.seeIn(".transfer:first-child", "Reel 1", "It is safe to go offline")
		},
		"Enter": func(m corrector) {
			m.first()
			m.click("Send a new version")
			m.see("2 files")
			before := m.transfers()
			m.paste("place", m.folder(treetest.Files{"reel/other.txt": "unrelated"}))
			m.do("press Enter", chromedp.KeyEvent(kb.Enter))
			m.see("1 file", "This version lacks 2")
			for _, name := range []string{"title", "copies", "keep", "portable"} {
				eval[bool](m.tab, field(name)+".focus() ?? true")
				m.do("press Enter", chromedp.KeyEvent(kb.Enter))
			}
			m.count("form:not([aria-busy])", 1)
			ct.Check(m.t, ct.Want("the transfers", m.transfers(), before))
		},
		"one more pattern": func(m corrector) {
			m.first("--exclude", "private")
			m.write("x.tmp")
			got := m.correct(func() { m.fill("exclude", m.value("exclude")+"\n*.tmp") })
			ct.Check(m.t, ct.Want("bob has what is left out", has(got, "private") || has(got, "x.tmp"), false))
		},
		"a pattern typed over": func(m corrector) {
			m.first("--exclude", "private")
			m.click("Send a new version")
			m.fill("exclude", "*.tmp")
			m.refuses("reel/private/pay.txt", `Leave out lacks the earlier version's "private"`, "Not sent yet")
		},
		"new files": func(m corrector) {
			m.first("--exclude", "private")
			ct.Check(m.t, os.CopyFS(filepath.Join(m.source, "private copy"), os.DirFS(filepath.Join(m.source, "private"))))
			m.write("b.txt")
			got := m.correct(func() {
				m.see("2 paths are new", "reel/b.txt", "reel/private copy/pay.txt")
				m.refuses("decide about the new files")
				m.shoot("new-paths")
				m.fill("exclude", "private\nprivate copy")
				m.fill("title", "Second")
				m.see("1 path is new")
				m.click("new_paths")
				m.write("c.txt") // the consent is not for this one
				m.refuses("reel/c.txt", "decide about the new files")
				m.click("new_paths")
			})
			ct.Check(m.t, ct.Want("what bob has", [2]bool{has(got, "b.txt") && has(got, "c.txt"), has(got, "private copy")}, [2]bool{true, false}))
		},
		"a file that comes while the send is stopped": func(m corrector) {
			m.first("--exclude", "private")
			treetest.Write(m.t, m.source, treetest.Files{"a.txt": strings.Repeat("film", 1e6)})
			m.click("Send a new version")
			m.fill("limit", "50kB")
			m.click("Send")
			m.until(`document.querySelector(".transfer progress")?.value > 0`)
			m.click("Stop")
			m.count(".transfer[data-state=stopped]", 1)
			m.write("late.txt")
			m.click("Resume")
			m.seeIn(".transfer", "Failed", "reel/late.txt", "Choose Edit")
			m.click("Edit")
			m.fill("limit", "")
			m.click("new_paths")
			m.click("Send")
			m.seeIn(".transfer:first-child", "A new version of", "It is safe to go offline")
		},
		"an error": func(m corrector) {
			m.first()
			m.click("Send a new version")
			m.paste("place", filepath.Join(m.source, "missing"))
			m.refuses("no such file", "Not sent")
			m.refuses("no such file", "Not sent")
			m.write("missing/b.txt")
			m.refuses("This version lacks")
		},
	})
}

func TestANewVersionOnThePageAsksAboutAContactsNewKey(t *testing.T) {
	withCorrector(t, map[string]func(corrector){"replaced under Contacts": func(m corrector) {
		first := m.first("--to", "carol")
		m.click("Contacts")
		m.fill("name", "carol")
		m.paste("id", m.c.User("dave").ID)
		m.click("Add contact")
		m.confirm("Add the second name")
		m.confirm("Replace")
		m.visit("sent", first)
		next := m.correct(func() {
			m.see("carol has another id than the earlier version went to")
			m.shoot("new-key")
			m.refuses("Check the recipients")
			m.click("named")
		}).Delivery
		ct.Must(m.c.User("dave").Receive(m.t.Context(), next, m.t.TempDir()))(m.t)
		ct.Fails(m.t, m.c.User("carol").Run(m.t.Context(), "show", next), 3)
	}})
}
