package healing

import (
	"context"
	"crypto/rand"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
	"baton/internal/role/sender"
)

func TestTheSenderHealsFromAnotherHomeWithMovedFiles(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: everyone}, func(c console.Console) {
		const size = 6e6
		id := c.Send("film", size, "--to bob,carol,dora --title Secret")
		link := console.Last[struct{ Links []struct{ Link string } }](c, "alice add", id, "--to-link North").Links[0].Link
		c.Receives("bob", id, "film")
		c.Do("alice revoke", id, "--to dora")
		c.Says(c.Do("alice heal", id, "./film"), "nothing was uploaded")

		lost, lotBytes := loseHalf(c, id) // with the list of files
		awaitVerdict(c, id, baton.Lost)
		c.Says(c.Do("alice status", id), "baton heal")
		c.Says(eventText(c, id, baton.EventLost), "`baton heal "+id[:12]+" PATH`")
		before := c.Do("alice log", id)
		copyAnew(c, "film", "archive/master.mov")
		healed := heal(c, anotherHome(c, "alice"), id, "./archive/master.mov")
		console.Equal(c, "the delivery", healed.Delivery.String(), id)
		if healed.Lots < 1 || healed.Lots > lost || healed.SentBytes > int64(lost)*lotBytes+size/10 {
			c.Errorf("%d lots of %d bytes were lost, and it says %+v", lost, lotBytes, healed)
		}
		console.Equal(c, "the log", c.Do("alice log", id), before)
		c.Receives("carol", id, "film")
		c.Receives("guest", link, "film")
		ct.Fails(c, c.Try("dora receive --out ./dora", id), 3, "revoked")
		awaitVerdict(c, id, baton.Safe)
	})
}

// eventText waits for an event of alice's delivery.
func eventText(c console.Console, id string, kind baton.EventKind) (text string) {
	ctx, cancel := context.WithTimeout(c.User("alice").Context(c.Context()), 20*time.Minute)
	defer cancel()
	_, _ = ct.Client(c, c.User("alice")).Wait(ctx, id, baton.WaitOptions{Hooks: baton.Hooks{Func: func(_ context.Context, e baton.Event) error {
		if e.Kind == kind {
			text = e.Text
			cancel()
		}
		return nil
	}}})
	return text
}

func TestOtherFilesHealNothing(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		for _, name := range []string{"reel/a", "reel/sub/b"} {
			c.Write("part", stripeBytes/3)
			copyAnew(c, "part", name)
		}
		id, away := sendInStripes(c, "reel", sender.Options{}), anotherHome(c, "alice")
		lose(c, id, 0, 1, 2)
		before := stored(c, id)
		refused := func(path, why string) {
			c.Helper()
			ct.Fails(c, c.Try("alice heal", id, path), 4, "these are not the files that were sent", why)
			ct.Fails(c, c.Try(away, "heal", id, path), 4, "these are not the files that were sent")
			console.Equal(c, "what the relays have", stored(c, id), before)
		}
		copyAnew(c, "reel/a", "other/a")
		refused("./other", "other/sub/b: it is missing")
		copyAnew(c, "reel/sub/b", "other/sub/b")
		ct.Check(c, os.Truncate(c.Path("other/sub/b"), 7))
		refused("./other", "it has 7 bytes")
		copyAnew(c, "reel/sub/b", "other/sub/b")
		c.Spoil(c.Glob("other/a"), func(a []byte) { a[2*pieceBytes]++ }) // in lot 3, which the relays have
		refused("./other", "other/a: bytes")
		copyAnew(c, "reel/a", "other/a")
		c.Spoil(c.Glob("other/a"), func(a []byte) { a[0]++ }) // in lot 1
		refused("./other", "their bytes differ")
		refused("./reel/a", "it is missing")
		ct.Fails(c, c.Try("alice heal", id, "./nothing"), 5, "nothing")
		ct.Fails(c, c.Try("dora heal", id, "./reel"), 3)

		c.Write("reel/unsent", 10)
		heal(c, "alice", id, "./reel/sub ./reel/a")
		c.Do("bob receive --out ./in", id)
		console.Equal(c, "a file", c.Read("in/reel/sub/b"), c.Read("reel/sub/b"))
		c.Do("alice cancel", id)
		ct.Fails(c, c.Try("alice heal", id, "./reel"), 3, "cancelled")
	})
}

