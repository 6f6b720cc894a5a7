package deputies

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
)

// removeDuring removes dora, and returns the result of her running edit. If she was refused with so many votes that a
// lying node could complete them, the removal ends only with finish.
func (s *studio) removeDuring(editing *cluster.Process) (ran cluster.Result, finish func()) {
	removal := s.alice.Run(s.t.Context(), "deputy", "remove", "dora")
	ran = editing.Wait()
	if removal.Code == 0 {
		return ran, func() {}
	}
	ct.Fails(s.t, removal, 1, "may yet take effect")
	if ran.Code != 0 {
		return ran, s.decide
	}
	s.run(s.alice, "deputy", "remove", "dora") // her edit had its votes, and is now written
	return ran, func() {}
}

// decide takes the first decision about each edit that dora had begun, which must let her removal end.
func (s *studio) decide() {
	for line := range strings.Lines(s.alice.Run(s.t.Context(), "deputy", "remove", "dora", "--json").Stdout) {
		var edit baton.BegunEdit
		if ct.Check(s.t, json.Unmarshal([]byte(line), &edit)); edit.Decisions != nil {
			s.run(s.alice, edit.Decisions[0].Args...)
		}
	}
	s.run(s.alice, "deputy", "remove", "dora")
}

func TestADeputyWhoIsRemovedDuringHerEditIsToldTheTruth(t *testing.T) {
	awaits := func(s baton.Status, link string) bool {
		return slices.ContainsFunc(s.Recipients, func(r baton.Recipient) bool { return r.Name == link && !r.Revoked })
	}
	for verb, edit := range map[string]struct {
		flags    []string
		inEffect func(baton.Status) bool
	}{
		"add":    {[]string{"--to-link", "South"}, func(s baton.Status) bool { return awaits(s, "South") }},
		"revoke": {[]string{"--to-link", "North"}, func(s baton.Status) bool { return !awaits(s, "North") }},
		"expire": {[]string{"--expires", "9d"}, func(s baton.Status) bool { return (time.Until(s.Expires) - 9*24*time.Hour).Abs() < time.Minute }},
		"cancel": {nil, func(s baton.Status) bool { return s.State == baton.Cancelled }},
	} {
		t.Run(verb, func(t *testing.T) {
			inStudio(t, func(t *testing.T, s *studio) {
				const trip = 400 * time.Millisecond
				s.dora.Host.SetLine(memnet.Line{Delay: trip / 2})
				for pause, cutShort := trip/4, 0; ; pause += trip {
					s.run(s.alice, "deputy", "add", "dora")
					id, _ := s.send("--to-link", "North", "--again")
					editing := s.dora.Start(t.Context(), append([]string{verb, id, "--json"}, edit.flags...)...)
					time.Sleep(pause)
					ran, finish := s.removeDuring(editing)
					if done := edit.inEffect(last[baton.Status](t, s.alice, "status", id)); done != (ran.Code == 0) || strings.Contains(ran.Stderr, "attachment") || strings.Contains(ran.Stderr, "send the package") {
						t.Fatalf("removed after %s, she exits %d, and her edit is in effect: %v: %s", pause, ran.Code, done, ran.Stderr)
					} else if ran.Code != 0 && pause > time.Minute {
						t.Fatalf("she is refused long before her removal: %s", ran.Stderr)
					} else if ran.Code != 0 {
						finish()
						continue
					}
					var shown baton.Status
					lines := strings.Split(strings.TrimSpace(ran.Stdout), "\n")
					if err := json.Unmarshal([]byte(lines[len(lines)-1]), &shown); err != nil || !edit.inEffect(shown) {
						t.Errorf("removed after %s, she is shown a status without her edit: %s", pause, ran.Stdout)
					}
					switch {
					case strings.Contains(ran.Stderr, "can no longer see"):
						cutShort++
					case cutShort < 2:
						t.Fatal("no removal came between her write and her checks")
					default:
						return
					}
				}
			})
		})
	}
}

