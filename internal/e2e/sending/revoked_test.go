package sending

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// In each story a folder goes to bob and carol, and carol is revoked. The story then returns the next send.
func TestARevokedPersonGetsNoNewDeliveryOfOverlappingPaths(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol", "dave"}})
	toCarol := func(path string, flags ...string) []string { return append([]string{path, "--to", "carol"}, flags...) }
	same := func(r resend, flags ...string) []string { return toCarol(r.path, append(flags, "--to", "bob")...) }
	link := func(r resend, target string) string {
		path := filepath.Join(r.TempDir(), "link")
		ct.Check(r, os.Symlink(target, path))
		return path
	}
	for name, story := range ct.InOrder(map[string]func(r resend, first string) []string{
		"a longer file":      func(r resend, _ string) []string { r.write("contract.pdf", "the fees"); return same(r) },
		"the same size":      func(r resend, _ string) []string { r.write("contract.pdf", "THE FEE"); return same(r) },
		"fewer files":        func(r resend, _ string) []string { return same(r, "--exclude", "sound") },
		"her alone":          func(r resend, _ string) []string { return toCarol(r.path) },
		"more people":        func(r resend, _ string) []string { return same(r, "--to", "dave") },
		"in a team":          func(r resend, _ string) []string { return []string{r.path, "--to-any", "South=carol,dave"} },
		"by her id":          func(r resend, _ string) []string { return []string{r.path, "--to", c.User("carol").ID} },
		"a file inside":      func(r resend, _ string) []string { return toCarol(filepath.Join(r.path, "sound/mix.wav")) },
		"the folder above":   func(r resend, _ string) []string { return toCarol(filepath.Dir(r.path)) },
		"a link to the path": func(r resend, _ string) []string { return toCarol(link(r, r.path)) },
		"a link on the way":  func(r resend, _ string) []string { return toCarol(filepath.Join(link(r, r.path), "sound")) },
		"a followed link":    func(r resend, _ string) []string { return toCarol(filepath.Dir(link(r, r.path)), "--follow-links") },
		"a followed link to a file": func(r resend, _ string) []string {
			return toCarol(filepath.Dir(link(r, filepath.Join(r.path, "contract.pdf"))), "--follow-links")
		},
		"among several paths": func(r resend, _ string) []string {
			other, _ := ct.Package(r.T, 0, 1e3, 2)
			return toCarol(other, filepath.Join(r.path, "contract.pdf"), "--name", "papers")
		},
		"in other letters, as a share or an exFAT drive takes them": func(r resend, _ string) []string {
			upper := filepath.Join(filepath.Dir(r.path), "FILM")
			ct.Check(r, os.Rename(r.path, upper))
			return toCarol(upper)
		},
		"all files are others": func(r resend, _ string) []string {
			ct.Check(r, os.RemoveAll(r.path))
			r.write("trailer.mov", "new")
			return same(r)
		},
		"a group that has grown": func(r resend, _ string) []string {
			r.edit("group", "add", "crew", "bob", "carol", "dave")
			return []string{r.path, "--to", "@crew"}
		},
		"after a cancel": func(r resend, first string) []string {
			r.edit("cancel", first)
			ct.Eventually(r.T, rerunTimeout, func() error {
				return ct.Want("released", ct.Must(r.alice.Status(r.Context(), first))(r).Released, true)
			})
			return same(r)
		},
		"after one with --again": func(r resend, _ string) []string {
			r.send("--to", "carol", "--again")
			r.write("contract.pdf", "the fees")
			return same(r)
		},
		"after many without her": func(r resend, _ string) []string {
			for later := range int64(3) {
				ct.Check(r, os.Chtimes(filepath.Join(r.path, "contract.pdf"), time.Time{}, time.Unix(1e9+later, 0)))
				duplicate, _ := r.send()
				r.edit("cancel", duplicate.Delivery)
			}
			return same(r)
		},
		"a damaged journal": func(r resend, first string) []string {
			files := ct.Must(filepath.Glob(filepath.Join(r.alice.Home, "work/send/*-"+first, "attempt")))(r)
			ct.Check(r, os.WriteFile(files[0], []byte("damaged"), 0o600))
			r.Cleanup(func() { ct.Check(r, os.Remove(files[0])) })
			ct.Fails(r, r.try("--to", "carol"), 5, files[0])
			return toCarol(r.path)
		},
	}) {
		t.Run(name, func(t *testing.T) {
			r := newResend(t, c)
			r.folder()
			first, _ := r.send("--to", "carol")
			r.edit("revoke", first.Delivery, "--to", "carol")
			next := append([]string{"send"}, story(r, first.Delivery)...)
			before := len(ct.Must(r.alice.Sent(t.Context()))(t))
			for range 2 { // the second may go by what the first has noted
				ct.Fails(t, r.alice.Run(t.Context(), next...), 1, "you have revoked carol in delivery "+first.Delivery[:12], "--again")
			}
			dry := r.alice.Run(t.Context(), append(next, "--dry-run")...)
			ct.Fails(t, dry, 1, "you have revoked carol in delivery "+first.Delivery[:12], "--again")
			ct.Check(t, ct.Want("what the dry run lists", dry.Stdout, ""))
			ct.Check(t, ct.Want("the deliveries", len(ct.Must(r.alice.Sent(t.Context()))(t)), before))
			again := r.alice.JSON(t.Context(), append(next, "--again")...)
			r.wantSaid(again.Stderr, "you have revoked carol")
			sent := ct.Must(cluster.Last[handoff](again))(t)
			ct.Check(t, c.User("carol").Run(t.Context(), "receive", sent.Delivery, "--out", t.TempDir()).Err())
		})
	}
}

