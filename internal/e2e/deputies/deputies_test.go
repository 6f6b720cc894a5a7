// Package deputies tests colleagues who manage a member's deliveries, on networks in fake time.
package deputies

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/kit/sample"
)

func TestMain(m *testing.M) { ct.Main(m) }

// A studio is a network in which alice sends, and dora may become her deputy.
type studio struct {
	*cluster.Cluster
	t                       *testing.T
	alice, bob, carol, dora *cluster.User
	packages                uint64
}

func inStudio(t *testing.T, test func(*testing.T, *studio)) { inStudioWith(t, cluster.Options{}, test) }

func inStudioWith(t *testing.T, options cluster.Options, test func(*testing.T, *studio)) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		options.Relays, options.Users = 4, []string{"alice", "bob", "carol", "dora"}
		c := ct.Start(t, options)
		test(t, &studio{Cluster: c, t: t, alice: c.User("alice"), bob: c.User("bob"), carol: c.User("carol"), dora: c.User("dora")})
	})
}

func last[T any](t *testing.T, user *cluster.User, args ...string) T {
	t.Helper()
	return ct.Must(cluster.Last[T](user.JSON(t.Context(), args...)))(t)
}

// run returns what a command prints, which must succeed.
func (s *studio) run(user *cluster.User, args ...string) string {
	s.t.Helper()
	ran := user.Run(s.t.Context(), args...)
	ct.Check(s.t, ran.Err())
	return ran.Stdout + ran.Stderr
}

func (s *studio) says(text string, phrases ...string) {
	s.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			s.t.Errorf("%q is missing from:\n%.3000s", phrase, text)
		}
	}
}

func (s *studio) send(flags ...string) (id string, files sample.Manifest) {
	s.t.Helper()
	s.packages++
	path, files := ct.Package(s.t, 3, 1e5, s.packages)
	return ct.Must(s.alice.Send(s.t.Context(), path, "bob", flags...))(s.t).Delivery, files
}

func (s *studio) house() *cluster.User {
	return &cluster.User{Binary: s.Binary, Home: filepath.Join(s.t.TempDir(), "home"), Host: cluster.NewHost()}
}

func (s *studio) link(by *cluster.User, id, name string) string {
	s.t.Helper()
	return last[struct{ Links []struct{ Link string } }](s.t, by, "add", id, "--to-link", name).Links[0].Link
}

func (s *studio) wantSent(user *cluster.User, want int) {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the deliveries in sent", len(ct.Must(user.Sent(s.t.Context()))(s.t)), want))
}

func (s *studio) withdraw(args ...string) {
	s.t.Helper()
	s.run(s.Operator(), append([]string{"network", "withdraw", "--dir", s.Dir}, args...)...)
}

func TestADeputyManagesWhileTheSenderIsAway(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		id, files := s.send("--title", "Feature", "--to-link", "North", "--expires", "1h")
		s.says(s.run(s.alice, "deputy", "add", "dora"), "can read the files")
		later, _ := s.send("--title", "Trailer")
		s.says(s.run(s.alice, "deputy", "list"), "dora", s.dora.ID)
		s.alice.Host.CutOff()

		s.says(s.run(s.dora, "sent"), "Feature", "Trailer", "alice", "safe")
		s.says(s.run(s.dora, "show", id), "Feature")
		s.run(s.dora, "custody", id)
		s.run(s.dora, "revoke", id, "--to", "North")
		s.run(s.dora, "expire", id, "--expires", "3d")
		s.run(s.dora, "add", id, "--to", "carol")
		ct.Receive(t, s.carol, id, files)
		ct.Receive(t, s.house(), s.link(s.dora, id, "North"), files)
		s.says(s.run(s.dora, "cancel", later), "cancelled")
		ct.Fails(t, s.bob.Run(t.Context(), "receive", later, "--out", t.TempDir()), 3, "deputy")
		ct.Fails(t, s.dora.Run(t.Context(), "receive", id, "--out", t.TempDir()), 3, "not a recipient")
		ct.Fails(t, s.dora.Run(t.Context(), "widen", id, "--regions", "far"), 3, "only its sender")
		ct.Check(t, ct.Want("her inbox", len(ct.Must(s.dora.Inbox(t.Context()))(t)), 0))

		s.alice.Host.Reconnect()
		var hers []string
		for _, e := range ct.Must(cluster.Lines[baton.LogEntry](s.alice.JSON(t.Context(), "log", id)))(t) {
			if e.ByMember == "dora" && e.By.String() == s.dora.ID {
				hers = append(hers, string(e.Kind)+" "+e.RecipientName)
			}
		}
		ct.Check(t, ct.Want("her lines of the log", strings.Join(hers, ","), "revoked North,terms_changed ,added carol,added North"))
		s.says(s.run(s.alice, "log", later), "deputy_added")
		s.says(s.run(s.alice, "status", later), "The deputy dora cancelled it")

		out := filepath.Join(t.TempDir(), "out")
		s.run(s.alice, "report", id, "--out", out+".html")
		s.says(string(ct.Must(os.ReadFile(out+".html"))(t)), "Revoked by dora, a deputy", "Added by dora, a deputy", "last changed by dora")
		s.says(string(ct.Must(os.ReadFile(out+".csv"))(t)), ",,dora,false,\r\n", ",,dora,,false,\r\n")
		for _, party := range []*cluster.User{s.alice, s.dora, s.carol} {
			s.run(party, "proof", id, "--out", out)
			s.says(s.run(s.house(), "verify", out, "--network", s.NetworkFile), "The deputy dora (", ") added carol")
		}
		ct.Receive(t, s.bob, id, files)
	})
}

