package page

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

// A corrector is alice at her page, on a delivery that she has sent.
type corrector struct {
	mishaps
	source string
}

// correcting opens alice's page, and gives her a folder with these files.
func correcting(files treetest.Files) func(mishaps) corrector {
	return func(m mishaps) corrector {
		m.open(ct.StartUI(m.t, m.alice).Link(m.t))
		return corrector{m, m.folder(files)}
	}
}

func (m corrector) first(flags ...string) string {
	id := ct.Must(m.alice.Send(m.t.Context(), m.source, "bob", flags...))(m.t).Delivery
	m.visit("sent", id)
	return id
}

// correct sends a new version of the delivery that is shown, and returns the copy that bob gets.
func (m corrector) correct(choose func()) (got cluster.Transfer) {
	ct.Check(m.t, os.WriteFile(filepath.Join(m.source, "a.txt"), []byte(m.t.TempDir()), 0o600))
	m.click("Send a new version")
	m.confirmForm(choose, func(next string) { got = ct.Must(m.bob.Receive(m.t.Context(), next, m.t.TempDir()))(m.t) })
	return got
}

// confirmForm sends the form of a new version once it has counted the files, shows that delivery, and checks it.
func (m corrector) confirmForm(choose func(), check func(next string)) {
	m.awaitTally()
	choose()
	done, before := m.transfers(), ct.Must(m.alice.Sent(m.t.Context()))(m.t)
	m.click("Send")
	m.count(".transfer", done+1)
	m.seeIn(".transfer:first-child[data-state=done]", "This run uploaded")
	sent := slices.DeleteFunc(ct.Must(m.alice.Sent(m.t.Context()))(m.t), func(s cluster.Status) bool {
		return slices.ContainsFunc(before, func(old cluster.Status) bool { return old.Delivery == s.Delivery })
	})
	ct.Check(m.t, ct.Want("the new deliveries", len(sent), 1))
	m.visit("sent", sent[0].Delivery)
	check(sent[0].Delivery)
}

// awaitTally waits until the form has counted its files, and so shows its warnings.
func (b *tab) awaitTally() {
	b.t.Helper()
	b.until(`/^\d+ file/.test(document.querySelector(".tally")?.innerText)`)
}

func (b *tab) ticked() string {
	return eval[string](b, `[...document.querySelectorAll(".people :checked")].map((box) => box.dataset.name).join(", ")`)
}

func has(got cluster.Transfer, name string) bool {
	_, err := os.Stat(filepath.Join(got.Path, name))
	return err == nil
}

func TestACorrectionOnThePageIsNoMoreOpenThanTheLast(t *testing.T) {
	network := cluster.Options{Relays: 9, Users: []string{"alice", "bob", "carol", "dave", "erin", "frank"}}
	apart(t, network, correcting(treetest.Files{"reel/a.txt": "a", "reel/pay.private": "fees"}), map[string]func(corrector){
		"what was left out, and the note": func(m corrector) {
			m.first("--exclude", "*.private", "--note", "Fees inside")
			second := m.correct(func() { m.fill("note", ""); ct.Check(m.t, ct.Want("the patterns", m.value("exclude"), "*.private")) })
			ct.Check(m.t, ct.Want("bob has the private file", has(second, "pay.private"), false))
			ct.Check(m.t, ct.Want("bob sees the note", strings.Contains(m.bob.Run(m.t.Context(), "show", second.Delivery).Stdout, "Fees"), false))
			third := m.correct(func() { m.fill("exclude", ""); m.fill("title", "All"); m.click("new_paths") })
			ct.Check(m.t, ct.Want("bob has it when alice says so", has(third, "pay.private"), true))
		},
		"a longer term": func(m corrector) {
			m.edit("expire", m.first("--expires", "1d"), "--expires", "30d")
			status := ct.Must(cluster.Last[struct {
				Seconds float64 `json:"expires_seconds"`
			}](m.alice.JSON(m.t.Context(), "status", m.correct(func() {}).Delivery)))(m.t)
			ct.Check(m.t, ct.Want("the new version's days", int(status.Seconds/86400), 30))
		},
		"more relays for shared data": func(m corrector) {
			film := make([]byte, 10e6)
			ct.Must(rand.NewChaCha8([32]byte{}).Read(film))(m.t)
			treetest.Write(m.t, m.source, treetest.Files{"film": string(film)})
			first := m.first("--regions", "europe")
			m.correct(func() {})
			m.click("Allow more relays")
			m.click("asia")
			m.click("Allow")
			m.seeIn("dialog", "shares this data", "Tick that version too")
			m.click(first)
			m.confirm("Allow")
			m.seeIn(".facts", "in asia, europe")
		},
		"several paths": func(m corrector) {
			m.first()
			second := m.correct(func() {
				m.click("Add a file or folder")
				m.paste("File or folder 2", filepath.Join(treetest.Write(m.t, m.t.TempDir(), treetest.Files{"cue.txt": "cue"}), "cue.txt"))
				m.paste("name", "Both")
				m.fill("title", "Both")
				m.see(`This version is named "Both"`, "This version lacks")
			})
			ct.Check(m.t, ct.Want("bob has both", has(second, "cue.txt") && has(second, "reel"), true))
		},
		"a link that is revoked and issued again": func(m corrector) {
			m.first("--to-link", "North", "--link-passphrase", "--link-expires", "3d")
			m.correct(func() {})
			m.click("Revoke North")
			m.seeIn("dialog", "Version 1", "until you revoke them there too")
			m.confirm("Revoke")
			m.until(`[...document.querySelectorAll(".notice")].some((el) => el.innerText.includes("is still for") && el.getBoundingClientRect().top >= 0)`)
			m.click("Reissue North")
			ct.Check(m.t, ct.Want("the link's time", m.value("link_expires"), "259200"))
			m.until(field("link_passphrase") + ".checked")
			m.confirm("Close")
		},
		"one who is revoked only in an older version": func(m corrector) {
			first := m.first("--to", "erin")
			second := m.correct(func() {})
			m.edit("revoke", first, "--to", "erin")
			m.edit("deputy", "add", "frank")
			ct.Check(m.t, m.c.User("frank").Run(m.t.Context(), "add", second.Delivery, "--to", "carol").Err())
			m.edit("deputy", "remove", "frank")
			m.visit("sent", second.Delivery)
			third := m.correct(func() {
				m.fill("title", "Third")
				m.see("not for erin")
				ct.Check(m.t, ct.Want("the ticked contacts", m.ticked(), "bob, carol"))
				m.click("named")
			})
			ct.Check(m.t, ct.Want("the recipients", len(ct.Must(m.alice.Status(m.t.Context(), third.Delivery))(m.t).Recipients), 2))
		},
		"a former deputy's recipient": func(m corrector) {
			m.edit("deputy", "add", "dave")
			ct.Check(m.t, m.c.User("dave").Run(m.t.Context(), "add", m.first(), "--to", "carol").Err())
			m.edit("deputy", "remove", "dave")
			second := m.correct(func() {
				m.fill("title", "Second")
				m.see("former deputy of yours has added carol")
				m.refuses("Check the recipients")
				m.click("named")
			})
			ct.Must(m.c.User("carol").Receive(m.t.Context(), second.Delivery, m.t.TempDir()))(m.t)
		},
	})
}
