package dailies

import (
	"fmt"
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

// send has a user send bob a file of some size.
func (s scene) send(from *cluster.User, bytes int64, flags ...string) string {
	path, _ := ct.Package(s.t, 0, bytes, uint64(bytes))
	return ct.Must(from.Send(s.t.Context(), path, "bob", append(flags, "--copies", "1")...))(s.t).Delivery
}

func (s scene) watch(from string, flags ...string) {
	running := s.bob.Start(s.t.Context(), append([]string{"watch", "--from", from, "--out", s.path(from)}, flags...)...)
	s.t.Cleanup(func() { running.Kill() })
}

// atBob returns what the sender sees of a delivery.
func (s scene) atBob(from *cluster.User, delivery string) baton.Recipient {
	client := ct.Must(baton.Open(from.Home))(s.t)
	defer client.Close()
	return ct.Must(client.Status(from.Context(s.t.Context()), delivery))(s.t).Recipients[0]
}

// await returns how long it takes until bob has signed.
func (s scene) await(from *cluster.User, delivery string, most time.Duration) time.Duration {
	s.t.Helper()
	began := time.Now()
	ct.Eventually(s.t, most, func() error { return ct.Want("bob's state", s.atBob(from, delivery).State, baton.Complete) })
	return time.Since(began)
}

func TestAnUrgentFixOvertakesARunningMaster(t *testing.T) {
	play(t, func(s scene) {
		master, waiting := s.send(s.alice, 20e6), s.send(s.alice, 1000)
		s.watch("alice", "--limit", "200kB")
		time.Sleep(40500 * time.Millisecond) // just after a look, which is the worst moment
		fix := s.send(s.alice, 100e3, "--urgent")
		s.t.Logf("it has arrived after %s", s.await(s.alice, fix, 15*time.Second))
		if r := s.atBob(s.alice, master); r.State != baton.Receiving || r.Percent == 0 {
			s.t.Fatalf("the master is %s, at %d%%", r.State, r.Percent)
		}
		ct.Check(s.t, ct.Want("whether the next one is paused", s.atBob(s.alice, waiting).Paused, true))
		s.await(s.alice, master, 90*time.Second) // all of it would take 100 s
		s.await(s.alice, waiting, time.Minute)
	})
}

func TestAPausedDownloadShowsAsPausedAndOutlastsItsExpiry(t *testing.T) {
	play(t, func(s scene) {
		master := s.send(s.alice, 8e6, "--expires", "10m")
		s.watch("alice", "--every", "1m")
		s.watch("carol", "--every", "1m", "--limit", "20kB")
		time.Sleep(150 * time.Second)
		fix := s.send(s.carol, 3e6, "--urgent")
		time.Sleep(time.Minute)
		client := ct.Client(s.t, s.bob)
		ct.Check(s.t, client.SetQueueLimit(800)) // so the urgent one takes an hour
		time.Sleep(48 * time.Minute)
		if text := s.run(s.alice, "status", master).Stdout; !strings.Contains(text, "paused, ") {
			s.t.Fatalf("the sender sees:\n%s", text)
		}
		if q := client.Queue(); len(q.Transfers) != 2 || q.Transfers[0].Delivery != fix || !q.Transfers[0].Running || q.Transfers[1].Running {
			s.t.Fatalf("the queue is %+v", q)
		}
		ct.Check(s.t, client.SetQueueLimit(0))
		s.await(s.carol, fix, 5*time.Minute)
		time.Sleep(30 * time.Second)
		ct.Check(s.t, ct.Want("whether it is still paused", s.atBob(s.alice, master).Paused, false))
		s.await(s.alice, master, 10*time.Minute)
	})
}

func TestAnUrgentDeliveryWithoutHoldersPausesNothingForLong(t *testing.T) {
	play(t, func(s scene) {
		s.send(s.alice, 1000)
		s.send(s.carol, 1000, "--urgent")
		ct.Check(s.t, s.Relays()[0].Kill())
		s.watch("carol", "--timeout", "1h", "--limit", "1kB") // at which its calls are much of its share
		s.watch("alice", "--timeout", "1h")
		time.Sleep(3 * time.Minute)
		client := ct.Client(s.t, s.bob)
		for range 30 {
			if q := client.Queue().Transfers; len(q) != 2 || !q[0].Urgent || !q[1].Running {
				s.t.Fatalf("the queue is %+v", q)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestWatchesShareOneLimitThatFollowsTheHours(t *testing.T) {
	play(t, func(s scene) {
		first, second := s.send(s.alice, 24e6), s.send(s.carol, 24e6)
		now := time.Now()
		clock := func(later time.Duration) string { return now.Add(later).Format(time.TimeOnly) }
		s.watch("alice", "--limit", fmt.Sprintf("%s-%s=40kB", clock(-time.Hour), clock(5*time.Minute)))
		s.watch("carol")
		time.Sleep(290 * time.Second)
		a, b := s.atBob(s.alice, first).Percent, s.atBob(s.carol, second).Percent
		if a == 0 || b == 0 || a+b > 50 { // 40 kB/s give half of one in that time
			s.t.Fatalf("they have %d%% and %d%%", a, b)
		}
		s.await(s.alice, first, 30*time.Second)
		s.await(s.carol, second, 10*time.Second)
	})
}

func TestASendSlowsDownWhenItsHoursBegin(t *testing.T) {
	play(t, func(s scene) {
		began := time.Now()
		s.send(s.alice, 12e6, "--limit", fmt.Sprintf("%s-%s=50kB,2MB", began.Add(3*time.Second).Format(time.TimeOnly), began.Add(time.Hour).Format(time.TimeOnly)))
		if took := time.Since(began); took < 2*time.Minute || took > 5*time.Minute { // about half goes before
			s.t.Errorf("it took %s", took)
		}
	})
}

func TestAPersonPutsAWatchsDeliveryFirst(t *testing.T) {
	play(t, func(s scene) {
		master, _, third := s.send(s.alice, 10e6), s.send(s.alice, 1000), s.send(s.alice, 2000)
		s.watch("alice", "--limit", "100kB")
		time.Sleep(10 * time.Second)
		client := ct.Client(s.t, s.bob)
		queued := client.Queue().Transfers
		ct.Check(s.t, ct.Want("the place of the third", slices.IndexFunc(queued, func(q baton.Queued) bool { return q.Delivery == third }), 2))
		ct.Check(s.t, client.PutFirst(queued[2].ID))
		s.await(s.alice, third, 5*time.Second)
		time.Sleep(2 * time.Second)
		if q := client.Queue().Transfers; len(q) != 2 || q[0].Delivery != master || !q[0].Running {
			s.t.Errorf("the queue is %+v", q)
		}
	})
}

func TestARerunCantMakeADeliveryUrgent(t *testing.T) {
	play(t, func(s scene) {
		path := filepath.Join(s.dir, "fix")
		ct.Check(s.t, os.WriteFile(path, []byte("fix"), 0o600))
		send := []string{"send", path, "--to", "bob", "--copies", "1"}
		s.run(s.alice, send...)
		ct.Fails(s.t, s.alice.Run(s.t.Context(), append(send, "--urgent")...), 2, "it was sent with no --urgent")
		s.run(s.alice, append(send, "--urgent", "--again")...)
		ct.Check(s.t, ct.Want("the urgent ones", strings.Count(s.run(s.bob, "inbox", "--json").Stdout, `"urgent":true`), 1))
	})
}