func TestARemovedDeputyCanDoNothingAndHerEditsStand(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		id, files := s.send()
		ended, _ := s.send()
		s.run(s.alice, "cancel", ended)
		s.run(s.dora, "add", id, "--to", "carol")
		s.link(s.dora, id, "South")

		former := last[baton.FormerDeputy](t, s.alice, "deputy", "remove", "dora")
		if len(former.Added) != 2 || former.Added[0].Recipient.Name != "carol" || former.Added[1].Recipient.Name != "South" {
			t.Errorf("she is said to have added %+v", former.Added)
		}
		for _, args := range [][]string{{"add", id, "--to", "dora"}, {"revoke", id, "--to", "bob"}, {"expire", id, "--keep", "0"}, {"cancel", id}} {
			ct.Fails(t, s.dora.Run(t.Context(), args...), 3)
		}
		ct.Fails(t, s.dora.Run(t.Context(), "status", id), 3)
		s.says(s.run(s.alice, "deputy", "remove", "dora"), "carol", "South")
		s.says(s.run(s.alice, "deputy", "list"), "no deputies")
		s.send()
		s.wantSent(s.dora, 0)
		ct.Receive(t, s.carol, id, files)

		s.run(s.alice, "deputy", "add", "dora")
		s.wantSent(s.dora, 3)
		s.run(s.dora, "revoke", id, "--to", "South")
	})
}

func TestAFormerDeputyWhoIsARecipientSeesOnlyHerPart(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		plain, plainFiles := s.send("--to", "dora")
		edited, editedFiles := s.send("--to", "dora") // her part of this one has her appointment
		s.wantSent(s.dora, 0)
		s.run(s.alice, "deputy", "add", "dora")
		s.run(s.dora, "expire", edited, "--expires", "3d")
		s.wantSent(s.dora, 2)
		s.Records()[0].Host.CutOff() // which goes on showing her all
		s.run(s.alice, "deputy", "remove", "dora")
		s.Records()[0].Host.Reconnect()
		s.wantSent(s.dora, 0)
		time.Sleep(2 * time.Minute)
		for id, files := range map[string]sample.Manifest{plain: plainFiles, edited: editedFiles} {
			ct.Fails(t, s.dora.Run(t.Context(), "revoke", id, "--to", "bob"), 3, "not yours to change")
			ct.Fails(t, s.dora.Run(t.Context(), "add", id, "--to", "carol"), 3, "not yours to change")
			ct.Receive(t, s.dora, id, files)
			proof := filepath.Join(t.TempDir(), "proof")
			s.run(s.dora, "proof", id, "--out", proof)
			for _, args := range [][]string{{"status", id}, {"log", id}, {"inbox"}, {"verify", proof, "--network", s.NetworkFile}} {
				if shown := s.run(s.dora, append(args, "--json")...); strings.Contains(shown, s.bob.ID) || !strings.Contains(shown, s.dora.ID) {
					t.Errorf("%s shows her: %s", args[0], shown)
				}
			}
		}
		s.run(s.alice, "deputy", "add", "dora")
		s.wantSent(s.dora, 2)
		s.run(s.dora, "revoke", plain, "--to", "bob")
	})
}

