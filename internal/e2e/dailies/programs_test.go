package dailies

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

type line struct {
	Type, Delivery, Phase, Error, Ref, Event string
	Done                                     int64 `json:"done_bytes"`
	Total                                    int64 `json:"total_bytes"`
	Code                                     int
	Repeated                                 bool
}

func (s scene) lines(run cluster.Result) (all []line) {
	for text := range strings.Lines(run.Stdout) {
		var l line
		ct.Check(s.t, json.Unmarshal([]byte(text), &l))
		all = append(all, l)
	}
	return all
}

func (s scene) last(run cluster.Result) line {
	all := s.lines(run)
	return all[len(all)-1]
}

func TestAProgramFollowsATransferAndItsFailure(t *testing.T) {
	play(t, func(s scene) {
		path, _ := ct.Package(s.t, 0, 4e6, 1)
		check := func(run cluster.Result, result string) string {
			all, id := s.lines(run), s.last(run).Delivery
			started := slices.Index(all, line{Type: "started", Delivery: id})
			midway := slices.IndexFunc(all, func(l line) bool { return l.Type == "progress" && l.Delivery == id && 0 < l.Done && l.Done < l.Total })
			if s.last(run).Type != result || started < 0 || midway < started {
				s.t.Fatalf("it writes:\n%s", run.Stdout)
			}
			return id
		}
		id := check(s.run(s.alice, "send", path, "--to", "bob", "--copies", "1", "--limit", "500kB", "--progress-json"), "handoff")
		check(s.run(s.bob, "receive", id, "--out", s.dir, "--limit", "500kB", "--progress-json"), "receipt")

		failed := s.alice.Run(s.t.Context(), "send", path, "--to", "nobody", "--progress-json")
		if l := s.last(failed); l.Type != "error" || l.Code != 2 || failed.Code != 2 || !strings.Contains(l.Error, "nobody") {
			s.t.Errorf("a failure writes:\n%s", failed.Stdout)
		}
		ct.Check(s.t, ct.Want("what --json alone writes then", s.alice.JSON(s.t.Context(), "send", path, "--to", "nobody").Stdout, ""))
	})
}

func (s scene) job(ref string, flags ...string) []string {
	return append([]string{"send", s.path("reel"), "--to", "bob", "--copies", "1", "--json", "--ref", ref}, flags...)
}

func TestARepeatedJobSendsNothingAgain(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"reel/a": "one"})
		s.run(s.alice, "watch", "--sent", "--once")
		first := s.last(s.run(s.alice, s.job("JOB 1", "--keep", "0")...))
		repeats := func() {
			s.t.Helper()
			again := s.last(s.run(s.alice, s.job("JOB 1", "--keep", "0")...))
			ct.Check(s.t, ct.Want("the repeat", again, line{Type: "handoff", Delivery: first.Delivery, Ref: "JOB 1", Repeated: true}))
		}
		repeats()
		ct.Must(s.bob.Receive(s.t.Context(), first.Delivery, s.t.TempDir()))(s.t)
		ct.AwaitRelease(s.t, s.alice, first.Delivery)
		repeats()
		ct.Check(s.t, os.RemoveAll(s.path("reel")))
		repeats()
		ct.Check(s.t, ct.Want("the last event", s.last(s.run(s.alice, "watch", "--sent", "--once", "--json")), line{Type: "event", Event: "delivered", Delivery: first.Delivery, Ref: "JOB 1"}))

		s.write(treetest.Files{"reel/a": "two"})
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("JOB 1", "--keep", "0", "--to", "carol")...), 2, "a ref of its own")
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("a\nb")...), 2, "ref")
		s.run(s.alice, "cancel", s.last(s.run(s.alice, s.job("JOB 2")...)).Delivery)
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("JOB 2")...), 3, "was cancelled")
		s.run(s.alice, s.job("JOB 3", "--expires", "1m")...)
		time.Sleep(10 * time.Minute)
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("JOB 3", "--expires", "1m")...), 3, "JOB 3")
		s.wantSent(3)
	})
}

func TestARepeatedJobCallsNoLiveDeliveryEnded(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]string{"the same size": "two", "another size": "three"} {
		t.Run(name, func(t *testing.T) {
			playAmong(t, 3, func(s scene) {
				s.write(treetest.Files{"reel/a": "one"})
				job := s.job("JOB", "--copies", "3", "--timeout", "2m")
				first := s.last(s.run(s.alice, job...))
				s.write(treetest.Files{"reel/a": next})
				for _, relay := range s.Relays() {
					ct.Check(s.t, relay.Kill())
					time.Sleep(time.Hour)
					ct.Fails(s.t, s.alice.Run(s.t.Context(), job...), 75)
				}
				for _, relay := range s.Relays() {
					ct.Check(s.t, relay.Restart(s.t.Context()))
				}
				time.Sleep(10 * time.Minute)
				ct.Check(s.t, ct.Want("the repeat", s.last(s.run(s.alice, job...)).Delivery, first.Delivery))
				s.wantSent(1)
			})
		})
	}
}

func TestNoKillMakesAJobSendTwice(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"reel/a": "one"})
		jobs := 0
		for life, done := time.Duration(0), false; !done; life += 7 * time.Millisecond {
			jobs++
			running := s.alice.Start(s.t.Context(), s.job(life.String())...)
			time.Sleep(life)
			done = strings.Contains(running.Kill().Stdout, "handoff")
			receive := []string{"watch", "--from", "alice", "--out", s.Dir + "/in", "--once"}
			s.run(s.bob, receive...)
			s.run(s.alice, s.job(life.String())...)
			s.run(s.bob, receive...)
			s.wantSent(jobs)
		}
	})
}

func TestARepeatedJobWithAHashListNeedsNoFiles(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"reel/a": "one"})
		job := s.job("JOB", "--mhl", s.path("reel.mhl"))
		first := s.last(s.run(s.alice, job...))
		first.Repeated = true
		s.write(treetest.Files{"reel/a": "other"})
		ct.Check(s.t, ct.Want("the repeat after a change", s.last(s.run(s.alice, job...)), first))
		ct.Check(s.t, os.RemoveAll(s.path("reel")))
		ct.Check(s.t, ct.Want("the repeat without files", s.last(s.run(s.alice, job...)), first))
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("JOB", "--mhl", s.path("other.mhl"))...), 5, "reel")
	})
}

func TestAJobIsTiedToTheUploadThatItResumes(t *testing.T) {
	play(t, func(s scene) {
		s.write(treetest.Files{"reel/a": strings.Repeat("x", 4e6)})
		interrupted := func(args ...string) string {
			running := s.alice.Start(s.t.Context(), append(args, "--limit", "100kB", "--progress-json")...)
			time.Sleep(5 * time.Second)
			return s.last(running.Kill()).Delivery
		}
		begun := interrupted("send", s.path("reel"), "--to", "bob", "--copies", "1")
		ct.Check(s.t, ct.Want("the job's delivery", interrupted(s.job("JOB")...), begun))
		s.run(s.alice, "cancel", begun)
		ct.Fails(s.t, s.alice.Run(s.t.Context(), s.job("JOB")...), 3, "was cancelled")
		s.wantSent(1)
	})
}