func TestWhoCountsAsRevoked(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol", "dave"}})
	for name, story := range ct.InOrder(map[string]func(r resend){
		"not in a path that only begins alike": func(r resend) {
			first, _ := r.send()
			r.edit("revoke", first.Delivery, "--to", "bob")
			r.path += "2"
			r.write("", "other")
			r.send()
		},
		"not one who is added again": func(r resend) {
			first, _ := r.send("--to", "carol")
			r.edit("revoke", first.Delivery, "--to", "carol")
			r.edit("add", first.Delivery, "--to", "carol")
			r.write("", "take two")
			r.send("--to", "carol")
		},
		"one who was only added": func(r resend) {
			first, _ := r.send()
			r.edit("add", first.Delivery, "--to", "carol,dave")
			r.edit("revoke", first.Delivery, "--to", "carol,dave")
			ct.Fails(r, r.try("--to", "carol,dave"), 1, "you have revoked carol, dave")
		},
		"one who has signed": func(r resend) {
			first, _ := r.send("--to", "carol")
			ct.Receive(r, c.User("carol"), first.Delivery, r.want)
			r.edit("revoke", first.Delivery, "--to", "carol")
			r.write("", "take two")
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
		},
		"a link by its name and its owner, until it is replaced": func(r resend) {
			first, _ := r.send("--to-link", "North")
			ct.Check(r, c.User("dave").Run(r.Context(), "receive", first.Links[0].Link, "--out", r.TempDir()).Err())
			r.edit("revoke", first.Delivery, "--to", "North")
			r.write("", "take two")
			ct.Fails(r, r.try("--to-link", "North"), 1, "you have revoked North")
			ct.Fails(r, r.try("--to-link", "north"), 1, "you have revoked north")
			r.edit("add", first.Delivery, "--to-link", "North")
			ct.Fails(r, r.try("--to", "dave"), 1, "you have revoked dave")
			r.send("--to-link", "North")
		},
		"in a refusal of other terms, which offers --again": func(r resend) {
			first, _ := r.send("--to", "carol")
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "carol", "--keep", "2h"), 2, "other terms", "you have revoked carol", "baton expire", "--again")
		},
		"in an older delivery, though a newer one is for her": func(r resend) {
			first, _ := r.send("--to", "carol")
			r.send("--to", "carol", "--again")
			r.edit("revoke", first.Delivery, "--to", "carol")
			r.write("", "take two")
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol in delivery "+first.Delivery[:12])
		},
		"in an upload that was cancelled as it ran": func(r resend) {
			running, first := r.begin("--to", "carol")
			r.edit("revoke", first, "--to", "carol")
			r.edit("cancel", first)
			running.Wait()
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
		},
		"in an upload that --again leaves": func(r resend) {
			first := r.interrupted("--to", "carol")
			r.edit("revoke", first, "--to", "carol")
			again, _ := r.send("--to", "carol", "--again")
			ct.Receive(r, c.User("carol"), again.Delivery, r.want)
			r.wantState(first, "uploading")
		},
	}) {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}

