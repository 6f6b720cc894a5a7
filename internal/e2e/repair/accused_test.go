package repair

import (
	"math/rand/v2"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// All keepers hear of one holder, so each of its lots gets another copy. Then each keeper hears of all holders in another
// order. They disagree on which holder of a lot refuses it, and still every lot gets exactly one more copy.
func TestFalseReportsOfRefusalsCostOneCopyOfALot(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const copies, rounds, pause = 3, 8, 10 * time.Minute // a report lasts an hour
		c := ct.Start(t, cluster.Options{Relays: 8, Records: 1})
		path, manifest := ct.Package(t, 0, 1e6, 3)
		alice, random := c.User("alice"), rand.New(rand.NewPCG(1, 2))
		sent := ct.Must(alice.Send(t.Context(), path, "bob"))(t)
		var id delivery.ID
		ct.Check(t, id.UnmarshalText([]byte(sent.Delivery)))
		o, ctx := orphanOf(t, c), alice.Context(t.Context())
		accuser := ct.Must(front.AsUser(alice.Home))(t)
		defer accuser.Close()
		relays := ct.Must(accuser.Roster(ctx))(t).Relays()
		time.Sleep(time.Minute) // until every keeper knows the holders
		var first identity.ID
		ct.Check(t, first.UnmarshalText([]byte(o.holdersOf(0)[0].ID)))
		its := o.holdersOf(0)[0].SignedLots()
		for _, keeper := range relays {
			ct.Check(t, accuser.Accuse(ctx, keeper.Peer(), id, first))
		}
		time.Sleep(pause)
		least := map[int]int{}
		for lot := range o.sound {
			if least[lot] = copies; its[lot] != "" {
				least[lot]++
			}
			if n := len(o.holdersOf(lot)); n != least[lot] {
				t.Fatalf("after one report, lot %d has %d copies, not %d", lot, n, least[lot])
			}
		}
		for round := range rounds {
			for _, keeper := range relays {
				for _, i := range random.Perm(len(relays)) {
					ct.Check(t, accuser.Accuse(ctx, keeper.Peer(), id, relays[i].ID))
				}
			}
			time.Sleep(pause)
			for lot := range o.sound {
				if n := len(o.holdersOf(lot)); n != copies+1 {
					t.Fatalf("after %d rounds of reports, lot %d has %d copies", round+1, lot, n)
				}
			}
			ct.Check(t, ct.Want("the verdict", ct.Must(alice.Custody(t.Context(), sent.Delivery))(t).Verdict, "safe"))
		}
		ct.Receive(t, c.User("bob"), sent.Delivery, manifest)
	})
}
