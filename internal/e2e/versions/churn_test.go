package versions_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
	"baton/internal/system/wait"
)

var (
	churnRelays = flag.Int("relays", 30, "the relays of TestBorrowingOutrunsTheChurnOfALargeNetwork")
	churnLot    = flag.Int("lot", 32<<10, "the bytes of each of its lots")
)

// sendWith sends the reel to bob, with options that no command has.
func (s *studio) sendWith(o sender.Options) delivery.ID {
	sent := ct.Must(s.trySendWith(o))(s)
	equal(s, "safe", sent.Safe, true)
	return sent.Delivery
}

func (s *studio) trySendWith(o sender.Options) (sender.Result, error) {
	o.Home, o.To = ct.Must(home.Open(s.alice.Home))(s), []identity.ID{ct.Must(home.Open(s.bob.Home))(s).ID()}
	o.Client, o.Progress, o.Path, o.Copies = front.NewClient(o.Home.Key), progress.New(func(warning string) { s.Log(warning) }), s.reel, 3
	defer o.Client.Close()
	return sender.Send(s.alice.Context(s.Context()), o)
}

// sendInLots sends the reel in lots of one piece.
func (s *studio) sendInLots(lotBytes int) delivery.ID { return s.sendInStripes(lotBytes, 64, 6) }

// sendInNarrowStripes sends the reel in eight stripes of five lots. Frame 5 lies in lots 5 and 6.
func (s *studio) sendInNarrowStripes() delivery.ID { return s.sendInStripes(128<<10, 4, 1) }

func (s *studio) sendInStripes(lotBytes, data, parity int) delivery.ID {
	return s.sendWith(sender.Options{Plan: func(listingBytes, contentBytes int64) (geometry.Geometry, error) {
		return geometry.Geometry{ListingBytes: listingBytes, ContentBytes: contentBytes, PieceBytes: lotBytes, Data: data, Parity: parity, StripeRows: 1}, nil
	}})
}

// churn has one relay after another vanish without a word, and a new one join, until stop is called.
func (s *studio) churn(every time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() {
		random := rand.New(rand.NewPCG(1, 1))
		for next := time.Now(); wait.Sleep(ctx, time.Until(next)) == nil; next = next.Add(every) {
			live := cluster.Live(s.Relays())
			leaving := live[random.IntN(len(live))]
			leaving.Host.CutOff()
			if err := leaving.Kill(); err != nil {
				s.Error(err)
			} else if _, err := s.AddRelays(context.WithoutCancel(ctx), 1); err != nil {
				s.Error(err)
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// Repair spreads 6 TB over all of 2,000 relays. If 5% of those leave each hour, a holder goes every 36 s, and the keepers
// take minutes to replace each. Here the relays are fewer, and leave at that pace.
func TestBorrowingOutrunsTheChurnOfALargeNetwork(t *testing.T) {
	inStudio(t, func(s *studio) {
		ct.Must(s.AddRelays(s.Context(), *churnRelays-len(s.Relays())))(s)
		v1 := s.sendInLots(*churnLot)
		s.correct()
		var first delivery.ID
		var began time.Time
		stop := func() {}
		defer func() { stop() }()
		v2 := s.sendWith(sender.Options{Replaces: v1, Offered: func(id delivery.ID) {
			if first == (delivery.ID{}) {
				first, stop = id, s.churn(36*time.Second)
				time.Sleep(80 * time.Second) // for the hours in which 6 TB are read
				began = time.Now()
			}
		}})
		s.Logf("the send took %v", time.Since(began))
		stop()
		equal(s, "its lender", s.status(s.alice, v2.String()).BorrowsFrom.String(), v1.String())
		equal(s, "the try that is handed off", v2, first)
		s.receive(s.bob, v2.String(), s.TempDir())
	})
}

// removeLot takes all but some copies of a lot from the relays, and returns a count of its copies.
func (s *studio) removeLot(pattern string, leave int) (copies func() int) {
	copies = func() (n int) {
		for _, relay := range s.Relays() {
			n += len(relay.Files(pattern))
		}
		return n
	}
	for _, relay := range s.Relays() {
		if files := relay.Files(pattern); len(files) > 0 && copies() > leave {
			ct.Check(s, relay.Kill())
			ct.Check(s, os.Remove(files[0]))
			ct.Check(s, relay.Restart(s.Context()))
		}
	}
	return copies
}

// eachKindOfLot runs a test with the files of a lot of a first version, in the stripe of a frame that has changed since.
func eachKindOfLot(t *testing.T, test func(s *studio, v1, pattern string)) {
	t.Parallel()
	for kind, lot := range map[string]int{"shared data": 7, "data that has changed": 5, "parity": 9} {
		t.Run(kind, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1 := s.sendInNarrowStripes().String()
				s.render(frame(5))
				test(s, v1, fmt.Sprintf("%s-%d-*.lot", v1, lot))
			})
		})
	}
}

func TestASendHasABorrowedLotCopiedWithoutWaitingForTheKeepers(t *testing.T) {
	eachKindOfLot(t, func(s *studio, v1, pattern string) {
		copies, began := s.removeLot(pattern, 2), time.Now()
		v2 := s.send("--replaces", v1)
		equal(s, "its lender", v2.BorrowsFrom.String(), v1)
		s.atMost("uploaded", v2.SentBytes, little)
		equal(s, "it has its copies when it is safe", copies() >= 3, true)
		equal(s, "it came before the keepers", time.Since(began) < time.Minute, true)

		s.keepRelaysApart()
		s.removeLot(pattern, 2)
		equal(s, "the fewest copies that a recipient finds", result[cluster.Custody](s, s.bob, "custody", v2.id).MinCopies, 2)
	})
}

// stopPatch begins the next version, and kills its send before the handoff.
func (s *studio) stopPatch(v1 string) (id string) {
	sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1, "--limit", "20kB")
	defer sending.Kill()
	return s.awaitUpload()
}