// Revoking a member of a revoked team is on record, so that the team comes back without her. It restarts the time to keep too.
func TestASecondRevocationRestartsTheKeepAndKeepsItsDate(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol", "dave"}})
	r := newResend(t, c)
	sent, _ := r.send("--to-any", "South=carol,dave")
	ct.Receive(t, c.User("bob"), sent.Delivery, r.want)
	type times struct {
		KeptUntil  time.Time `json:"kept_until"`
		Recipients []struct {
			Team []struct {
				RevokedAt time.Time `json:"revoked_at"`
			}
		}
	}
	revoke := func(who string) times {
		return ct.Must(cluster.Last[times](r.alice.JSON(t.Context(), "revoke", sent.Delivery, "--to", who)))(t)
	}
	first := revoke("South")
	const pause = 3 * time.Second
	time.Sleep(pause)
	second := revoke("carol")
	if later := second.KeptUntil.Sub(first.KeptUntil); later < pause-time.Second || !reflect.DeepEqual(first.Recipients, second.Recipients) {
		t.Errorf("it is kept %s longer, and the revocations were of %v and are of %v", later, first.Recipients, second.Recipients)
	}
}

func TestWithoutTheRecordNodesASendWaitsAndDoesNotBlameItsScan(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol"}})
	r := newResend(t, c)
	first, _ := r.send("--to", "carol")
	r.edit("revoke", first.Delivery, "--to", "carol")
	r.write("", "take two")
	ct.Check(t, c.Records()[0].Pause())
	run := r.try("--to", "carol", "--timeout", "2s")
	ct.Fails(t, run, 75)
	ct.Check(t, errors.Join(ct.Want("it blames the scan", strings.Contains(run.Stderr, "while scanning"), false), c.Records()[0].Resume()))
	ct.Fails(t, r.try("--to", "carol"), 1, "you have revoked carol")
}

func TestADryRunSaysWhoWouldGetTheFiles(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol"}})
	r, bob, carol := newResend(t, c), c.User("bob").ID, c.User("carol").ID
	line := r.line("--dry-run", "--to", bob, "--to-any", "South=carol", "--to-link", "North")
	r.wantSaid(r.alice.Run(t.Context(), line...).Stdout, "For 3 recipients:\n  "+bob+"  bob\n  the team South:\n    "+carol+"  carol\n  whoever gets the link for North\n")
	r.wantSaid(r.alice.JSON(t.Context(), line...).Stdout,
		`"recipients":[{"id":"`+bob+`","name":"bob"},{"name":"South","team":[{"id":"`+carol+`","name":"carol"}]},{"name":"North","link":true}]`)
	ct.Fails(t, r.try("--dry-run", "--to-any", "South=bob"), 2, "signs for one house")
	nobody := r.alice.JSON(t.Context(), "send", r.path, "--dry-run")
	r.wantSaid(nobody.Stdout, `"recipients":[]`)
	ct.Check(t, errors.Join(nobody.Err(), ct.Want("the deliveries", len(ct.Must(r.alice.Sent(t.Context()))(t)), 0)))
}

func TestADryRunEndsAsTheSendWould(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol", "dave"}})
	r := newResend(t, c)
	wantFor := func(want string, flags ...string) (warnings string) {
		t.Helper()
		run := r.alice.JSON(t.Context(), r.line(append(flags, "--dry-run", "--to", "carol")...)...)
		var names []string
		for _, to := range ct.Must(cluster.Last[struct{ Recipients []struct{ Name string } }](run))(t).Recipients {
			names = append(names, to.Name)
		}
		ct.Check(t, ct.Want("the recipients", strings.Join(slices.Sorted(slices.Values(names)), " "), want))
		return run.Stderr
	}
	first := r.interrupted("--to", "carol")
	r.edit("add", first, "--to", "dave")
	r.edit("revoke", first, "--to", "carol")
	r.wantSaid(wantFor("bob dave"), "is not for carol") // it would resume
	r.send("--to", "carol")
	r.wantSaid(wantFor("bob dave"), "is not for carol") // it would report
	r.wantSaid(wantFor("bob carol", "--again"), "you have revoked carol")
	ct.Fails(t, r.try("--dry-run", "--to", "carol", "--keep", "2h"), 2, "other terms", "you have revoked carol")
	r.write("", "take two")
	ct.Fails(t, r.try("--dry-run", "--to", "carol"), 1, "you have revoked carol")

	ct.Check(t, c.Records()[0].Pause())
	r.wantSaid(wantFor("bob carol"), "it is not known")
	ct.Check(t, errors.Join(c.Records()[0].Resume(), ct.Want("the deliveries", len(ct.Must(r.alice.Sent(t.Context()))(t)), 1)))
}
