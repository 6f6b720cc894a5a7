package versions_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/files/mhl"
	"baton/internal/files/source"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/kit/memnet"
	"baton/internal/lab/lies/front"
	"baton/internal/remote/quorum"
	"baton/internal/role/sender"
)

// The sender is far away and its deputy is near, so the revocation ends between two steps of the send.
func TestARevocationThatRacesTheHandoffIsCarriedOver(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: []string{"alice", "bob", "carol"}}, func(c console.Console) {
		c.Do("alice deputy add bob")
		first := c.Send("film", 100_000, "--to carol --to-link North")
		c.Write("film", 100_001)
		c.Who("alice").Host.SetLine(memnet.Line{Delay: 300 * time.Millisecond})
		sending := c.Start("alice send ./film --replaces", first)

		var second string
		for deadline := time.Now().Add(2 * time.Minute); second == ""; time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				c.Fatalf("the new version was not handed off")
			}
			inbox := console.Lines[cluster.Status](c, "carol inbox")
			if at := slices.IndexFunc(inbox, func(d cluster.Status) bool { return d.Delivery != first && d.State != "uploading" }); at >= 0 {
				second = inbox[at].Delivery
				c.Do("bob revoke --to carol", first)
			}
		}
		c.Says(c.Finish(sending, time.Minute).Stderr, "the new version is not for carol")
		ct.Fails(c, c.Try("carol receive --out ./in", second), 3, "revoked")
	})
}

// The sender is far away, so the kills and the revocations fall between all steps of her send.
func TestARevocationHoldsWhereverACorrectionIsKilled(t *testing.T) {
	ct.Quick(t)
	console.Play(t, sixUsers, func(c console.Console) {
		c.Do("alice deputy add bob")
		c.Who("alice").Host.SetLine(memnet.Line{Delay: 20 * time.Millisecond})
		measured, began := sendFresh(c, "1", "--to carol").id, time.Now()
		sendFresh(c, "2", "--replaces", measured)
		whole, random := time.Since(began), rand.New(rand.NewPCG(1, 1))
		const kills = 16
		for i := range kills {
			killAt, revoker := whole*time.Duration(i+kills/2)/(kills+kills/2), []string{"alice", "bob"}[i%2]
			c.Case(fmt.Sprint("a kill after ", killAt), func(c console.Console) {
				first := sendFresh(c, "1", "--to carol,dave --to-link North").id
				c.Write("2/film", 1000)
				sending := c.Start("alice send ./2/film --replaces", first)
				time.AfterFunc(killAt, func() { sending.Kill() })
				time.Sleep(killAt - time.Duration(random.Int64N(int64(whole/4))))
				revoked := c.Try(revoker, "revoke --to carol,North", first)
				ct.Check(c, revoked.Err())
				sending.Wait()
				if c.Status("alice", first).Replaced() && strings.Contains(revoked.Stderr, "is still for carol") {
					return // the send had ended before the revocation began
				}
				for _, s := range console.Lines[baton.Status](c, "alice sent") {
					if s.Replaces.String() == first {
						c.Omits(standing(c, s.Delivery.String()), "carol")
					}
				}
				second := console.Last[baton.Handoff](c, "alice send ./2/film --replaces", first)
				console.Equal(c, "the houses after a rerun", standing(c, second.Delivery.String()), "dave")
			})
		}
	})
}

func TestEditsOfAVersionSpeakOfACorrectionThatIsUnderWay(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,dave")
		for i := range frames { // so that nothing is borrowed
			s.render(frame(i))
		}
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "40kB")
		v2 := s.awaitUpload()
		sending.Kill()
		s.run(s.alice, []string{"revoke", v1.id, "--to", "dave"}, v2[:12], "holds there too")
		s.run(s.alice, []string{"add", v1.id, "--to", "carol"}, "not for carol", v2[:12])
		s.run(s.alice, []string{"cancel", v1.id}, "baton cancel "+v2[:12])
		s.run(s.alice, []string{"send", s.reel, "--replaces", v1.id}, "not for carol", "not for dave")
	})
}

func TestAgainOverridesNoRevocationThatIsMadeDuringTheScan(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.correct()
		revoke := sync.OnceValue(func() error { return s.alice.Run(s.Context(), "revoke", v1.id, "--to", "bob").Err() })
		v2 := s.sendWith(sender.Options{Replaces: delivery.ID(v1.Delivery), Again: true, Scanned: []func(*source.Source) error{
			func(*source.Source) error { return revoke() },
		}})
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.String(), "--out", s.TempDir()), 3, "revoked")
	})
}

func TestARevocationThatIsRepeatedDuringTheScanHolds(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.run(s.alice, []string{"revoke", v1.id, "--to", "bob"})
		s.correct()
		v2 := s.send("--replaces", v1.id)
		s.run(s.alice, []string{"add", v2.id, "--to", "bob"})
		revoke := sync.OnceValue(func() error { return s.alice.Run(s.Context(), "revoke", v1.id, "--to", "bob").Err() })
		v3 := s.sendWith(sender.Options{Replaces: delivery.ID(v2.Delivery), Again: true, Scanned: []func(*source.Source) error{
			func(*source.Source) error { return revoke() },
		}})
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v3.String(), "--out", s.TempDir()), 3, "revoked")
	})
}

// An earlier release's `revoke` writes only to the version that it is given. Here it does so after the handoff.
func TestASendCarriesOverTheRevocationOfAnEarlierRelease(t *testing.T) {
	ct.Quick(t)
	inStudio(t, func(s *studio) {
		v1, h := delivery.ID(s.send("--to", "bob").Delivery), ct.Must(home.Open(s.alice.Home))(s)
		client := front.NewClient(h.Key)
		defer client.Close()
		s.correct()
		revocation := statement.Revoke{Delivery: v1, Seq: 100, Time: time.Now().UnixMilli(), Revoked: []identity.ID{ct.Must(identity.ParseID(s.bob.ID))(s)}}
		v2 := s.sendWith(sender.Options{Replaces: v1, Hashed: func(*listing.Listing, mhl.Hashes) error {
			return quorum.New(h.Network, h.Key, client).Write(s.alice.Context(s.Context()), v1, signed.Sign(h.Key, h.Network.ID, revocation))
		}})
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.String(), "--out", s.TempDir()), 3, "revoked")
	})
}