func TestARemovedDeputysCancelNamesTheVersionThatStays(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		first, _ := s.send()
		second, _ := s.send("--replaces", first)
		s.run(s.alice, "deputy", "add", "dora")
		s.dora.Host.SetLine(memnet.Line{Delay: 500 * time.Millisecond})
		cancelling := s.dora.Start(t.Context(), "cancel", second)
		for began := time.Now(); last[baton.Status](t, s.alice, "status", second).State != baton.Cancelled && time.Since(began) < time.Minute; {
			time.Sleep(200 * time.Millisecond)
		}
		s.run(s.alice, "deputy", "remove", "dora")
		if ran := cancelling.Wait(); ran.Code != 0 || !strings.Contains(ran.Stderr, first[:12]) || !strings.Contains(ran.Stderr, "can no longer see") {
			t.Errorf("she exits %d: %s", ran.Code, ran.Stderr)
		}
	})
}

// Her revocation takes a write to each version, and her removal can come between the two.
func TestARemovedDeputysRevocationBesideAnUnfinishedCorrection(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		first, _ := s.send("--to-link", "North")
		hasNorth := func(d baton.Status) bool {
			return slices.ContainsFunc(d.Recipients, func(r baton.Recipient) bool { return r.Name == "North" && !r.Revoked })
		}
		path, _ := ct.Package(t, 3, 4e6, 2)
		sending := s.alice.Start(t.Context(), "send", path, "--replaces", first, "--limit", "20kB")
		ct.Eventually(t, time.Minute, func() error {
			latest := last[baton.Status](t, s.alice, "sent")
			return ct.Want("the correction names North", latest.Version == 2 && hasNorth(latest), true)
		})
		sending.Kill()
		s.dora.Host.SetLine(memnet.Line{Delay: 500 * time.Millisecond})
		revoking := s.dora.Start(t.Context(), "revoke", first, "--to-link", "North")
		ct.Eventually(t, time.Minute, func() error {
			return ct.Want("North is awaited", hasNorth(last[baton.Status](t, s.alice, "status", first)), false)
		})
		s.run(s.alice, "deputy", "remove", "dora")
		if ran := revoking.Wait(); hasNorth(last[baton.Status](t, s.alice, "sent")) {
			ct.Fails(t, ran, 1, "is in effect in delivery "+first[:12], "ask the sender to revoke them there")
		} else {
			ct.Check(t, ran.Err())
		}
	})
}

// Record nodes' clocks differ, so the date of her appointment may be later than that of the removal which follows it.
func TestADeputyWhoIsNamedAgainCancelsNothingEarlierWhateverTheDates(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		id, _ := s.send()
		h := ct.Must(home.Open(s.alice.Home))(t)
		client := front.NewClient(h.Key)
		defer client.Close()
		ctx, records := s.alice.Context(t.Context()), quorum.New(h.Network, h.Key, client)
		known := ct.Must(records.Read(ctx, ct.Must(delivery.ParseID(id))(t)))(t)
		early := statement.Appointment{Delivery: known.ID, Time: time.Now().Add(time.Minute).UnixMilli(), Deputy: known.Deputies[0].Recipient, From: h.Member.Name}
		ct.Check(t, records.Propose(ctx, known.ID, []signed.Message{signed.Sign(h.Key, h.Network.ID, early)}, nil))
		s.run(s.alice, "deputy", "remove", "dora")
		s.run(s.alice, "deputy", "add", "dora")
		if ran := s.dora.Run(t.Context(), "cancel", id); ran.Code == 0 || last[baton.Status](t, s.alice, "status", id).State == baton.Cancelled {
			t.Errorf("she exits %d: %s", ran.Code, ran.Stderr)
		}
		later, _ := s.send()
		s.run(s.dora, "cancel", later)
	})
}

// begin has every record node vote for an edit of dora's, which she keeps.
func (s *studio) begin(id string, edit func(delivery.ID) signed.Body) {
	dora := ct.Must(front.AsUser(s.dora.Home))(s.t)
	defer dora.Close()
	request := wire.VoteRequest{Delivery: ct.Must(delivery.ParseID(id))(s.t)}
	request.Proposals = []signed.Message{dora.Sign(edit(request.Delivery))}
	time.Sleep(time.Second) // only a quorum is sure to have her appointment
	for _, node := range dora.Network.Records {
		ct.Must(front.Ask(s.dora.Context(s.t.Context()), dora, node, wire.RecordVote, request))(s.t)
	}
}

