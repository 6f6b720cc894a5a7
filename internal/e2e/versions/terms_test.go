package versions_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
)

const day = 24 * time.Hour

func (s *studio) recordOf(id baton.DeliveryID) *record.Record {
	alice := ct.Must(home.Open(s.alice.Home))(s)
	client := front.NewClient(alice.Key)
	defer client.Close()
	return ct.Must(quorum.New(alice.Network, alice.Key, client).Read(s.alice.Context(s.Context()), delivery.ID(id)))(s)
}

func (s *studio) hasTerms(sent handoff, expires, keep time.Duration, volunteers int) {
	s.Helper()
	known := s.recordOf(sent.Delivery)
	equal(s, "expiry, keep period and volunteers", fmt.Sprint(known.Expires, known.Keep, len(known.Holders.Volunteers)), fmt.Sprint(expires, keep, volunteers))
}

// loseLots takes more of a delivery's lots from all relays than parity rebuilds.
func (s *studio) loseLots(id string) {
	for _, relay := range s.Relays() {
		ct.Check(s, relay.Kill())
		for _, file := range relay.Files(id + "-1?-*") {
			ct.Check(s, os.Remove(file))
		}
	}
	for _, relay := range s.Relays() {
		ct.Check(s, relay.Restart(s.Context()))
	}
}

func TestACorrectionInheritsTheLongerOfTheOriginalAndThePresentTerms(t *testing.T) {
	inStudio(t, func(s *studio) {
		last := s.send("--to", "bob", "--expires", "2d", "--keep", "2d")
		for _, step := range []struct {
			expires, keep         string
			wantExpires, wantKeep time.Duration
		}{{"30d", "1d", 30 * day, 2 * day}, {"1d", "9d", 30 * day, 9 * day}, {"0", "9d", 0, 9 * day}, {"1d", "1d", 0, 9 * day}} {
			s.edit("expire", last.id, "--expires", step.expires, "--keep", step.keep)
			s.render(frame(5))
			last = s.send("--replaces", last.id)
			s.hasTerms(last, step.wantExpires, step.wantKeep, 0)
		}
	})
}

// To overrule a deputy's expiry, `deputy remove` signs what this test's second `expire` does.
func TestACorrectionInheritsTheWholePeriodOfAnExpiryThatWasRestated(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		for restated, want := range ct.InOrder(map[string]time.Duration{"59m": time.Hour, "58m": 58 * time.Minute}) {
			v1 := sendFresh(c, restated, "--to bob --expires 10m").id
			c.Do("alice expire", v1, "--expires 1h")
			time.Sleep(time.Minute)
			c.Do("alice expire", v1, "--expires", restated)
			v2 := sendFresh(c, restated+"2", "--replaces", v1).id
			console.Equal(c, "the period after "+restated, c.Status("alice", v2).ExpiresSeconds, want.Seconds())
		}
	})
}

func TestAnEditOfTheReplacedVersionDoesNotRefuseARerun(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--expires", "2d")
		s.edit("expire", v1.id, "--expires", "30d")
		s.correct()
		first := s.stopPatch(v1.id)
		s.edit("expire", v1.id, "--expires", "1d")
		v2 := s.send("--replaces", v1.id)
		equal(s, "the upload that goes on", v2.id, first)
		s.hasTerms(v2, 30*day, day, 0)
	})
}

func TestARestartKeepsTheTermsOfItsAttempt(t *testing.T) {
	for name, cause := range map[string]func(s *studio, v1 string){
		"the lender is lost":     (*studio).loseLots,
		"the source has changed": func(s *studio, _ string) { s.render(frame(6)) },
	} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1 := s.send("--to", "bob", "--expires", "2d", "--volunteers", ct.Volunteers(s, 0, 1, 2))
				s.correct()
				flags := []string{"--replaces", v1.id, "--expires", "3d", "--volunteers", ct.Volunteers(s, 0, 1, 2)}
				sending := s.alice.Start(s.Context(), append([]string{"send", s.reel, "--limit", "20kB"}, flags...)...)
				first := s.awaitUpload()
				sending.Kill()
				s.edit("expire", first, "--expires", "30d", "--keep", "9d")
				s.edit("widen", first, v1.id, "--volunteers", ct.Volunteers(s, 3))
				cause(s, v1.id)
				v2 := s.send(flags...)
				equal(s, "the first try", s.status(s.alice, first).State, baton.Cancelled)
				s.hasTerms(v2, 30*day, 9*day, 4)
				equal(s, "what a rerun reports", s.send(flags...).id, v2.id)
			})
		})
	}
}