func TestTheLogHasEachRemovalAndReturnOnce(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		deputy := func(verbs ...string) {
			for _, verb := range verbs {
				s.run(s.alice, "deputy", verb, "dora")
				time.Sleep(5 * time.Second)
			}
		}
		first, _ := s.send()
		deputy("add", "add", "remove", "remove", "add")
		s.run(s.dora, "revoke", first, "--to", "bob")
		second, _ := s.send()
		deputy("remove")
		for id, want := range map[string]string{first: "deputy_added deputy_removed deputy_added revoked deputy_removed", second: "deputy_added deputy_removed"} {
			var hers []string
			for _, e := range ct.Must(cluster.Lines[baton.LogEntry](s.alice.JSON(t.Context(), "log", id)))(t) {
				if e.ByMember == "dora" || e.RecipientMember == "dora" && e.ByMember == "alice" {
					hers = append(hers, string(e.Kind))
				}
			}
			ct.Check(t, ct.Want("her lines of the log", strings.Join(hers, " "), want))
		}
	})
}

func TestOnlyItsIssuerShowsALink(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		path, files := ct.Package(t, 0, 1e4, 1)
		type result struct {
			Delivery string
			Links    []struct{ Link string }
		}
		first := last[result](t, s.alice, "send", path, "--to-link", "North")
		ct.Fails(t, s.dora.Run(t.Context(), "add", first.Delivery, "--to-link", "North"), 2, "a colleague has issued")
		s.run(s.dora, "revoke", first.Delivery, "--to", "North")
		hers := s.link(s.dora, first.Delivery, "North")
		ct.Check(t, ct.Want("her link, asked for again", s.link(s.dora, first.Delivery, "North"), hers))
		ct.Check(t, ct.Want("the links of a rerun", len(last[result](t, s.alice, "send", path, "--to-link", "North").Links), 0))
		ct.Fails(t, s.dora.Run(t.Context(), "receive", hers, "--out", t.TempDir()), 2, "your own link")
		ct.Fails(t, s.house().Run(t.Context(), "receive", first.Links[0].Link, "--out", t.TempDir()), 3, "revoked")
		s.run(s.house(), "show", hers)
		ct.Receive(t, s.house(), hers, files)
	})
}

func TestADeputyCancelsForAWithdrawnSenderUnlessSheIsVoided(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		first, _ := s.send()
		second, files := s.send()
		s.withdraw("alice")
		ct.Fails(t, s.dora.Run(t.Context(), "add", first, "--to", "carol"), 1, "withdrawn")
		s.run(s.dora, "cancel", first)
		s.withdraw("alice", "--void-deputies")
		ct.Fails(t, s.dora.Run(t.Context(), "cancel", second), 3)
		ct.Receive(t, s.bob, second, files)
	})
}

func TestAWithdrawnDeputyStopsNoSendAndHerUnusedLinksAreVoid(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		id, _ := s.send("--title", "Feature")
		s.says(s.run(s.dora, "watch", "--sent", "--once", "--json"), `"title":"Feature"`)
		link := s.link(s.dora, id, "North")
		s.withdraw("dora")
		ct.Fails(t, s.house().Run(t.Context(), "receive", link, "--out", t.TempDir()), 3, "withdrawn")
		path, _ := ct.Package(t, 0, 1e4, 9)
		s.says(s.run(s.alice, "send", path, "--to", "bob"), "a deputy is left out")
		s.says(s.run(s.alice, "deputy", "list"), "withdrawn")
		s.says(s.run(s.alice, "deputy", "remove", "dora"), "North")
	})
}

func TestADeputyWhoIsNamedDuringAnUploadCoversIt(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		path, files := ct.Package(t, 0, 1e6, 1)
		sending := s.alice.Start(t.Context(), "send", path, "--to", "bob", "--limit", "30kB")
		time.Sleep(10 * time.Second)
		ctx, sender, deputy := s.alice.Context(t.Context()), ct.Client(t, s.alice), ct.Client(t, s.dora)
		ct.Check(t, ct.Want("the deputy", ct.Must(sender.AddDeputy(ctx, "dora"))(t).Member, "dora"))
		ctx = s.dora.Context(t.Context())
		seen := ct.Must(deputy.Sent(ctx))(t)[0]
		if seen.State != baton.Uploading || !seen.AsDeputy {
			t.Fatalf("she sees %+v", seen)
		}
		_, _, err := deputy.Add(ctx, seen.Delivery.String(), baton.Who{People: []string{"carol"}})
		ct.Check(t, err)
		ct.Check(t, sending.Wait().Err())
		ct.Receive(t, s.carol, seen.Delivery.String(), files)
	})
}

