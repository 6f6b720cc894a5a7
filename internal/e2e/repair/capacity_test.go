package repair

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/liar"
)

// restartWith stops some relays, changes a setting of each, and starts them again.
func restartWith(t testing.TB, c *cluster.Cluster, relays []*cluster.Node, flag, value string) {
	for _, relay := range relays {
		ct.Check(t, relay.Kill())
		ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", relay.Dir, flag, value).Err())
		ct.Check(t, relay.Restart(t.Context()))
	}
}

// files returns how many lot files the relays have.
func (o *orphan) files() (n int) {
	for _, relay := range o.Relays() {
		n += len(relay.SignedLots())
	}
	return n
}

func TestSurplusStaysUntilItsRoomIsWanted(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		const round = 20 * time.Minute
		o := newOrphan(t, 6, 6e6)
		var id delivery.ID
		ct.Check(t, id.UnmarshalText([]byte(o.sent.Delivery)))
		var lots []int
		for lot := range o.sound {
			lots = append(lots, lot)
		}
		for _, relay := range o.Relays() {
			ct.Check(t, relay.Kill())
			ct.Must(liar.Grab(relay.Dir, id, lots))(t)
			ct.Check(t, relay.Restart(t.Context()))
		}
		time.Sleep(3 * round)
		ct.Check(t, ct.Want("the files on roomy relays", o.files(), 6*len(lots)))

		// Every relay stays too full however much it drops, so all go on trying.
		restartWith(t, o.Cluster, o.Relays(), "--capacity", "1MB")
		ct.Eventually(t, 10*time.Hour, func() error {
			ct.Check(t, o.short(false))
			return ct.Want("the files on full relays", o.files(), 3*len(lots))
		})
		time.Sleep(3 * round)
		o.arrives()
	})
}

func TestAdmissionFollowsTheChurnThatWasSeen(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 4, Records: 4})
		restartWith(t, c, c.Relays(), "--uplink", "4kB") // 96 MB each in 20 hours
		path, _ := ct.Package(t, 0, 40e6, 1)
		restartRecords := func(forget bool) {
			for _, node := range c.Records() {
				ct.Check(t, node.Kill())
				for _, file := range node.Files("churn.cbor") {
					if forget {
						ct.Check(t, os.Remove(file))
					}
				}
				ct.Check(t, node.Restart(t.Context()))
			}
		}
		// Relays come and go until every node has saved that they stay for hours at most.
		ct.Eventually(t, 5*time.Hour, func() error {
			visitors := ct.Must(c.AddRelays(t.Context(), 4))(t)
			time.Sleep(4 * time.Minute)
			for _, relay := range visitors {
				ct.Check(t, relay.Kill())
			}
			for _, node := range c.Records() {
				if life := savedLife(t, node); life > 6*time.Hour {
					return fmt.Errorf("%s takes relays to stay for %v", node.Name, life)
				}
			}
			return nil
		})
		restartRecords(false)
		ct.Eventually(t, time.Hour, func() error {
			status, err := cluster.Last[struct {
				Up int `json:"relays_up"`
			}](c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir))
			return errors.Join(err, ct.Want("the relays that are up", status.Up, 4))
		})
		ct.Fails(t, c.User("alice").Run(t.Context(), "send", path, "--to", "bob", "--timeout", "5s"), 75, "the network is too small")
		restartRecords(true)
		ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m"))(t)
	})
}

func savedLife(t *testing.T, node *cluster.Node) time.Duration {
	var churn admission.Churn
	for _, file := range node.Files("churn.cbor") {
		churn = ct.Must(codec.Decode[admission.Churn](ct.Must(os.ReadFile(file))(t)))(t)
	}
	return churn.Life()
}
