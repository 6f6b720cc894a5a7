package repair

import (
	"errors"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Repair needs no record node, so a relay has to remember a widening across its restart.
func TestAWideningOutlastsTheRestartOfTheLastHolder(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 6})
		alice, relays := c.User("alice"), c.Relays()
		path, _ := ct.Package(t, 0, 5e6, 1)
		sent := ct.Must(alice.Send(t.Context(), path, "bob", "--volunteers", ct.Volunteers(t, 0, 1, 2)))(t)
		o := orphanOf(t, c)
		ct.Check(t, alice.Run(t.Context(), "widen", sent.Delivery, "--volunteers", ct.Volunteers(t, 3, 4)).Err())
		time.Sleep(13 * time.Minute) // keepers learn of it within ten
		o.kill(c.Records()...)
		ct.Check(t, relays[2].Restart(t.Context()))
		time.Sleep(80 * time.Second)
		o.kill(relays[0], relays[1])
		o.awaitRepair("the other two holders killed")
	})
}

// The withdrawn relays keep running, but their copies count no more.
func TestTheLotsOfWithdrawnHoldersAreRepairedFirst(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 3, 50e6)
		added := ct.Must(o.AddRelays(t.Context(), 2))(t)
		time.Sleep(65 * time.Second) // a record node that has just started is not believed about who is missing
		for _, volunteer := range []string{"volunteer-0", "volunteer-1"} {
			ct.Check(t, o.Operator().Run(t.Context(), "network", "withdraw", "--dir", o.Dir, volunteer, "--undrained").Err())
		}
		time.Sleep(10 * time.Second)
		ct.Eventually(t, 230*time.Second, func() error {
			held, err := o.User("bob").Custody(t.Context(), o.sent.Delivery)
			return errors.Join(err, ct.Want("the verdict", held.Verdict, "safe"))
		})
		for _, relay := range added {
			ct.Check(t, ct.Want("the lots on "+relay.Name, len(relay.SignedLots()), len(o.sound)))
		}
	})
}

// The last holder has one flipped bit in each of 36 lots. They are spread over 12 rows, so
// parity can rebuild each row. None of the relays that the sender chose is left.
func TestScatteredDamageOnTheLastHolderIsRebuilt(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 3, 150e6)
		first := o.Relays()
		holders := ct.Must(o.AddRelays(t.Context(), 3))(t)
		var drains []*cluster.Process
		for _, relay := range first {
			drains = append(drains, o.Operator().Start(t.Context(), "relay", "drain", "--dir", relay.Dir, "--timeout", "40m"))
		}
		for _, drain := range drains {
			ct.Check(t, drain.Wait().Err())
		}
		ct.Must(o.AddRelays(t.Context(), 2))(t)
		lots := holders[0].SignedLots()
		ct.Check(t, ct.Want("the last holder's lots", len(lots), 70))
		for i := range 36 {
			size := ct.Must(os.Stat(lots[i+1]))(t).Size()
			flipBit(t, lots[i+1], size*int64(i%12+1)/14+9000) // a lot has 14 rows or more
		}
		o.kill(holders[1:]...)
		time.Sleep(time.Minute)
		ct.Eventually(t, 14*time.Minute, func() error {
			held, err := o.User("bob").Custody(t.Context(), o.sent.Delivery)
			return errors.Join(err, ct.Want("the verdict", held.Verdict, "safe"))
		})
		ct.Receive(t, o.User("bob"), o.sent.Delivery, o.manifest)
	})
}

func flipBit(t *testing.T, path string, at int64) {
	file, b := ct.Must(os.OpenFile(path, os.O_RDWR, 0))(t), []byte{0}
	ct.Must(file.ReadAt(b, at))(t)
	b[0] ^= 1
	ct.Must(file.WriteAt(b, at))(t)
	ct.Check(t, errors.Join(file.Sync(), file.Close()))
}