func TestANewVersionKeepsWhatADeputyHasDone(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		first, _ := s.send()
		s.run(s.dora, "add", first, "--to", "carol", "--to-link", "North", "--link-expires", "1d", "--link-passphrase")
		s.run(s.dora, "revoke", first, "--to", "bob")
		path, files := ct.Package(t, 3, 1e5, 9)
		ct.Fails(t, s.dora.Run(t.Context(), "send", path, "--replaces", first), 3, "only its sender")
		second := last[struct {
			Delivery string
			Links    []struct{ Passphrase, Lapses string }
		}](t, s.alice, "send", path, "--replaces", first)
		if len(second.Links) != 1 || second.Links[0].Passphrase == "" || second.Links[0].Lapses == "" {
			t.Errorf("her guarded link is followed by %+v", second.Links)
		}
		ct.Receive(t, s.carol, second.Delivery, files)
		ct.Fails(t, s.bob.Run(t.Context(), "status", second.Delivery), 3)
		s.run(s.dora, "cancel", second.Delivery)
	})
}

func TestAFormerDeputyInheritsNothingByHavingAddedHerself(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		first, _ := s.send()
		s.run(s.dora, "add", first, "--to", s.dora.ID)
		s.run(s.dora, "cancel", first) // so that her removal does not list it
		s.run(s.alice, "deputy", "remove", "dora")
		path, _ := ct.Package(t, 3, 1e5, 9)
		ct.Fails(t, s.alice.Run(t.Context(), "send", path, "--replaces", first), 2, "a former deputy of yours has added dora")
		s.run(s.alice, "send", path, "--replaces", first, "--to", "bob")
		ct.Check(t, ct.Want("the log's last line", last[baton.LogEntry](t, s.alice, "log").Kind, baton.EventReplaced))
	})
}

func TestADeputyWatchesAndHerCancelIsNotDatedBeforeHer(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		id, _ := s.send("--to", "dora")
		watching := s.dora.Start(t.Context(), "watch", "--sent")
		time.Sleep(30 * time.Second)
		named := time.Now()
		s.run(s.alice, "deputy", "add", "dora")
		s.run(s.dora, "cancel", id)
		if e := last[baton.LogEntry](t, s.alice, "log", id); e.Kind != baton.EventCancelled || e.Time.Before(named) {
			t.Errorf("she was named at %v, and the log ends with %+v", named, e)
		}
		time.Sleep(30 * time.Second)
		ct.Check(t, watching.Signal(os.Interrupt))
		s.says(watching.Wait().Stdout, "cancelled")
	})
}

func TestWhoCanBeADeputy(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		id, files := s.send()
		guest := s.house()
		ct.Receive(t, guest, s.link(s.alice, id, "North"), files)
		try := func(user *cluster.User, args ...string) cluster.Result {
			return user.Run(t.Context(), append([]string{"deputy"}, args...)...)
		}
		ct.Fails(t, try(s.alice, "add", s.alice.ID), 2, "your own deputy")
		ct.Fails(t, try(s.alice, "add", "bob,dora"), 2, "one deputy at a time")
		ct.Fails(t, try(s.alice, "add", "nobody"), 2)
		ct.Fails(t, try(s.alice, "add", ""), 2)
		ct.Fails(t, try(s.alice, "add", s.Relays()[0].ID), 2, "must be a member")
		ct.Fails(t, try(s.alice, "add", last[struct{ ID string }](t, guest, "id").ID), 1, "must have joined")
		ct.Fails(t, try(s.alice, "remove", "bob"), 2, "never been your deputy")
		ct.Fails(t, try(guest, "add", s.alice.ID), 1, "has not joined")
		s.says(s.run(s.alice, "deputy", "list"), "no deputies")

		s.run(s.alice, "deputy", "add", "dora")
		s.run(s.dora, "deputy", "add", "carol")
		s.wantSent(s.carol, 0)
	})
}

func TestADeputyIsAppointedToLaterVersionsFirst(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		first, _ := s.send()
		second, _ := s.send("--replaces", first)
		third, _ := s.send("--replaces", second)
		s.alice.Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond})
		s.run(s.alice, "deputy", "add", "dora")
		var later time.Time
		for _, id := range []string{third, second, first} {
			e := last[baton.LogEntry](t, s.alice, "log", id)
			if e.Kind != baton.EventDeputyAdded || e.Time.Sub(later) < 400*time.Millisecond { // an appointment takes two round trips
				t.Errorf("a later version got her at %v, and this one's log ends with %+v", later, e)
			}
			later = e.Time
		}
	})
}
