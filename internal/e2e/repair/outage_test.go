package repair

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

const outageLimit = 2 * time.Hour

type troubles struct {
	Endangered, Lost     int
	EndangeredDeliveries int `json:"endangered_deliveries"`
	LostDeliveries       int `json:"lost_deliveries"`
}

// awaitTruth waits until custody gives the verdict, and the operator sees what test wants.
func (o *orphan) awaitTruth(verdict string, test func(troubles) bool) {
	o.t.Helper()
	ct.Eventually(o.t, outageLimit, func() error {
		seen, err := cluster.Last[troubles](o.User("bob").JSON(o.t.Context(), "network", "status"))
		if err != nil {
			return err
		} else if !test(seen) {
			return fmt.Errorf("network status shows %+v", seen)
		}
		held, err := o.User("bob").Custody(o.t.Context(), o.sent.Delivery)
		if err != nil {
			return err
		}
		return ct.Want("the verdict", held.Verdict, verdict)
	})
}

func untroubled(seen troubles) bool { return seen == troubles{} }

// Six relays of eight are away, which leaves too few lots to rebuild any. The other
// two are replaced meanwhile, and what they held must not go with them.
func TestWhatCanBeReachedIsCopiedDuringAWideOutage(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 20e6)
		away, stayed := o.Relays()[:6], o.Relays()[6:]
		for _, n := range away {
			ct.Check(t, n.Pause())
		}
		o.awaitTruth("lost", func(seen troubles) bool { return seen.LostDeliveries == 1 && seen.Lost > 0 })
		fresh := ct.Must(o.AddRelays(t.Context(), 2))(t)
		ct.Eventually(t, outageLimit, func() error {
			for _, n := range stayed {
				for lot := range n.SignedLots() {
					if !slices.ContainsFunc(fresh, func(n *cluster.Node) bool { return n.SignedLots()[lot] != "" }) {
						return fmt.Errorf("lot %d was not copied", lot)
					}
				}
			}
			return nil
		})
		o.kill(stayed...)
		for _, n := range away {
			ct.Check(t, n.Resume())
		}
		o.awaitTruth("safe", untroubled)
		ct.Receive(t, o.User("bob"), o.sent.Delivery, o.manifest)
	})
}

// In the end every holder and keeper is gone, and no relay has ever heard of the delivery.
func TestStatusFollowsADeliveryToItsLoss(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 3, 2e6)
		first := o.Relays()
		o.awaitTruth("safe", untroubled)
		o.kill(first[0])
		o.awaitTruth("short", untroubled)
		o.kill(first[1])
		o.awaitTruth("endangered", func(seen troubles) bool { return seen == troubles{Endangered: len(o.sound), EndangeredDeliveries: 1} })
		o.kill(first[2])
		ct.Must(o.AddRelays(t.Context(), 3))(t)
		o.awaitTruth("lost", func(seen troubles) bool { return seen == troubles{Lost: len(o.sound), LostDeliveries: 1} })
		ct.Check(t, first[2].Restart(t.Context()))
		o.awaitTruth("safe", untroubled)
	})
}

func TestOneCopyIsSafeIfThatWasAskedFor(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := &orphan{Cluster: ct.Start(t, cluster.Options{Relays: 3}), t: t}
		path, _ := ct.Package(t, 0, 2e6, 1)
		o.sent = ct.Must(o.User("alice").Send(t.Context(), path, "bob", "--copies", "1"))(t)
		o.awaitTruth("safe", untroubled)
	})
}
