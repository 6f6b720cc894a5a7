package page

import (
	"encoding/csv"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/mailtest"
)

// A dayOff is the story in which alice sends a master and a correction, and her deputy dora then takes over.
type dayOff struct {
	*cluster.Cluster
	t    *testing.T
	path string
}

func (d *dayOff) run(user string, args ...string) string {
	d.t.Helper()
	ran := d.User(user).Run(d.t.Context(), args...)
	ct.Check(d.t, ran.Err())
	return ran.Stdout
}

// A deskWork is what the two colleagues do, by one interface. evidence returns the log and the report as CSV.
type deskWork struct {
	depute   func()
	correct  func(first string)
	revoke   func(second string)
	evidence func(second string) (log, report string)
}

func (d *dayOff) byCommands() deskWork {
	return deskWork{
		depute:  func() { d.run("alice", "deputy", "add", "dora") },
		correct: func(first string) { d.run("alice", "send", d.path, "--replaces", first, "--title", "Corrected") },
		revoke: func(second string) {
			d.run("dora", "show", second)
			d.run("dora", "revoke", second, "--to", "west")
		},
		evidence: func(second string) (string, string) {
			out := filepath.Join(d.t.TempDir(), "report")
			d.run("dora", "report", second, "--out", out+".html")
			return d.run("dora", "log", second, "--csv"), string(ct.Must(os.ReadFile(out + ".csv"))(d.t))
		},
	}
}

func (d *dayOff) onThePage() deskWork {
	b := openBrowser(d.t)
	return deskWork{
		depute: func() {
			b.open(ct.StartUI(d.t, d.User("alice")).Link(d.t))
			b.click("Contacts")
			b.see("No deputies")
			b.click("Name a deputy")
			b.fill("who", "dora")
			b.confirm("Name this deputy")
			b.seeIn(".deputies", "dora")
		},
		correct: func(string) {
			b.click("Sent")
			b.click("Feature")
			b.click("Send a new version")
			b.awaitTally()
			b.fill("title", "Corrected")
			b.click("Send")
			b.see("It is safe to go offline")
		},
		revoke: func(string) {
			b.open(ct.StartUI(d.t, d.User("dora")).Link(d.t))
			b.click("Sent")
			b.see("Corrected", "Feature")
			b.click("Corrected")
			b.click("Revoke west")
			b.confirm("Revoke")
			b.see("revoked by")
		},
		evidence: func(second string) (string, string) {
			saved := func(label, stem string) string {
				return string(ct.Must(os.ReadFile(b.download(label, stem+second[:12]+".csv")))(d.t))
			}
			return saved("History as CSV", "history-"), saved("CSV", "delivery-")
		},
	}
}

// columns returns some cells of each row of a table, with the rows sorted.
func (d *dayOff) columns(table string, names ...string) (picked []string) {
	rows := ct.Must(csv.NewReader(strings.NewReader(table)).ReadAll())(d.t)
	for _, row := range rows[1:] {
		var cells []string
		for _, name := range names {
			cells = append(cells, row[slices.Index(rows[0], name)])
		}
		picked = append(picked, strings.TrimSpace(strings.Join(cells, " ")))
	}
	return slices.Sorted(slices.Values(picked))
}

// overdueMail returns the subject of the mail that the deputy's watch sends about the correction.
func (d *dayOff) overdueMail() (subject string) {
	server, password := mailtest.Start(d.t, nil, false), filepath.Join(d.t.TempDir(), "password")
	ct.Check(d.t, os.WriteFile(password, []byte(mailtest.Password), 0o600))
	ct.Eventually(d.t, stepTimeout, func() error {
		d.run("dora", "watch", "--sent", "--once", "--overdue", "1s", "--mail", "desk@example.org", "--mail-events", "overdue",
			"--smtp", "smtp://"+mailtest.User+"@"+server.Addr, "--smtp-password-file", password)
		for _, mail := range server.Take() {
			subject += mail.Subject
		}
		return ct.Want("whether a mail has come", subject != "", true)
	})
	return subject
}

func TestTheCoordinatorsDayOff(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]func(*dayOff) deskWork{"commands": (*dayOff).byCommands, "page": (*dayOff).onThePage} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			houses := []string{"north", "south", "east", "west", "late"}
			path, master := ct.Package(t, 4, 1e5, 1)
			d := &dayOff{t: t, path: path}
			work := way(d)
			d.Cluster = ct.Start(t, cluster.Options{Relays: 3, Users: append([]string{"alice", "dora"}, houses...)})
			work.depute()
			first := ct.Must(d.User("alice").Send(t.Context(), path, strings.Join(houses, ","), "--title", "Feature"))(t).Delivery
			for _, house := range []string{"north", "west", "late"} {
				ct.Receive(t, d.User(house), first, master)
			}
			ct.Check(t, os.WriteFile(filepath.Join(path, "credits.txt"), []byte("corrected"), 0o644))
			work.correct(first)
			second := ct.Must(cluster.Last[struct {
				ReplacedBy string `json:"replaced_by"`
			}](d.User("dora").JSON(t.Context(), "status", first)))(t).ReplacedBy

			work.revoke(second) // alice does nothing from here on
			ct.Fails(t, d.User("west").Run(t.Context(), "receive", second, "--out", t.TempDir()), 3, "revoked")
			for _, house := range houses[:3] {
				got := ct.Must(d.User(house).Receive(t.Context(), second, t.TempDir()))(t).Path
				ct.Check(t, ct.Want("the correction", string(ct.Must(os.ReadFile(filepath.Join(got, "credits.txt")))(t)), "corrected"))
			}
			ct.Check(t, ct.Want("the mail", d.overdueMail(), "baton: overdue: Corrected (late)"))

			log, report := work.evidence(second)
			ct.Check(t, ct.Want("the report", strings.Join(d.columns(report, "recipient_member", "recipient_state", "recipient_has_version", "revoked_by_deputy"), "; "),
				"east complete 2; late waiting 1; north complete 2; south complete 2; west revoked 1 dora"))
			deeds := slices.DeleteFunc(d.columns(log, "event", "by_member", "recipient_member"), func(line string) bool {
				return !slices.Contains([]string{"deputy_added", "handed_off", "revoked", "signed"}, strings.Fields(line)[0])
			})
			ct.Check(t, ct.Want("the log", strings.Join(deeds, "; "), "deputy_added alice dora; handed_off alice; revoked dora west; signed east; signed north; signed south"))
		})
	}
}
