package versions_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func (s *studio) id(user *cluster.User) baton.ID { return ct.Client(s.T, user).Identity().ID }

func (s *studio) rekey(name string, to *cluster.User) {
	s.edit("contact", "remove", name)
	s.edit("contact", "add", name, s.id(to).String())
}

func TestACorrectionDoesNotGoToAContactsOldKey(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--to-any", "North=carol").id
		s.correct()
		s.rekey("carol", s.dave)
		for _, flags := range [][]string{nil, {"--dry-run"}, {"--again"}} {
			run := s.alice.Run(s.Context(), append([]string{"send", s.reel, "--replaces", v1}, flags...)...)
			ct.Fails(s, run, 2, "carol ("+s.id(s.carol).String()+") has another id now", "--to")
		}
		v2 := s.send("--replaces", v1, "--to", "bob,carol").id
		s.receive(s.dave, v2, s.TempDir())
		ct.Fails(s, s.carol.Run(s.Context(), "show", v2), 3)
		s.render(frame(6))
		s.receive(s.dave, s.send("--replaces", v2).id, s.TempDir())
	})
}

func TestASecondContactOfALikeNameNeedsOneDecision(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		s.edit("contact", "add", "Bob's assistant", s.id(s.carol).String())
		last := s.send("--to", "bob").id
		s.edit("contact", "add", "bob at home", s.id(s.bob).String())
		for _, name := range []string{"bobby", "bob-new", "New Bob", "bob2"} {
			s.edit("contact", "add", name, s.id(s.dave).String())
			s.render(frame(1))
			if name != "bobby" {
				ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", last), 2, "bob ("+s.id(s.bob).String()+") may have another id now, that of "+name, "--to")
				last = s.send("--replaces", last, "--to", "bob").id
				s.render(frame(1))
			}
			last = s.send("--replaces", last).id
		}
	})
}

func TestAddingAnOldKeyOneselfIsTheDecision(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		s.rekey("carol", s.dave)
		v1 := s.send("--to", "bob").id
		s.edit("add", v1, "--to", s.id(s.carol).String())
		s.correct()
		v2 := s.send("--replaces", v1).id
		s.receive(s.carol, v2, s.TempDir())

		s.edit("add", v2, "--to", "carol")
		s.rekey("carol", s.bob)
		s.render(frame(6))
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v2), 2, "has another id now")
	})
}

func TestAnOutdatedListDecidesNothingOnAnOldKey(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1, list := s.send("--to", "carol").id, filepath.Join(s.TempDir(), "crew.txt")
		s.rekey("carol", s.dave)
		ct.Check(s, os.WriteFile(list, []byte(s.id(s.carol).String()+"\nbob\n"), 0o600))
		s.edit("add", v1, "--to-file", list)
		s.correct()
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1), 2, "has another id now")
	})
}

func TestAStoppedCorrectionDoesNotGoOnToAContactsOldKey(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol").id
		for i := range frames {
			s.render(frame(i))
		}
		client := ct.Client(s.T, s.alice)
		ctx, stop := context.WithTimeout(s.alice.Context(s.Context()), 10*time.Second)
		defer stop()
		_, err := client.Send(ctx, baton.SendOptions{Paths: []string{s.reel}, Replaces: v1, Limit: 100e3})
		equal(s, "the first run was stopped", err != nil, true)
		s.rekey("carol", s.dave)
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1), 2, "has another id now", "unfinished upload")
	})
}

// The model compares two address books: the one at the earlier version's send, and the one now. It knows nothing of
// the home's notes.
func TestEveryChangeOfAnHeirsKeyNeedsOneDecision(t *testing.T) {
	ct.Quick(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inStudio(t, func(s *studio) { playKeyChanges(s, rand.New(rand.NewPCG(seed, 1))) })
		})
	}
}

