package sending

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAResumeGoesOnOnlyWithItsOwnRequest(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4, Users: []string{"alice", "bob", "carol"}})
	alice := ct.Must(baton.Open(c.User("alice").Home))(t)
	defer alice.Close()
	resume := func(r resend, id string, changes ...func(*baton.SendOptions)) error {
		o := baton.SendOptions{Paths: []string{r.path}, To: baton.Who{People: []string{"bob"}}, Resume: id}
		for _, change := range changes {
			change(&o)
		}
		sent, err := alice.Send(r.Context(), o)
		if err != nil {
			return err
		}
		return ct.Want("the delivery", sent.Delivery.String(), id)
	}
	andCarol := func(o *baton.SendOptions) { o.To.People = []string{"bob", "carol"} }
	other, _ := ct.Package(t, 0, 3e6, 2)
	refusesOthers := func(r resend, id string) {
		for name, change := range map[string]func(*baton.SendOptions){
			"more people": andCarol,
			"other paths": func(o *baton.SendOptions) { o.Paths = []string{other} },
			"more copies": func(o *baton.SendOptions) { o.Copies = 4 },
			"a title":     func(o *baton.SendOptions) { o.Title, o.Again = "other", true },
			"an expiry":   func(o *baton.SendOptions) { o.Expires = time.Hour },
			"no keep":     func(o *baton.SendOptions) { o.Keep = new(time.Duration) },
		} {
			if err := resume(r, id, change); !errors.Is(err, baton.ErrUsage) {
				r.Errorf("with %s: %v", name, err)
			}
		}
	}
	for name, story := range ct.InOrder(map[string]func(r resend){
		"an upload": func(r resend) {
			begun := r.interrupted()
			refusesOthers(r, begun)
			ct.Check(r, resume(r, begun))
		},
		"after newer sends, and with no source": func(r resend) {
			sent, _ := r.send()
			r.edit("add", sent.Delivery, "--to", "carol")
			r.send("--again", "--title", "newer")
			r.write("", "changed since")
			r.send()
			refusesOthers(r, sent.Delivery)
			ct.Check(r, errors.Join(resume(r, sent.Delivery), os.Remove(r.path), resume(r, sent.Delivery)))
		},
		"for fewer people": func(r resend) {
			sent, _ := r.send("--to", "carol")
			ct.Check(r, ct.Want("it is refused", errors.Is(resume(r, sent.Delivery), baton.ErrUsage), true))
		},
		"with other patterns": func(r resend) {
			r.folder()
			sent, _ := r.send("--exclude", "*.pdf")
			without := func(patterns ...string) error {
				return resume(r, sent.Delivery, func(o *baton.SendOptions) { o.Exclude = patterns })
			}
			ct.Check(r, ct.Want("fewer files are refused", errors.Is(without("*.pdf", "*.wav"), baton.ErrUsage), true))
			ct.Check(r, ct.Want("more are refused", errors.Is(without(), baton.ErrUsage), true))
			ct.Check(r, errors.Join(without("contract.pdf"), os.RemoveAll(r.path), without("*.pdf")))
		},
		"with a hash list of other files": func(r resend) {
			sent, _ := r.send()
			r.write("", "changed since")
			list := filepath.Join(r.TempDir(), "list.mhl")
			err := resume(r, sent.Delivery, func(o *baton.SendOptions) { o.HashList = list })
			_, absent := os.Stat(list)
			ct.Check(r, ct.Want("it fails and writes none", errors.Is(err, baton.ErrLocal) && absent != nil, true))
		},
		"after a cancel": func(r resend) {
			begun := r.interrupted()
			r.edit("cancel", begun)
			ct.Check(r, ct.Want("it says so", errors.Is(resume(r, begun), baton.ErrCancelled), true))
		},
		"the error has the first request": func(r resend) {
			begun := r.interrupted("--title", "grade", "--note", "final", "--keep", "2h", "--expires", "1d", "--copies", "2")
			err := resume(r, begun)
			first, differs := errors.AsType[*baton.DiffersError](err)
			if !differs || !errors.Is(err, baton.ErrDiffers) || first.Delivery.String() != begun {
				r.Fatal(err)
			}
			ct.Check(r, resume(r, begun, func(o *baton.SendOptions) {
				o.Title, o.Note, o.Copies, o.Holders, o.Expires, o.Keep = first.Title, first.Note, first.Copies, first.Holders, first.Expires, &first.Keep
			}))
		},
		"its Again is older than a revocation in it": func(r resend) {
			begun := r.interrupted("--to", "carol", "--again")
			r.edit("revoke", begun, "--to", "carol")
			r.write("", "changed since")
			err := resume(r, begun, andCarol, func(o *baton.SendOptions) { o.Again = true })
			refusal, revoked := errors.AsType[*baton.RevokedError](err)
			if !revoked || refusal.Delivery.String() != begun || len(refusal.People) != 1 || refusal.People[0].String() != c.User("carol").ID {
				r.Fatal(err)
			}
		},
	}) {
		t.Run(name, func(t *testing.T) { story(newResend(t, c)) })
	}
}