func TestALotThatStaysShortCostsAWaitAndItsStripe(t *testing.T) {
	eachKindOfLot(t, func(s *studio, v1, pattern string) {
		first := s.stopPatch(v1)
		s.keepRelaysApart()
		copies, began := s.removeLot(pattern, 2), time.Now()
		v2 := s.send("--replaces", v1)
		waited := time.Since(began)
		equal(s, "it has waited for two repairs, and no longer", waited > 18*time.Minute && waited < 20*time.Minute, true)
		equal(s, "copies", copies(), 2)
		equal(s, "the first try", s.status(s.alice, first).State, baton.Cancelled)
		equal(s, "its lender", v2.BorrowsFrom.String(), v1)
		equal(s, "its fewest copies", ct.Must(s.alice.Custody(s.Context(), v2.id))(s).MinCopies, 3)
		s.atMost("stored", s.storedOf(v2.id), little)
		s.receive(s.bob, v2.id, s.TempDir())
	})
}

func TestEverythingIsUploadedAfterThreeTriesToBorrow(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.sendInNarrowStripes()
		s.correct()
		var tries []delivery.ID
		v2 := s.sendWith(sender.Options{Replaces: v1, Offered: func(id delivery.ID) {
			if !slices.Contains(tries, id) {
				for column := range 2 { // a stripe that this try has found whole is lost
					s.removeLot(fmt.Sprintf("%s-%d-*.lot", v1, 5*(1+len(tries))+column), 0)
				}
				tries = append(tries, id)
			}
		}})
		equal(s, "the tries before the one that is handed off", slices.Index(tries, v2), 3)
		for _, id := range tries[:3] {
			got := s.status(s.alice, id.String())
			equal(s, "a try and its lender", fmt.Sprint(got.State, got.BorrowsFrom), fmt.Sprint(baton.Cancelled, v1))
		}
		equal(s, "the last one's lender", s.status(s.alice, v2.String()).BorrowsFrom, baton.DeliveryID{})
		s.edit("cancel", v1.String())
		s.awaitRelease(v1.String()) // so no loan is left over
		s.receive(s.bob, v2.String(), s.TempDir())
	})
}

// keepRelaysApart lets no relay copy from another.
func (s *studio) keepRelaysApart() {
	relays := s.Relays()
	for _, relay := range relays {
		relay.Host.SetFirewall(func(caller *memnet.Host) memnet.Verdict {
			if caller != relay.Host && slices.ContainsFunc(relays, func(n *cluster.Node) bool { return n.Host == caller }) {
				return memnet.Reject
			}
			return memnet.Admit
		})
	}
	for _, relay := range relays { // which ends the connections that they have
		ct.Check(s, relay.Kill())
		ct.Check(s, relay.Restart(s.Context()))
	}
}

// storedOf returns the size of one copy of a delivery.
func (s *studio) storedOf(id string) (bytes int64) {
	for lot := 0; ; lot++ {
		var copies []string
		for _, relay := range s.Relays() {
			copies = append(copies, relay.Files(fmt.Sprintf("%s-%d-*.lot", id, lot))...)
		}
		if copies == nil {
			return bytes
		}
		bytes += ct.Must(os.Stat(copies[0]))(s).Size()
	}
}

func TestARerunSaysWhatToDoIfBorrowedLotsAreLostAfterTheHandoff(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.sendInLots(16 << 10).String()
		s.correct()
		v2 := s.send("--replaces", v1)
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Kill())
			for _, file := range relay.Files(v1 + "-[1-5]?-*") { // with more of the replaced bytes than parity can rebuild
				ct.Check(s, os.Remove(file))
			}
		}
		for _, relay := range s.Relays() {
			ct.Check(s, relay.Restart(s.Context()))
		}
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1), 1, "have lost parts", "--replaces "+v2.Delivery.Short())
		v3 := s.send("--replaces", v2.id)
		equal(s, "the lender of the other stripes", v3.BorrowsFrom.String(), v1)
		s.receive(s.bob, v3.id, s.TempDir())
	})
}

// freezeInTurn has another of nine relays freeze for 8 s every 3.5 s, until stop is called.
func (s *studio) freezeInTurn() (stop func()) {
	ctx, cancel := context.WithCancel(s.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for n := 0; wait.Sleep(ctx, 3500*time.Millisecond) == nil; n += 4 {
			relay := s.Relays()[n%9]
			running.Go(func() {
				err := relay.Pause()
				time.Sleep(8 * time.Second)
				if err := errors.Join(err, relay.Resume()); err != nil {
					s.Error(err)
				}
			})
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// Two or three holders are silent in every count, and they are never the same ones. The clock is fake.
func TestBorrowingKeepsUpWithRelaysThatFreezeInTurn(t *testing.T) {
	inStudio(t, func(s *studio) {
		ct.Must(s.AddRelays(s.Context(), 9-len(s.Relays())))(s)
		v1 := s.send("--to", "bob")
		s.render(frame(5))
		stop := s.freezeInTurn()
		defer stop()
		time.Sleep(9 * time.Second)
		began := time.Now()
		v2 := s.send("--replaces", v1.id)
		equal(s, "it ends before six more relays have frozen", time.Since(began) < 21*time.Second, true)
		stop()
		equal(s, "its lender", v2.BorrowsFrom, v1.Delivery)
		s.receive(s.bob, v2.id, s.TempDir())
	})
}
