package sending

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

const rerunPatience = time.Minute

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

func (r resend) line(flags ...string) []string {
	return append([]string{"send", r.path, "--to", "bob", "--timeout", rerunPatience.String()}, flags...)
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
	ct.Eventually(r, rerunPatience, func() error {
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
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 4, Users: []string{"alice", "bob", "carol"}})
	bob := c.User("bob")
	for name, story := range map[string]func(r resend){
		"another title": func(r resend) {
			begun := r.interrupted("--title", "grdae")
			sent, warnings := r.send("--title", "grade", "--note", "longer than before")
			ct.Check(r, ct.Want("the delivery", sent.Delivery, begun))
			r.wantSaid(warnings, "keeps its first title")
			ct.Receive(r, bob, begun, r.want)
		},
		"another title, with --again": func(r resend) {
			begun := r.interrupted("--title", "grdae")
			sent, _ := r.send("--title", "grade", "--again")
			r.wantSaid(bob.Run(r.Context(), "show", sent.Delivery).Stdout, "grade")
			r.wantState(begun, "cancelled")
		},
		"other terms, fewer copies and more regions": func(r resend) {
			begun := r.interrupted("--expires", "1d", "--regions", "asia")
			sent, _ := r.send("--keep", "2h", "--copies", "2", "--regions", "asia,europe")
			ct.Check(r, ct.Want("the delivery", sent.Delivery, begun))
			status := r.alice.JSON(r.Context(), "status", begun).Stdout
			r.wantSaid(status, `"keep_seconds":7200`, `"regions":["asia","europe"]`)
			ct.Check(r, ct.Want("it expires", strings.Contains(status, `"expires"`), false))
		},
		"narrower holders": func(r resend) {
			begun := r.interrupted()
			sent, warnings := r.send("--regions", "asia")
			r.wantSaid(warnings, "can't be narrowed")
			r.wantState(begun, "cancelled")
			r.wantState(sent.Delivery, "in_custody")
		},
		"more copies": func(r resend) {
			begun := r.interrupted()
			sent, _ := r.send("--copies", "4")
			r.wantState(begun, "cancelled")
			ct.Check(r, ct.Want("the copies", sent.Copies, 4))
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
		},
	} {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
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
	mended, _ := r.send()
	ct.Check(t, errors.Join(ct.Want("the delivery", mended.Delivery, first.Delivery), ct.Want("safe", mended.Safe, true)))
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

	ct.Eventually(t, rerunPatience, func() error {
		return ct.Want("it waits for a relay", strings.Contains(process.Stderr(), "no relay can take"), true)
	})
	running.edit("widen", id, "--regions", "europe")
	rerun.edit("widen", stopped, "--regions", "europe")
	sent, _ := rerun.send("--regions", "asia")
	ct.Check(t, errors.Join(ct.Want("the delivery", sent.Delivery, stopped), process.Wait().Err()))

	sent, _ = fewer.send("--regions", "asia", "--copies", "2")
	fewer.wantState(tooMany, "cancelled")
	ct.Check(t, ct.Want("the copies", sent.Copies, 2))
}