func TestASendAfterACancelKeepsNoTerms(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--expires", "2d")
		s.correct()
		first := s.stopPatch(v1.id)
		s.edit("expire", first, "--expires", "30d")
		s.edit("cancel", first)
		s.hasTerms(s.send("--replaces", v1.id), 2*day, day, 0)
	})
}

func TestACorrectionFollowsALongerTermOfTheReplacedVersionUntilItsHandoff(t *testing.T) {
	for name, c := range map[string]struct {
		flags        []string
		edit         string // the expiry that the upload itself is given
		stop, change bool
		want         time.Duration
	}{
		"it runs on":             {want: 30 * day},
		"it is resumed":          {stop: true, want: 30 * day},
		"it starts again":        {stop: true, change: true, want: 30 * day},
		"a flag wins":            {flags: []string{"--expires", "2d"}, want: 2 * day},
		"an edit wins":           {edit: "3d", want: 3 * day},
		"an edit wins a restart": {edit: "3d", stop: true, change: true, want: 3 * day},

		"an edit to the inherited period wins":           {edit: "2d", want: 2 * day},
		"an edit to the inherited period wins a restart": {edit: "2d", stop: true, change: true, want: 2 * day},
	} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1 := s.send("--to", "bob", "--expires", "2d")
				s.correct()
				flags := append([]string{"--replaces", v1.id}, c.flags...)
				sending := s.alice.Start(s.Context(), append([]string{"send", s.reel, "--limit", "20kB"}, flags...)...)
				if first := s.awaitUpload(); c.edit != "" {
					s.edit("expire", first, "--expires", c.edit)
				}
				s.edit("expire", v1.id, "--expires", "30d", "--keep", "9d")
				if c.stop {
					sending.Kill()
				} else {
					ct.Check(s, sending.Wait().Err())
				}
				if c.change {
					s.render(frame(6))
				}
				s.hasTerms(s.send(flags...), c.want, 9*day, 0)
			})
		})
	}
}

func TestACorrectionMissesNoTermThatComesJustBeforeItsHandoff(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, far := s.send("--to", "bob"), *s.alice
		s.correct()
		far.Home, far.Host = s.TempDir(), cluster.NewHost()
		ct.Check(s, os.CopyFS(far.Home, os.DirFS(s.alice.Home)))
		far.Host.SetLine(memnet.Line{Delay: 100 * time.Millisecond})
		sending := far.Start(s.Context(), "send", s.reel, "--replaces", v1.id)
		v2, days := s.awaitUpload(), 1
		for ; s.status(s.alice, v2).State == baton.Uploading; time.Sleep(200 * time.Millisecond) {
			if days++; days > 100 {
				s.Fatalf("the send does not end: %s", sending.Stderr())
			}
			s.edit("expire", v1.id, "--keep", fmt.Sprint(days, "d"))
		}
		ct.Check(s, sending.Wait().Err())
		kept := s.recordOf(s.status(s.alice, v2).Delivery).Keep
		equal(s, fmt.Sprintf("%s is the last term, of %d days, or the one before", kept, days), kept >= time.Duration(days-1)*day, true)
	})
}

func TestAnExpireNamesTheVersionWhoseTermsUndoIt(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob", "--expires", "14d")
		s.correct()
		v2 := s.send("--replaces", v1.id)
		for _, step := range []struct {
			id, flag, term, other string
		}{
			{v1.id, "--expires", "30d", v2.id}, {v2.id, "--expires", "30d", ""}, {v2.id, "--expires", "2d", v1.id}, {v1.id, "--expires", "2d", ""},
			{v1.id, "--expires", "0", v2.id}, {v1.id, "--expires", "1d", ""}, {v1.id, "--keep", "7d", v2.id}, {v2.id, "--keep", "7d", ""},
		} {
			run := s.alice.Run(s.Context(), "expire", step.id, step.flag, step.term)
			ct.Check(s, run.Err())
			if step.other == "" {
				equal(s, "it warns: "+run.Stderr, strings.Contains(run.Stderr, "its own terms"), false)
			} else {
				ct.Fails(s, run, 0, "baton expire "+step.other[:12]+" "+step.flag+" ")
			}
		}
	})
}

func TestACorrectionInheritsEachListOfHoldersByItself(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		lists := []string{"--regions europe,asia,americas", "--volunteers " + ct.Volunteers(c, 0, 1, 2)}
		for i, given := range lists {
			v1 := sendFresh(c, fmt.Sprint("first", i), append(lists, "--to bob")...).id
			v2 := sendFresh(c, fmt.Sprint("second", i), given, "--replaces", v1).id
			console.Equal(c, "the holders after "+given, fmt.Sprint(c.Status("alice", v2).Holders), fmt.Sprint(c.Status("alice", v1).Holders))
		}
	})
}
