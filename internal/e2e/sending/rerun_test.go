package sending

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const rerunTimeout = time.Minute

// A resend is a package that alice sends more than once.
type resend struct {
	*testing.T
	c     *cluster.Cluster
	alice *cluster.User
	path  string
	want  sample.Manifest
}

type handoff struct {
	Delivery       string
	Copies         int
	Safe, Repeated bool
	Links          []struct{ Name, Link string }
}

func newResend(t *testing.T, c *cluster.Cluster) resend {
	r := resend{T: t, c: c, alice: c.User("alice")}
	r.path, r.want = ct.Package(t, 0, 3e6, 1)
	return r
}

// folder makes the package a folder with the same file in it, and more.
func (r *resend) folder() {
	file := r.path
	r.path = filepath.Join(r.TempDir(), "film")
	r.write("contract.pdf", "the fee")
	r.write("sound/mix.wav", "the mix")
	ct.Check(r, os.Rename(file, filepath.Join(r.path, "master.mov")))
}

// write makes or replaces a file of the package, or with no name the package itself.
func (r resend) write(name, text string) {
	path := filepath.Join(r.path, name)
	ct.Check(r, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)))
}

func (r resend) line(flags ...string) []string {
	return append([]string{"send", r.path, "--to", "bob", "--timeout", rerunTimeout.String()}, flags...)
}

func (r resend) try(flags ...string) cluster.Result {
	return r.alice.Run(r.Context(), r.line(flags...)...)
}

func (r resend) send(flags ...string) (_ handoff, warnings string) {
	r.Helper()
	run := r.alice.JSON(r.Context(), r.line(flags...)...)
	return ct.Must(cluster.Last[handoff](run))(r), run.Stderr
}

// begin starts a send that is too slow to end, and returns once its recipients are on record.
func (r resend) begin(flags ...string) (running *cluster.Process, delivery string) {
	r.Helper()
	before := len(ct.Must(r.alice.Sent(r.Context()))(r))
	running = r.alice.Start(r.Context(), r.line(append([]string{"--limit", "100kB"}, flags...)...)...)
	ct.Eventually(r.T, rerunTimeout, func() error {
		sent := ct.Must(r.alice.Sent(r.Context()))(r)
		if len(sent) == before || sent[before].Of(r.c.User("bob")) == "" {
			return errors.New("no upload is on record")
		}
		delivery = sent[before].Delivery
		return nil
	})
	return running, delivery
}

func (r resend) interrupted(flags ...string) string {
	running, delivery := r.begin(flags...)
	ct.Check(r, running.Signal(os.Interrupt))
	running.Wait()
	return delivery
}

func (r resend) edit(args ...string) { ct.Check(r, r.alice.Run(r.Context(), args...).Err()) }

func (r resend) wantState(delivery, state string) {
	r.Helper()
	ct.Check(r, ct.Want("the state", ct.Must(r.alice.Status(r.Context(), delivery))(r).State, state))
}

func (r resend) wantSaid(text string, phrases ...string) {
	r.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			r.Fatalf("it does not say %q:\n%s", phrase, text)
		}
	}
}

