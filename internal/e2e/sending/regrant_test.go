package sending

import (
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestARerunRemembersWhoWasRevokedOrAdded(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 1, Users: []string{"alice", "bob", "carol", "dave"}})
	for name, story := range map[string]func(r resend){
		"past a cancelled duplicate": func(r resend) {
			first, _ := r.send("--to", "carol")
			for later := range int64(2) {
				ct.Check(r, os.Chtimes(r.path, time.Time{}, time.Unix(1e9+later, 0)))
				duplicate, _ := r.send("--to", "carol")
				r.edit("cancel", duplicate.Delivery)
			}
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
			again, _ := r.send("--to", "carol", "--again")
			r.edit("cancel", again.Delivery)
			r.send("--to", "carol")
		},
		"past an --again from before a signer's revocation": func(r resend) {
			first, _ := r.send("--to", "carol")
			ct.Check(r, c.User("carol").Run(r.Context(), "receive", first.Delivery, "--out", r.TempDir()).Err())
			again, _ := r.send("--to", "carol", "--again", "--title", "other")
			r.edit("cancel", again.Delivery)
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
		},
		"past a duplicate with an overruled revocation": func(r resend) {
			first, _ := r.send("--to", "carol")
			ct.Check(r, os.Chtimes(r.path, time.Time{}, time.Unix(1e9, 0)))
			second, _ := r.send("--to", "carol")
			r.edit("revoke", second.Delivery, "--to", "carol")
			again, _ := r.send("--to", "carol", "--again")
			r.edit("cancel", again.Delivery)
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
		},
		"past two cancelled duplicates to a group": func(r resend) {
			r.edit("group", "add", "unit", "carol")
			first, _ := r.send("--to", "@unit")
			var duplicates []string
			for later := range int64(2) {
				ct.Check(r, os.Chtimes(r.path, time.Time{}, time.Unix(1e9+later, 0)))
				duplicate, _ := r.send("--to", "@unit")
				duplicates = append(duplicates, duplicate.Delivery)
			}
			for _, duplicate := range duplicates {
				r.edit("cancel", duplicate)
			}
			r.edit("group", "add", "unit", "dave")
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "@unit"), 1, "you have revoked carol")
		},
		"past a cancelled send to a larger group": func(r resend) {
			r.edit("group", "add", "crew", "carol")
			first, _ := r.send("--to", "@crew")
			r.edit("group", "add", "crew", "dave")
			r.edit("cancel", r.interrupted("--to", "@crew"))
			r.edit("revoke", first.Delivery, "--to", "carol")
			ct.Fails(r, r.try("--to", "@crew"), 1, "you have revoked carol")
			again, _ := r.send("--to", "@crew", "--again")
			r.edit("cancel", again.Delivery)
			r.send("--to", "@crew")
		},
		"past a send that was cancelled as it ran": func(r resend) {
			r.edit("revoke", r.interrupted("--to", "carol"), "--to", "carol")
			running, second := r.begin("--to", "carol", "--again", "--title", "other")
			r.edit("cancel", second)
			running.Wait()
			ct.Fails(r, r.try("--to", "carol"), 1, "you have revoked carol")
		},
		"of a send that was cancelled as it ran": func(r resend) {
			running, first := r.begin()
			r.edit("add", first, "--to", "dave")
			r.edit("cancel", first)
			running.Wait()
			_, warnings := r.send()
			r.wantSaid(warnings, "is not for dave")
		},
		"past a contact's new id": func(r resend) {
			r.edit("contact", "add", "erin", c.User("bob").ID)
			first, _ := r.send("--to", "carol,erin")
			r.edit("revoke", first.Delivery, "--to", "carol")
			r.edit("contact", "remove", "erin")
			r.edit("contact", "add", "erin", c.User("dave").ID)
			ct.Fails(r, r.try("--to", "carol,erin"), 1, "you have revoked carol")
			r.send("--to", "carol,dave") // another command says what the user means
		},
	} {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}