func TestARemovalNamesHerBegunEditsAndWritesNone(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		id, _ := s.send("--to-any", "Sound & Vision=carol")
		s.run(s.dora, "expire", id, "--keep", "1m")
		s.begin(id, func(id delivery.ID) signed.Body {
			return statement.Amendment{Delivery: id, Seq: 20, Keep: new(2 * time.Minute)}
		})
		s.begin(id, func(id delivery.ID) signed.Body {
			return statement.Revoke{Delivery: id, Seq: 21, Revoked: []identity.ID{ct.Must(identity.ParseID(s.carol.ID))(t)}}
		})
		before := s.run(s.bob, "log", id)

		ran := s.alice.Run(t.Context(), "deputy", "remove", "dora")
		ct.Fails(t, ran, 1, "2 that she had begun may yet take effect")
		s.says(ran.Stdout, "revoke carol of the team Sound & Vision", "baton add "+id[:12]+" --to-any 'Sound & Vision="+s.carol.ID+"'", "baton expire "+id[:12]+" --keep 1m0s")
		ct.Check(t, ct.Want("Bob's log", s.run(s.bob, "log", id), before))
		ct.Check(t, ct.Want("who has set the terms", last[baton.Status](t, s.bob, "status", id).TermsBy.Name, "dora"))
		ct.Check(t, ct.Want("she is listed as being removed", last[baton.Deputy](t, s.alice, "deputy", "list").Removing, true))
		ct.Fails(t, s.dora.Run(t.Context(), "expire", id, "--keep", "3m"), 3)

		for line := range strings.Lines(s.alice.Run(t.Context(), "deputy", "add", "dora", "--json").Stdout) {
			var edit baton.BegunEdit
			if ct.Check(t, json.Unmarshal([]byte(line), &edit)); edit.Decisions != nil {
				s.run(s.alice, edit.Decisions[0].Args...)
			}
		}
		s.run(s.alice, "deputy", "remove", "dora")
		s.says(s.run(s.alice, "deputy", "list"), "no deputies")
		ct.Check(t, ct.Want("the keep period", last[baton.Status](t, s.alice, "status", id).KeepSeconds, 60))
	})
}

func TestADeputyWhoIsNamedAgainCancelsOnlyLaterDeliveries(t *testing.T) {
	inStudio(t, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		earlier, _ := s.send()
		time.Sleep(2 * time.Second) // the nodes tell the time to a second
		s.run(s.alice, "deputy", "remove", "dora")
		s.run(s.alice, "deputy", "add", "dora")
		later, _ := s.send()
		s.run(s.dora, "cancel", later)
		ct.Fails(t, s.dora.Run(t.Context(), "cancel", earlier), 1, "only its sender can cancel it")
		s.run(s.dora, "expire", earlier, "--expires", "1s")
	})
}

func TestADecisionKeepsALinksProtection(t *testing.T) {
	for name, wait := range map[string]time.Duration{"it stands": 0, "it has lapsed by then": 2 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(t *testing.T, s *studio) {
				s.run(s.alice, "deputy", "add", "dora")
				id, _ := s.send("--to-link", "North", "--link-expires", "1m", "--link-passphrase")
				lines := last[baton.Status](t, s.alice, "status", id).Recipients
				north := lines[slices.IndexFunc(lines, func(r baton.Recipient) bool { return r.Link })]
				s.begin(id, func(id delivery.ID) signed.Body {
					return statement.Revoke{Delivery: id, Seq: 20, Revoked: []identity.ID{identity.ID(north.ID)}}
				})
				var edit baton.BegunEdit
				first, _, _ := strings.Cut(s.alice.Run(t.Context(), "deputy", "remove", "dora", "--json").Stdout, "\n")
				ct.Check(t, json.Unmarshal([]byte(first), &edit))
				time.Sleep(wait)
				s.says(s.run(s.alice, edit.Decisions[0].Args...), "It needs a passphrase", "Use it before")
				s.run(s.alice, "deputy", "remove", "dora")
			})
		})
	}
}