// Only the lost stripe of the film is true, so nothing else can have been read before the delivery was readable.
func TestLostStripesComeFirst(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		const stripes, last = 6, 5 * width
		id := sendFilm(c, stripes)
		copyAnew(c, "film", "tail")
		c.Spoil(c.Glob("tail"), func(film []byte) { clear(film[:len(film)-stripeBytes]) })
		lose(c, id, 1, width+1, last, last+1, last+2, last+data)
		c.Try("alice heal", id, "./tail") // which finds the false stripes, unless the relays have rebuilt their lots
		c.Receives("bob", id, "film")
	})
}

func TestEveryRelayIsGone(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		plain, away := sendFilm(c, 2), anotherHome(c, "alice")
		titled := c.Send("short", 1e5, "--to bob,carol --title Secret")
		c.Receives("bob", plain, "film")
		c.Destroy(c.Relays()...)
		ct.Must(c.AddRelays(c.Context(), 3))(c)
		awaitVerdict(c, plain, baton.Lost)
		ct.Fails(c, c.Try("bob heal", plain, "./film"), 1, "ask its sender")
		ct.Fails(c, c.Try(away, "heal", titled, "./short"), 1, "run this in the home that sent it")
		console.Equal(c, "the verdict", heal(c, away, plain, "./film").Verdict, baton.Safe)
		c.Says(c.Do("alice heal", titled, "./short"), "Healed delivery "+titled[:12])
		c.Receives("carol", plain, "film")
		c.Receives("carol", titled, "short")
	})
}

func TestACorrectionIsHealedWithWhatItBorrows(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		v1, away := sendFilm(c, 4), anotherHome(c, "alice")
		copyAnew(c, "film", "first")
		c.Spoil(c.Glob("film"), func(film []byte) {
			ct.Must(rand.Read(film[stripeBytes:][:100]))(c)                 // one piece of the second stripe's lot 1
			ct.Must(rand.Read(film[3*stripeBytes:][:3*pieceBytes-1000]))(c) // three pieces in one row of the last stripe
		})
		v2 := sendInStripes(c, "film", sender.Options{Replaces: ct.Must(delivery.ParseID(v1))(c)})
		lose(c, v1, 0, 1, 2, width, width+1, width+2)
		awaitVerdict(c, v2, baton.Lost)
		heal(c, away, v2, "./film")
		c.Receives("bob", v2, "film")

		awaitVerdict(c, v2, baton.Safe)
		lose(c, v2, upTo(width)...)
		ct.Fails(c, c.Try(away, "heal", v2, "./film"), 1, "run this in the home that sent it")
		console.Equal(c, "the verdict", heal(c, "alice", v2, "./film").Verdict, baton.Safe)

		lose(c, v1, 3*width+1, 3*width+2, 3*width+3) // only the first version has those three pieces
		ct.Fails(c, c.Try("bob heal", v2, "./film"), 1, "ask its sender")
		ct.Fails(c, c.Try("alice heal", v2, "./film"), 1, "heal "+v1[:12]+" with that version's files")
		heal(c, "alice", v1, "./first")
		c.Receives("carol", v2, "film")
	})
}

func TestAKilledHealingGoesOn(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: everyone}, func(c console.Console) {
		const stripes = 4
		id := sendFilm(c, stripes)
		lose(c, id, upTo(stripes*width)...)
		first := c.Start("alice heal", id, "./film --limit 100kB")
		c.Await("some lots are back", 5*time.Minute, func() bool { return len(copiesOf(c, id, width+1)) > 0 })
		c.Runs(first)
		first.Kill()
		if again := heal(c, "alice", id, "./film"); again.Lots > stripes*width-data || again.Lots == 0 {
			c.Errorf("the rerun says %+v", again)
		}
		c.Receives("bob", id, "film")
	})
}

func TestHealingOutlastsRelaysThatFail(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6, Users: everyone}, func(c console.Console) {
		const stripes = 3
		id, relays := sendFilm(c, stripes), c.Relays()
		lose(c, id, upTo(stripes*width)...)
		healing := c.Start("alice heal", id, "./film --limit 100kB")
		c.Await("a lot is back", 5*time.Minute, func() bool { return len(copiesOf(c, id, 0)) > 0 })
		c.Destroy(relays[0])
		c.Freeze(relays[1])
		relays[2].Host.CutOff()
		ct.Check(c, c.Finish(healing, 20*time.Minute).Err())
		c.Receives("bob", id, "film")
	})
}

