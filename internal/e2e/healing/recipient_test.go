package healing

import (
	"context"
	"slices"
	"testing"
	"time"

	"baton"
	"baton/internal/core/delivery"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

func TestWhoeverHasTheFilesCanHeal(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 4, Users: everyone}, func(c console.Console) {
		c.Do("alice deputy add dora")
		id := sendFilm(c, 3)
		link := console.Last[struct{ Links []struct{ Link string } }](c, "alice add", id, "--to-link North").Links[0].Link
		c.Do("bob receive --out ./bob", id)
		c.Do("guest receive --out ./guest", link)
		ct.Fails(c, c.Try("carol heal", id, "./film"), 3, "have not collected")
		carolsView := c.Do("carol log", id)
		for who, path := range ct.InOrder(map[string]string{"bob": "./bob/film", "guest": "./guest/film", "dora": "./film"}) {
			lose(c, id, 0, 1, 2, width+1, width+2, width+3, width+data, width+data+1)
			if healed := heal(c, who, id, path); healed.Lots < 4 {
				c.Errorf("two stripes lacked four lots, and %s is told %+v", who, healed)
			}
			awaitVerdict(c, id, baton.Safe)
		}
		console.Equal(c, "what carol sees", c.Do("carol log", id), carolsView)
		c.Do("alice revoke", id, "--to bob")
		ct.Fails(c, c.Try("bob heal", id, "./bob/film"), 3, "revoked")
		c.Receives("carol", id, "film")
	})
}

// A donor makes the calls of a healing with bytes and holders of the test's choice.
type donor struct {
	console.Console
	ctx    context.Context
	access *recipient.Access
	caller front.Donor
}

func newDonor(c console.Console, name, id string) donor {
	h, ctx := ct.Must(home.Open(c.User(name).Home))(c), c.User(name).Context(c.Context())
	client := front.NewClient(h.Key)
	c.Cleanup(client.Close)
	access := ct.Must(recipient.OpenAccess(ctx, recipient.Options{Home: h, Client: client, Progress: progress.New(func(string) {}), Delivery: ct.Must(delivery.ParseID(id))(c)}))(c)
	c.Cleanup(access.Close)
	return donor{c, ctx, access, front.Donor(access.Census.Finder)}
}

func (d donor) download(lot int) front.Lot {
	d.access.Census.Take(d.ctx)
	return ct.Must(d.caller.Download(d.ctx, d.access.Census.Report().HoldersOf(lot)[0], lot))(d)
}

func (d donor) give(to network.Peer, index int, head, bytes front.Lot) error {
	return d.caller.Give(d.ctx, to, front.Lot{Index: index, Head: head.Head, Pieces: bytes.Pieces})
}

func TestARelayTakesOnlyAGiftThatRepairCouldHaveMade(t *testing.T) {
	console.Play(t, cluster.Options{Relays: placement.Window + 4, Users: everyone}, func(c console.Console) {
		const lost, held = 1, data
		id := sendFilm(c, 1)
		bob, carol := newDonor(c, "bob", id), newDonor(c, "carol", id)
		lostLot := bob.download(lost)
		heldLot := bob.download(held)
		lose(c, id, 0, 1, 2)
		c.Do("alice revoke", id, "--to carol")
		census := bob.access.Census
		relay := func(lot int, stray bool) network.Peer {
			relays := census.Roster.Relays()
			return relays[slices.IndexFunc(relays, func(r roster.Relay) bool {
				return placement.NewCounter(census.Terms, census.Roster).Stray(lot, &r, delivery.LotSet{}) == stray && !census.Report().ShownBy(r.ID).Lots.Has(lot)
			})].Peer()
		}
		inside, before := relay(lost, false), stored(c, id)
		filling := func() (lots int) {
			for _, relay := range c.Relays() {
				lots += c.Relay(relay.Name).Filling
			}
			return lots
		}
		refused := func(what string, code wire.Code, err error) {
			c.Helper()
			if !code.Has(err) {
				c.Errorf("%s: got %v, want a refusal as %s", what, err, code)
			}
			time.Sleep(time.Second)
			console.Equal(c, "what the relays have after "+what, stored(c, id), before)
			console.Equal(c, "the lots that are set aside after "+what, filling(), 0)
		}
		refused("a revoked donor", wire.Forbidden, carol.give(inside, lost, lostLot, lostLot))
		ticketless := bob
		ticketless.caller.Ticket = carol.caller.Ticket
		refused("another's ticket", wire.Forbidden, ticketless.give(inside, lost, lostLot, lostLot))
		refused("a relay outside the window", wire.Forbidden, bob.give(relay(lost, true), lost, lostLot, lostLot))
		refused("a lot that has a holder", wire.Conflict, bob.give(relay(held, false), held, heldLot, heldLot))
		refused("another lot's hashes", wire.Malformed, bob.give(inside, lost, heldLot, heldLot))
		refused("a lot that does not exist", wire.Malformed, bob.give(inside, width, lostLot, lostLot))
		refused("a false piece", wire.Malformed, bob.give(inside, lost, lostLot, front.Lot{Pieces: slices.Concat(lostLot.Pieces[:rows-1], heldLot.Pieces[:1])}))

		console.Equal(c, "whether a gift without pieces fails", bob.give(inside, lost, lostLot, front.Lot{}) != nil, true)
		console.Equal(c, "the lots that are set aside", filling(), 1)
		c.Do("alice add", id, "--to dora")
		console.Equal(c, "whether a second donor is told only to wait", wire.Busy.Has(newDonor(c, "dora", id).give(inside, lost, lostLot, lostLot)), true)
		c.Await("the stalled gift is dropped", 7*time.Minute, func() bool { time.Sleep(time.Minute); return filling() == 0 })

		ct.Check(c, bob.give(inside, lost, lostLot, lostLot))
		c.Receives("bob", id, "film")
	})
}

