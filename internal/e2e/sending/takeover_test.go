package sending

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestEditsLeaveTheRecipientsThatTheLastOneNames(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, Users: []string{"alice", "bob", "carol", "dave"}})
	alice := ct.Must(baton.Open(c.User("alice").Home))(t)
	edit := func(r resend, delivery string, to baton.Who) string {
		return ct.Must(alice.Send(r.Context(), baton.SendOptions{Paths: []string{r.path}, To: to, Edits: delivery}))(r).Delivery.String()
	}
	for name, story := range map[string]func(r resend){
		"members who are edited out, and back in": func(r resend) {
			team := func(members ...string) baton.Who {
				return baton.Who{Teams: []baton.Team{{Name: "South", Members: members}}}
			}
			id := edit(r, "", team("bob", "carol", "dave"))
			edit(r, id, team("bob"))
			ct.Fails(r, c.User("carol").Run(r.Context(), "receive", id, "--out", r.TempDir()), 3, "revoked")
			edit(r, id, team("bob", "carol", "dave"))
			ct.Receive(r, c.User("carol"), id, r.want)
		},
		"an edit to what another upload is for": func(r resend) {
			kept := r.interrupted()
			other := r.interrupted("--to", "carol")
			ct.Check(r, ct.Want("the delivery", edit(r, other, baton.Who{People: []string{"bob"}}), kept))
			r.wantState(other, "cancelled")
		},
		"an edit to what is handed off already": func(r resend) {
			kept, _ := r.send()
			other := r.interrupted("--to", "carol")
			ct.Check(r, ct.Want("the delivery", edit(r, other, baton.Who{People: []string{"bob"}}), kept.Delivery))
			r.wantState(other, "cancelled")
		},
		"a resume for fewer people": func(r resend) {
			sent, _ := r.send("--to", "carol")
			_, err := alice.Send(r.Context(), baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery})
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrUsage), true))
		},
		"a resume of other paths": func(r resend) {
			sent, _ := r.send()
			other, _ := ct.Package(r.T, 0, 1e3, 2)
			_, err := alice.Send(r.Context(), baton.SendOptions{Paths: []string{other}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery})
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrUsage), true))
		},
		"a resume of other paths after a newer send": func(r resend) {
			sent, _ := r.send()
			r.send("--again", "--title", "newer")
			other, _ := ct.Package(r.T, 0, 3e6, 2)
			resume := baton.SendOptions{Paths: []string{other}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery}
			_, err := alice.Send(r.Context(), resume)
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrUsage), true))
			ct.Check(r, os.WriteFile(r.path, []byte("changed since"), 0o600))
			resume.Paths = []string{r.path}
			ct.Check(r, ct.Want("with its own path", ct.Must(alice.Send(r.Context(), resume))(r).Delivery.String(), sent.Delivery))
		},
		"a resume that leaves out other files": func(r resend) {
			r.path = r.TempDir()
			for _, name := range []string{"cut.mov", "budget.xls", "cut.tmp"} {
				ct.Check(r, os.WriteFile(filepath.Join(r.path, name), []byte(name), 0o600))
			}
			sent, _ := r.send("--exclude", "*.tmp")
			resume := func(exclude ...string) error {
				_, err := alice.Send(r.Context(), baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery, Exclude: exclude})
				return err
			}
			ct.Check(r, ct.Want("fewer files are refused", errors.Is(resume("*.tmp", "*.xls"), baton.ErrUsage), true))
			ct.Check(r, ct.Want("more are refused", errors.Is(resume(), baton.ErrUsage), true))
			ct.Check(r, resume("cut.tmp"))
			ct.Check(r, os.RemoveAll(r.path))
			ct.Check(r, resume("*.tmp"))
		},
		"a resume with more copies": func(r resend) {
			sent, _ := r.send()
			_, err := alice.Send(r.Context(), baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery, Copies: 4})
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrUsage), true))
		},
	} {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}