func TestHealingWaitsForRoomAndKeepsToItsRestriction(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 5, Users: everyone}, func(c console.Console) {
		id := c.Send("film", 4e6, "--to bob,carol --volunteers", ct.Volunteers(c, 0, 1, 2))
		allowed, others := c.Relays()[:3], c.Relays()[3:]
		c.Receives("bob", id, "film")
		loseHalf(c, id)
		for _, relay := range allowed {
			c.Set(relay, "--capacity 1MB")
		}
		time.Sleep(time.Minute)
		for _, who := range []string{"alice", "bob"} {
			ct.Fails(c, c.Try(who, "heal", id, "./film --timeout 2m"), 75)
		}
		healing := c.Start("bob heal", id, "./film")
		c.Set(allowed[0], "--capacity 1GB")
		ct.Check(c, c.Finish(healing, 10*time.Minute).Err())
		c.Receives("carol", id, "film")
		console.Equal(c, "whether another relay has a lot", slices.ContainsFunc(others, func(r *cluster.Node) bool { return len(r.Files(id+"-*")) > 0 }), false)
	})
}

func TestHealingBesideAnUploadLinkAndRelaysWithNoOpenPort(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 6, OutboundOnly: 3, Users: everyone}, func(c console.Console) {
		link := console.Last[struct{ Link string }](c, "alice request North --max 10MB").Link
		c.Write("film", 2e6)
		id := console.Last[baton.Handoff](c, "guest send ./film --request", link).Delivery.String()
		loseHalf(c, id)
		heal(c, "guest", id, "./film")
		c.Do("alice receive --out ./in", id)
		awaitVerdict(c, id, baton.Safe)
		loseHalf(c, id)
		if healed := heal(c, "alice", id, "./in/film"); healed.Lots == 0 || !healed.Delivered {
			c.Errorf("the link's maker is told %+v", healed)
		}
		awaitVerdict(c, id, baton.Safe)
	})
}

// Each holder has four times what a census makes it read, and nobody has downloaded anything.
func TestHealFindsDamageThatNoAuditHasMet(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		id := c.Send("film", 33e6, "--to bob")
		time.Sleep(time.Minute)
		for lot := 1; lot <= 30; lot++ {
			for _, path := range copiesOf(c, id, lot) {
				file := ct.Must(os.OpenFile(path, os.O_RDWR, 0))(c)
				ct.Must(file.WriteAt([]byte(rand.Text()), ct.Must(file.Stat())(c).Size()/2))(c)
				ct.Check(c, file.Close())
			}
		}
		if healed := heal(c, "alice", id, "./film"); healed.Lots < 30-6 {
			c.Fatalf("30 lots are damaged in every copy, and it says %+v", healed)
		}
		c.Receives("bob", id, "film")
	})
}

// The holders pass every census, and say nothing when they are asked to read.
func TestHealDoesNotEndWhileALotsOnlyHoldersHaveNotReadIt(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		id := c.Send("film", 1e6, "--to bob")
		var silent atomic.Int32 // so many of the relays
		ct.Front(c.T, c.Cluster, c.Relays(), func(node *cluster.Node, f *front.Front) {
			f.BeforeReread(func(ctx context.Context) {
				if slices.Index(c.Relays(), node) < int(silent.Load()) {
					<-ctx.Done()
				}
			})
		})
		silent.Store(3)
		ct.Fails(c, c.Try("alice heal", id, "./film --timeout 5m"), 75, "have not finished checking")
		healing := c.Start("alice heal", id, "./film")
		time.Sleep(10 * time.Minute)
		c.Runs(healing)
		silent.Store(2) // the third has every lot
		ct.Check(c, c.Finish(healing, 10*time.Minute).Err())
	})
}

func TestTheOnlyEntryOfANamedPackageHealsItUnderAnyName(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		c.Write("Reel/Reel/a.mov", 1e6)
		c.Write("Reel/notes.txt", 1000)
		id := console.Last[cluster.Transfer](c, "alice send ./Reel --name Final --to bob").Delivery
		c.Says(c.Do("alice heal", id, "./Reel"), "nothing was uploaded")
		ct.Check(c, os.Rename(c.Path("Reel"), c.Path("Renamed")))
		loseHalf(c, id)
		heal(c, "alice", id, "./Renamed")
		c.Do("bob receive --out ./bob", id)
	})
}