func TestARecipientHealsAVersionThatCarriesOnlyChanges(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		v1 := sendFilm(c, 4)
		c.Do("bob receive --out ./bob", v1)
		c.Do("carol receive --out ./carol", v1)
		c.Spoil(c.Glob("film"), func(film []byte) { clear(film[:stripeBytes/2]) })
		v2 := sendInStripes(c, "film", sender.Options{Replaces: ct.Must(delivery.ParseID(v1))(c), ChangesOnly: true})
		c.Do("bob receive --overwrite --out ./bob", v2)
		lose(c, v2, 0, 1, 2, 3) // with the recipe, which only the parity gives back
		heal(c, "bob", v2, "./bob/film")
		c.Do("carol receive --overwrite --out ./carol", v2)
		console.Equal(c, "whether carol has the new version", c.Read("carol/film") == c.Read("film"), true)
	})
}

func TestADeputyHealsThoughNamedAndAlsoALenderThatHasEnded(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		c.Do("alice deputy add dora")
		c.Write("one/film/a", 3e6)
		c.Write("one/film/b", 1000)
		copyAnew(c, "one/film/a", "two/film/a")
		c.Write("two/film/b", 1000)
		first := console.Last[cluster.Transfer](c, "alice send ./one/film --to bob,dora --keep 0").Delivery
		loseHalf(c, first)
		heal(c, "dora", first, "./one/film")
		awaitVerdict(c, first, baton.Safe)

		second := console.Last[cluster.Transfer](c, "alice send ./two/film --to carol --replaces", first).Delivery
		c.Do("bob receive --out ./bob", first)
		c.Do("dora receive --out ./dora", first)
		c.Await("only the later version keeps it", time.Hour, func() bool {
			time.Sleep(15 * time.Second)
			return console.Last[struct {
				Kept bool `json:"kept_for_later_version"`
			}](c, "alice status", first).Kept
		})
		lose(c, first, upTo(16)[1:]...)
		ct.Fails(c, c.Try("dora heal", second, "./two/film"), 1, "heal "+first[:12])
		heal(c, "dora", first, "./one/film")
		c.Do("carol receive --out ./carol", second)
	})
}

func TestARecipientHealsChangesWhoseRecipeIsLost(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		c.Write("film/a", 1e6)
		c.Write("film/b", 1e6)
		first := console.Last[cluster.Transfer](c, "alice send ./film --to bob,carol").Delivery
		c.Do("bob receive --out ./bob", first)
		c.Do("carol receive --out ./carol", first)
		c.Write("film/b", 1e6)
		second := console.Last[cluster.Transfer](c, "alice send ./film --changes-only --replaces", first).Delivery
		c.Do("bob receive --overwrite --out ./bob", second)
		lose(c, second, upTo(c.Custody("alice", second).Lots)[1:]...)
		heal(c, "bob", second, "./bob/film")
		c.Do("carol receive --overwrite --out ./carol", second)
		console.Equal(c, "whether carol has the change", c.Read("carol/film/b") == c.Read("film/b"), true)
	})
}

func TestARecipientIsToldToAskTheSenderIfEveryLotIsDamaged(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Users: everyone}, func(c console.Console) {
		id := c.Send("film", 6e6, "--to bob,carol")
		c.Do("carol receive --out ./carol", id)
		c.Spoil(console.Lots(c.Relays()...), func(data []byte) { data[len(data)-20000]++ })
		ct.Fails(c, c.Try("carol heal", id, "./carol/film --timeout 20s"), 75, "the record nodes may not know all relays yet") // in their first minute
		ct.Fails(c, c.Try("carol heal", id, "./carol/film --timeout 90s"), 1, "ask its sender")
	})
}