func TestARerunKeepsItsUploadAndUndoesNoEdit(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 4, Users: []string{"alice", "bob", "carol", "dave"}})
	bob := c.User("bob")
	for name, story := range ct.InOrder(map[string]func(r resend){
		"edits during the upload": func(r resend) {
			first := []string{"--to", "carol", "--regions", "asia", "--expires", "1d"}
			begun := r.interrupted(first...)
			r.edit("expire", begun, "--keep", "2h", "--expires", "0")
			r.edit("widen", begun, "--regions", "europe")
			r.edit("add", begun, "--to", "dave")
			r.edit("revoke", begun, "--to", "carol")
			for range 2 { // it resumes, and then reports
				sent, warnings := r.send(first...)
				ct.Check(r, ct.Want("the delivery", sent.Delivery, begun))
				r.wantSaid(warnings, "is not for carol", "keeps the terms", "is held on")
				status := r.alice.JSON(r.Context(), "status", begun).Stdout
				r.wantSaid(status, `"keep_seconds":7200`, `"regions":["asia","europe"]`)
				ct.Check(r, ct.Want("it expires", strings.Contains(status, `"expires"`), false))
			}
			ct.Fails(r, c.User("carol").Run(r.Context(), "receive", begun, "--out", r.TempDir()), 3, "revoked")
			ct.Receive(r, c.User("dave"), begun, r.want)
		},
		"another title, with --again": func(r resend) {
			begun := r.interrupted("--title", "grdae")
			other := r.interrupted("--title", "grade", "--again")
			first, _ := r.send("--title", "grdae")
			second, _ := r.send("--title", "grade", "--again")
			ct.Check(r, ct.Want("the deliveries", first.Delivery+second.Delivery, begun+other))
			r.wantSaid(bob.Run(r.Context(), "show", other).Stdout, "grade")
		},
		"other patterns": func(r resend) {
			r.folder()
			begun := r.interrupted()
			sent, warnings := r.send("--exclude", "contract.pdf")
			r.wantSaid(warnings, "baton cancel "+begun[:12])
			r.wantState(begun, "uploading")
			resumed, _ := r.send()
			reported, _ := r.send("--exclude", "contract.pdf")
			ct.Check(r, ct.Want("the deliveries", resumed.Delivery+reported.Delivery, begun+sent.Delivery))
		},
		"changed files": func(r resend) {
			begun := r.interrupted()
			r.edit("add", begun, "--to", "dave")
			r.write("", "take two")
			sent, warnings := r.send()
			r.wantSaid(warnings, "cancelling it", "is not for dave")
			r.wantState(begun, "cancelled")
			r.write("", "take three")
			r.send("--title", "three")
			r.wantState(sent.Delivery, "in_custody")
		},
		"other bytes of the same size, and another title": func(r resend) {
			begun := r.interrupted()
			r.write("", string(make([]byte, ct.Must(os.Stat(r.path))(r).Size())))
			r.send("--title", "take two")
			r.wantState(begun, "cancelled")
		},
		"a send that was cancelled as it ran": func(r resend) {
			running, first := r.begin()
			r.edit("add", first, "--to", "dave")
			r.edit("cancel", first)
			running.Wait()
			_, warnings := r.send()
			r.wantSaid(warnings, "is not for dave")
		},
		"another way to the same path": func(r resend) {
			first, _ := r.send()
			link := filepath.Join(r.TempDir(), "link")
			ct.Check(r, os.Symlink(filepath.Dir(r.path), link))
			r.path = filepath.Join(link, filepath.Base(r.path))
			again, _ := r.send()
			ct.Check(r, ct.Want("the delivery", again.Delivery, first.Delivery))
		},
		"another mode during the upload": func(r resend) {
			begun := r.interrupted()
			ct.Check(r, os.Chmod(r.path, 0o640))
			for range 2 { // it resumes, and then reports
				sent, _ := r.send()
				ct.Check(r, ct.Want("the delivery", sent.Delivery, begun))
			}
		},
		"files that change while it runs": func(r resend) {
			running, first := r.begin("--limit", "300kB")
			r.edit("add", first, "--to", "dave")
			r.write("", "take two")
			running.Wait() // it fails, unless it was done by then
			_, warnings := r.send()
			r.wantSaid(warnings, "is not for dave")
		},
		"a link of the same name to the path": func(r resend) {
			first, _ := r.send()
			link := filepath.Join(r.TempDir(), filepath.Base(r.path))
			ct.Check(r, os.Symlink(r.path, link))
			r.path = link
			again, _ := r.send()
			ct.Check(r, ct.Want("the delivery", again.Delivery, first.Delivery))
		},
		"nobody is left": func(r resend) {
			begun := r.interrupted()
			r.edit("revoke", begun, "--to", "bob")
			ct.Fails(r, r.try(), 1, "you have revoked bob")
			sent, _ := r.send("--again")
			ct.Receive(r, bob, sent.Delivery, r.want)
		},
		"a revocation after the handoff": func(r resend) {
			others := []string{"--to", "carol", "--to-link", "North"}
			first, _ := r.send(others...)
			r.edit("revoke", first.Delivery, "--to", "bob,North")
			again, warnings := r.send(others...)
			ct.Check(r, errors.Join(ct.Want("the delivery", again.Delivery, first.Delivery), ct.Want("the links", len(again.Links), 0)))
			r.wantSaid(warnings, "is not for bob, North")
			ct.Fails(r, bob.Run(r.Context(), "receive", first.Delivery, "--out", r.TempDir()), 3, "revoked")
			ct.Receive(r, c.User("carol"), first.Delivery, r.want)
			ct.Fails(r, r.try(others...), 1, "you have revoked bob", "--again")
			anew, _ := r.send(append(others, "--again")...)
			ct.Receive(r, bob, anew.Delivery, r.want)
		},
		"a revocation during the upload, and then other bytes": func(r resend) {
			begun := r.interrupted("--to", "carol")
			r.edit("revoke", begun, "--to", "bob")
			ct.Check(r, os.WriteFile(r.path, []byte("take two"), 0o600))
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked bob")
			r.wantState(begun, "uploading")
		},
	}) {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}