func TestAnExactSendEndsNothingButItsOwn(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 9, Records: 1, Users: []string{"alice", "bob", "carol"}})
	alice := ct.Must(baton.Open(c.User("alice").Home))(t)
	try := func(r resend, o baton.SendOptions, people ...string) (string, error) {
		o.Paths, o.To, o.Exact = []string{r.path}, baton.Who{People: people}, true
		sent, err := alice.Send(r.Context(), o)
		return sent.Delivery.String(), err
	}
	for name, story := range map[string]func(r resend){
		"two uploads of the same paths both resume": func(r resend) {
			first := r.interrupted()
			ctx, stop := context.WithCancel(r.Context())
			defer stop()
			var second string
			ctx, done := baton.Observe(ctx, baton.Observer{Progress: func(now baton.Progress) {
				if now.Delivery != "" {
					second = now.Delivery
					stop()
				}
			}})
			other := baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Title: "other", Again: true, Exact: true, Limit: 100e3}
			_, _ = alice.Send(ctx, other) // it is stopped
			done()
			r.wantState(second, "uploading")
			ct.Check(r, ct.Want("the first", ct.Must(try(r, baton.SendOptions{Resume: first}, "bob"))(r), first))
			ct.Check(r, ct.Want("the second", ct.Must(try(r, baton.SendOptions{Resume: second, Title: "other", Again: true}, "bob"))(r), second))
		},
		"a delivery beside an upload is found again": func(r resend) {
			first := r.interrupted("--to", "carol")
			other := baton.SendOptions{Title: "other", Again: true}
			second := ct.Must(try(r, other, "bob", "carol"))(r)
			r.edit("revoke", second, "--to", "carol")
			ct.Check(r, ct.Want("the first", ct.Must(try(r, baton.SendOptions{}, "bob", "carol"))(r), first))
			r.edit("cancel", first)
			again, _ := r.send("--to", "carol", "--title", "other")
			ct.Check(r, ct.Want("the second", again.Delivery, second))
		},
		"other bytes under the same names": func(r resend) {
			first := r.interrupted()
			ct.Check(r, os.WriteFile(r.path, make([]byte, ct.Must(os.Stat(r.path))(r).Size()), 0o600))
			ct.Must(try(r, baton.SendOptions{}, "bob"))(r)
			r.wantState(first, "uploading")
		},
		"an edit of one that is handed off, beside an upload": func(r resend) {
			sent := ct.Must(try(r, baton.SendOptions{}, "carol"))(r)
			other := r.interrupted()
			ct.Check(r, ct.Want("the delivery", ct.Must(try(r, baton.SendOptions{Edits: sent}, "bob"))(r), sent))
			r.wantState(other, "uploading")
		},
		"another title and fewer people after the handoff": func(r resend) {
			sent, _ := r.send("--to", "carol")
			ct.Must(try(r, baton.SendOptions{Edits: sent.Delivery, Title: "other"}, "bob"))(r)
			ct.Fails(r, c.User("carol").Run(r.Context(), "receive", sent.Delivery, "--out", r.TempDir()), 3, "revoked")
		},
		"regions that were widened since": func(r resend) {
			sent, _ := r.send("--regions", "europe")
			r.edit("widen", sent.Delivery, "--regions", "asia")
			_, err := try(r, baton.SendOptions{Holders: baton.Holders{Regions: []string{"europe"}}}, "bob")
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrDiffers), true))
		},
	} {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}

func TestAnUnreadableNoteCancelsNoUpload(t *testing.T) {
	t.Parallel()
	r := newResend(t, ct.Start(t, cluster.Options{Relays: 3, Records: 4}))
	running, begun := r.begin()
	note := filepath.Join(r.alice.Home, "work/received", begun, "listing.1")
	ct.Eventually(t, rerunPatience, func() error { return os.Rename(note, note+".aside") })
	running.Kill()
	ct.Check(t, errors.Join(os.Symlink(note, note), os.Chmod(r.path, 0o640)))
	ct.Fails(t, r.try(), 5, "listing.1")
	ct.Check(t, os.Rename(note+".aside", note))
	sent, _ := r.send()
	ct.Check(t, ct.Want("the delivery", sent.Delivery, begun))
}
