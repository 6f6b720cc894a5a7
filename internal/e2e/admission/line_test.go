package admission

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Twelve senders keep the network 70% full with small deliveries, one at a time each.
func TestSmallOffersDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	t.Run("their receipts free the room", func(t *testing.T) { sendAmidSmallOffers(t, 180, false) }) // a lease then holds it for 15 s
	t.Run("cancels free it, with true timers", func(t *testing.T) { sendAmidSmallOffers(t, 1, true) })
}

func sendAmidSmallOffers(t *testing.T, timeScale int, cancels bool) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const senders = 12
		names := []string{"alice", "bob"}
		for i := range senders {
			names = append(names, fmt.Sprint("small", i))
		}
		c := ct.Start(t, cluster.Options{Relays: 6, Capacity: 50e6, Users: names, TimeScale: timeScale})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		var passed atomic.Int32
		for i, name := range names[2:] {
			path := file(t, 45e6/senders)
			running.Go(func() {
				for time.Sleep(time.Duration(i+1) * time.Second); ctx.Err() == nil; {
					if sent, err := c.User(name).Send(ctx, path, "bob", "--again", "--keep", "0", "--timeout", "15s"); err == nil {
						passed.Add(1)
						time.Sleep(12 * time.Second)
						_, _ = c.User("bob").Receive(ctx, sent.Delivery, t.TempDir(), "--timeout", "30s") // the test's end cuts some short
						if cancels {
							c.User(name).Run(ctx, "cancel", sent.Delivery) // which does not wait for the download's lease
						}
					}
				}
			})
		}
		time.Sleep(16 * time.Second)
		before := passed.Load()
		sent := ct.Must(c.User("alice").Send(t.Context(), file(t, 42e6), "bob", "--timeout", "100s"))(t)
		if t.Logf("it waited for %s, and %d later offers passed it", sent.Run.Wall, passed.Load()-before); passed.Load() == before {
			t.Fatal("so the network was not full")
		}
	})
}

func TestSmallRestrictedOffersDoNotStarveALargeOne(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Capacity: 100e6, Users: users})
		volunteers, small := ct.Volunteers(t, 0, 1, 2), file(t, 15e6)
		var live []string
		sendSmall := func() error {
			sent, err := c.User("carol").Send(t.Context(), small, "bob", "--again", "--keep", "0", "--volunteers", volunteers, "--timeout", "3s")
			if err == nil {
				live = append(live, sent.Delivery)
			}
			return err
		}
		ct.Check(t, errors.Join(sendSmall(), sendSmall()))
		large := c.User("alice").Start(t.Context(), "send", file(t, 60e6), "--to", "bob", "--volunteers", volunteers)
		for began := time.Now(); !hasEnded(large); time.Sleep(3 * time.Second) { // one comes, and then the oldest is received
			if time.Since(began) > 150*time.Second {
				t.Fatalf("the large send still waits: %s", large.Stderr())
			}
			if _ = sendSmall(); len(live) > 0 { // it is refused once room is held for the large one
				out := t.TempDir()
				ct.Must(c.User("bob").Receive(t.Context(), live[0], out, "--timeout", "20s"))(t)
				ct.Check(t, c.User("carol").Run(t.Context(), "cancel", live[0]).Err()) // which does not wait for the download's lease
				ct.Check(t, os.RemoveAll(out))
				live = live[1:]
			}
		}
		ct.Check(t, large.Wait().Err())
		ct.Check(t, ct.Want("whether it had to wait", strings.Contains(large.Stderr(), "waiting"), true))
	})
}

func TestAnOfferThatWaitsForAFewVolunteersHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 12, Capacity: 50e6, Users: users})
		volunteers := ct.Volunteers(t, 0, 1, 2, 3)
		ct.Must(c.User("carol").Send(t.Context(), file(t, 25e6), "bob", "--volunteers", volunteers, "--timeout", "30s"))(t)
		second := c.User("carol").Start(t.Context(), "send", file(t, 25e6), "--to", "bob", "--volunteers", volunteers)
		time.Sleep(80 * time.Second)
		stillWaits(t, second)
		ct.Must(c.User("alice").Send(t.Context(), file(t, 6), "bob", "--timeout", "30s"))(t)
	})
}

// One volunteer gives less space than the others, and Alice needs all five. Carol is admitted while she uploads.
func TestALaterSendDoesNotBlockAnAdmittedHandoff(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 5, Capacity: 150e6, Users: users})
		alice := c.User("alice")
		set(t, c, c.Relays()[0], "--capacity", "20MB")
		time.Sleep(5 * time.Second)
		first := alice.Start(t.Context(), "send", file(t, 1e6), "--to", "bob", "--copies", "5", "--limit", "300kB", "--timeout", "40s")
		var sent []cluster.Status
		ct.Eventually(t, 20*time.Second, func() (err error) {
			sent, err = alice.Sent(t.Context())
			return errors.Join(err, ct.Want("Alice's deliveries", len(sent), 1))
		})
		ct.Must(c.User("carol").Send(t.Context(), file(t, 30e6), "bob", "--timeout", "1m"))(t)
		ct.Check(t, ct.Want("the state of Alice's", ct.Must(alice.Status(t.Context(), sent[0].Delivery))(t).State, "uploading"))
		ct.Check(t, first.Wait().Err())
	})
}

// The send waits while the relay drains, since that may only be about to rest.
func TestARestrictedSendStopsWaitingForARelayThatHasDrained(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 6})
		alice, volunteers := c.User("alice"), ct.Volunteers(t, 0, 1, 2)
		first := ct.Must(alice.Send(t.Context(), file(t, 100e3), "bob", "--volunteers", volunteers))(t)
		drain := c.Operator().Start(t.Context(), "relay", "drain", "--dir", c.Relays()[0].Dir, "--timeout", "40m") // it can't end while that delivery needs the relay
		time.Sleep(80 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 23*time.Minute)
		defer cancel()
		second := alice.Start(ctx, "send", file(t, 100e3), "--to", "bob", "--volunteers", volunteers)
		time.Sleep(time.Minute)
		stillWaits(t, second)
		ct.Check(t, alice.Run(t.Context(), "cancel", first.Delivery).Err())
		ct.Check(t, drain.Wait().Err())
		ct.Fails(t, second.Wait(), 75, "only 2 volunteers")
	})
}