func TestARerunWithOtherTermsIsRefusedAndChangesNothing(t *testing.T) {
	t.Parallel()
	r := newResend(t, ct.Start(t, cluster.Options{Relays: 9, Records: 1}))
	first := []string{"--expires", "2d", "--regions", "asia,europe", "--title", "grade"}
	with := func(flag, value string) []string {
		if at := slices.Index(first, flag); at >= 0 {
			return slices.Replace(slices.Clone(first), at+1, at+2, value)
		}
		return append(slices.Clone(first), flag, value)
	}
	begun := r.interrupted(first...)
	lookedAt := regexp.MustCompile(`"checked":\{[^}]*\}`) // which each query dates anew
	listed := func() string { return lookedAt.ReplaceAllString(r.alice.JSON(t.Context(), "sent").Stdout, "") }
	for _, state := range []string{"uploading", "in_custody"} {
		before := listed()
		for _, c := range []struct{ flag, value, was, next string }{
			{"--expires", "3d", "--expires 2d", "baton expire " + begun[:12]},
			{"--expires", "0", "--expires 2d", "baton expire"},
			{"--keep", "2h", "--keep 1d", "baton expire"},
			{"--regions", "asia,europe,americas", "asia", "baton widen " + begun[:12]},
			{"--regions", "asia", "europe", "--again"},
			{"--copies", "2", "--copies 3", "--again"},
			{"--copies", "4", "--copies 3", "--again"},
			{"--title", "other", `--title "grade"`, "--again"},
			{"--note", "a note", "--note", "--again"},
		} {
			ct.Fails(t, r.try(with(c.flag, c.value)...), 2, begun[:12], c.was, c.next, "--again")
		}
		r.wantState(begun, state)
		ct.Check(t, ct.Want("what is sent", listed(), before))
		sent, _ := r.send(first...)
		ct.Check(t, ct.Want("the delivery", sent.Delivery, begun))
	}
}

func TestARepeatedSendSaysSafeOnlyOfAllItsCopies(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	r := newResend(t, c)
	first, _ := r.send()
	r.wantSaid(r.try().Stdout, "safe to go offline")

	ct.Check(t, c.Relays()[1].Kill())
	short := r.try("--timeout", "3s")
	ct.Fails(t, short, 75, "2 of its 3 copies")
	ct.Check(t, ct.Want("it says that two copies are safe", strings.Contains(short.Stdout, "safe to go offline"), false))

	ct.Check(t, c.Relays()[2].Kill())
	ct.Fails(t, r.try("--timeout", "3s"), 75, "1 of its 3 copies")

	ct.Must(c.AddRelays(t.Context(), 2))(t)
	fixed, _ := r.send()
	ct.Check(t, errors.Join(ct.Want("the delivery", fixed.Delivery, first.Delivery), ct.Want("safe", fixed.Safe, true)))
	ct.Check(t, c.Relays()[0].Kill())
	ct.Check(t, c.Relays()[3].Kill())
	ct.Receive(t, c.User("bob"), first.Delivery, r.want)
}

func TestASendThatLacksRelaysGoesOnOnceItMay(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 4})
	rerun, fewer, running := newResend(t, c), newResend(t, c), newResend(t, c)
	stopped, tooMany := rerun.interrupted("--regions", "asia"), fewer.interrupted("--regions", "asia")
	process, id := running.begin("--regions", "asia", "--limit", "500kB")
	ct.Check(t, c.Relays()[2].Kill()) // one of the three in Asia

	ct.Eventually(t, rerunTimeout, func() error {
		return ct.Want("it waits for a relay", strings.Contains(process.Stderr(), "no relay can take"), true)
	})
	running.edit("widen", id, "--regions", "europe")
	rerun.edit("widen", stopped, "--regions", "europe")
	sent, _ := rerun.send("--regions", "asia")
	ct.Check(t, errors.Join(ct.Want("the delivery", sent.Delivery, stopped), process.Wait().Err()))

	sent, _ = fewer.send("--regions", "asia", "--copies", "2", "--again")
	fewer.wantState(tooMany, "uploading")
	ct.Check(t, ct.Want("the copies", sent.Copies, 2))
}

func TestAnUnreadableNoteCancelsNoUpload(t *testing.T) {
	t.Parallel()
	r := newResend(t, ct.Start(t, cluster.Options{Relays: 3, Records: 4}))
	running, begun := r.begin()
	note := filepath.Join(r.alice.Home, "work/received", begun, "listing.1")
	ct.Eventually(t, rerunTimeout, func() error { return os.Rename(note, note+".aside") })
	running.Kill()
	ct.Check(t, errors.Join(os.Symlink(note, note), os.Chmod(r.path, 0o640)))
	ct.Fails(t, r.try(), 5, "listing.1")
	ct.Check(t, os.Rename(note+".aside", note))
	sent, _ := r.send()
	ct.Check(t, ct.Want("the delivery", sent.Delivery, begun))
}