func playKeyChanges(s *studio, random *rand.Rand) {
	client, ctx, path := ct.Client(s.T, s.alice), s.alice.Context(s.Context()), filepath.Join(s.TempDir(), "cut")
	ids, names := []baton.ID{s.id(s.bob), s.id(s.carol), s.id(s.dave)}, []string{"bob", "carol", "dave", "post"}
	send := func(earlier string, to []baton.ID) (baton.Handoff, error) {
		ct.Check(s, os.WriteFile(path, fmt.Append(nil, random.Int()), 0o600))
		o := baton.SendOptions{Paths: []string{path}, Replaces: earlier}
		for _, id := range to {
			o.To.People = append(o.To.People, id.String())
		}
		return client.Send(ctx, o)
	}
	heirs := ids[:2]
	last, then := ct.Must(send("", heirs))(s), ct.Must(client.Contacts())(s)
	var refusals, passes int
	for range 20 {
		edits := random.IntN(3)
		for range edits {
			name := names[random.IntN(len(names))]
			_, _ = client.RemoveContact(name) // it may be gone already
			if random.IntN(4) > 0 {
				ct.Must(client.AddContact(name, ids[random.IntN(len(ids))].String()))(s)
			}
		}
		now := ct.Must(client.Contacts())(s)
		var changed []string
		for name, old := range then {
			id, has := now[name]
			if slices.Contains(heirs, old) && id != old && (has || !slices.Contains(slices.Collect(maps.Values(now)), old)) {
				changed = append(changed, name)
			}
		}
		next, err := send(last.Delivery.String(), nil)
		if refusal, is := errors.AsType[*baton.KeyChangedError](err); is {
			if refusals++; edits == 0 {
				s.Fatal("it asks again, although no contact has changed:", err)
			}
			changed = slices.DeleteFunc(changed, func(name string) bool {
				return slices.ContainsFunc(refusal.Changes, func(c baton.KeyChange) bool { return c.Name == name && c.Old == then[name] && c.New == now[name] })
			})
			first := random.IntN(len(ids))
			heirs = ids[first : first+1+random.IntN(len(ids)-first)]
			next, err = send(last.Delivery.String(), heirs)
		} else {
			passes++
		}
		ct.Check(s, err)
		equal(s, "the changed contacts that it did not ask about", strings.Join(changed, ", "), "")
		last, then = next, now
	}
	equal(s, "some corrections were refused, and some were not", refusals > 0 && passes > 0, true)
}

func TestOnlyApprovedNewPathsGoWithGivenPatterns(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		s.write(filepath.Join(s.reel, "private", "pay.txt"), "pay")
		v1 := s.send("--to", "bob", "--exclude", "private").id
		client, ctx := ct.Client(s.T, s.alice), s.alice.Context(s.Context())
		left := ct.Must(client.Inheritance(ctx, v1))(s)
		equal(s, "what it passes on", fmt.Sprint(left.Paths, left.Exclude, baton.Names(left.To)), fmt.Sprint([]string{s.reel}, []string{"private"}, "bob"))
		var shown []string
		o := baton.SendOptions{Paths: left.Paths, Replaces: v1, Exclude: []string{"*.tmp"}, ApproveNewPaths: func(paths []string) bool { shown = paths; return false }}
		_, err := client.Send(ctx, o)
		equal(s, "it is refused", errors.As(err, new(*baton.NewPathsError)), true)
		equal(s, "the paths", strings.Join(shown, " "), "reel/private reel/private/pay.txt")
		o.ApproveNewPaths = func([]string) bool { return true }
		s.receive(s.bob, ct.Must(client.Send(ctx, o))(s).Delivery.String(), s.TempDir())
	})
}

// Commit f6dab36 kept neither of the two notes.
func TestACorrectionAsksAboutAKeyThatChangedBeforeTheHomeKeptNotes(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol").id
		s.rekey("carol", s.dave)
		ct.Check(s, errors.Join(os.Remove(filepath.Join(s.alice.Home, "former-contacts.json")), os.Remove(filepath.Join(s.alice.Home, "work", "received", v1, "sources.1"))))
		s.correct()
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1), 2, s.id(s.carol).String(), "--to")
		v2 := s.send("--replaces", v1, "--to", "bob,"+s.id(s.carol).String()).id
		s.render(frame(6))
		s.send("--replaces", v2)
	})
}
