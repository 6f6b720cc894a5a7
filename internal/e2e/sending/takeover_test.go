package sending

import (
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
		"a resume with more copies": func(r resend) {
			sent, _ := r.send()
			_, err := alice.Send(r.Context(), baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Resume: sent.Delivery, Copies: 4})
			ct.Check(r, ct.Want("it is refused", errors.Is(err, baton.ErrUsage), true))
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
