package repair

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

// bootOf returns the boot that the roster lists for a relay, if any.
func (o *orphan) bootOf(relay *cluster.Node) roster.Boot {
	alice := o.User("alice")
	sender := ct.Must(front.AsUser(alice.Home))(o.t)
	defer sender.Close()
	for _, entry := range ct.Must(sender.Roster(alice.Context(o.t.Context())))(o.t).Relays() {
		if entry.ID.String() == relay.ID {
			return entry.Boot
		}
	}
	return roster.Boot{}
}

// recordsOf returns the boot that the roster lists for a relay, and the record that each other keeper has of it.
func (o *orphan) recordsOf(relay *cluster.Node) (listed roster.Boot, records []custody.Record) {
	alice, id := o.User("alice"), ct.Must(delivery.ParseID(o.sent.Delivery))(o.t)
	ctx, sender := alice.Context(o.t.Context()), ct.Must(front.AsUser(alice.Home))(o.t)
	defer sender.Close()
	for _, keeper := range ct.Must(sender.Roster(ctx))(o.t).Keepers(id) {
		if keeper.ID.String() == relay.ID {
			continue
		}
		for _, m := range ct.Must(front.Ask(ctx, sender, keeper.Peer(), wire.Lookup, wire.LookupRequest{Delivery: id}))(o.t).Records {
			if m.Author.ID().String() == relay.ID {
				records = append(records, ct.Must(signed.Decode[custody.Record](m))(o.t))
			}
		}
	}
	return o.bootOf(relay), records
}

// An announcement, or a probe that the restart had drawn, would give every keeper a record of the new boot. A routine
// audit gives one to a few.
func TestARestartCostsOnlyACheckInAndAnOldDiskIsFound(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 10, Records: 1})
		path, _ := ct.Package(t, 0, 1e5, 3)
		sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
		o := orphanOf(t, c)
		o.sent = sent
		time.Sleep(5 * time.Minute) // until all keepers know the holders, and the relays have saved their rosters
		relay := o.holdersOf(0)[0]
		o.kill(relay)
		snapshot := filepath.Join(t.TempDir(), "snapshot")
		ct.Check(t, os.CopyFS(snapshot, os.DirFS(relay.Dir)))
		ct.Check(t, relay.Restart(t.Context()))
		time.Sleep(100 * time.Second)
		listed, records := o.recordsOf(relay)
		earlier := 0
		for _, record := range records {
			if !record.Stands(listed) {
				t.Error("a keeper's record does not stand")
			} else if record.Boot != listed {
				earlier++
			}
		}
		if len(records) < roster.KeeperCount-1 || earlier == 0 {
			t.Errorf("%d keepers have a record, and %d of those are from before the restart", len(records), earlier)
		}

		before := len(relay.SignedLots())
		for _, other := range o.Relays() { // with three relays left, each needs every lot
			if other != relay && len(cluster.Live(o.Relays())) > 3 && len(relay.SignedLots()) == before {
				o.kill(other)
				o.awaitRepair("a holder killed")
			}
		}
		time.Sleep(time.Minute)
		if len(relay.SignedLots()) <= before {
			t.Fatal("the relay got no new lot, so its snapshot is not old")
		}
		o.kill(relay)
		ct.Check(t, os.RemoveAll(relay.Dir))
		ct.Check(t, os.CopyFS(relay.Dir, os.DirFS(snapshot)))
		ct.Check(t, relay.Restart(t.Context()))
		time.Sleep(2 * time.Minute)
		listed, records = o.recordsOf(relay)
		for _, record := range records {
			if record.Boot != listed {
				t.Error("a keeper still has a record from before the old disk")
			}
		}
		o.awaitRepair("back on an old disk")
	})
}

// No keeper can pass anything on then, so each must hear from every holder.
func TestARestartOfAllRelaysOrdersNoRepair(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 20, Records: 1})
		path, _ := ct.Package(t, 0, 1e5, 3)
		ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
		time.Sleep(3 * time.Minute)
		orphanOf(t, c).kill(c.Relays()...)
		for _, relay := range c.Relays() {
			ct.Check(t, relay.Start())
		}
		time.Sleep(15 * time.Minute)
		for _, relay := range c.Relays() {
			if log := relay.LogTail(1 << 20); strings.Contains(log, "ordered repair") {
				t.Fatalf("%s has ordered repair:\n%s", relay.Name, log)
			}
		}
	})
}

// The life goes on, since the files' names are all there. So no announcement or probe makes the relay look at them.
func TestALotThatWasCutShortDuringARestartIsFoundAtOnce(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 10, Records: 1})
		path, _ := ct.Package(t, 0, 1e5, 3)
		ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
		o := orphanOf(t, c)
		time.Sleep(5 * time.Minute)
		o.kill(o.Records()...) // their verdicts would ask the relay
		relay := o.holdersOf(0)[0]
		o.kill(relay)
		file := relay.SignedLots()[0]
		ct.Check(t, os.Truncate(file, ct.Must(os.Stat(file))(t).Size()-1))
		ct.Check(t, relay.Start())
		time.Sleep(10 * time.Second)
		if log := relay.LogTail(1 << 20); !strings.Contains(log, "the file has") {
			t.Errorf("the relay has not noticed:\n%s", log)
		}
		ct.Eventually(t, repairLimit, func() error { return o.short(true) })
	})
}

// The roster never shows the first start, so only the counter can give the old disk away.
func TestAnOldDiskDoesNotCatchUpByStartingTwice(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
		send := func(seed uint64) cluster.Transfer {
			path, _ := ct.Package(t, 0, 1e5, seed)
			defer time.Sleep(6 * time.Minute)
			return ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
		}
		send(1)
		send(2)
		o, relay, snapshot := orphanOf(t, c), c.Relays()[0], filepath.Join(t.TempDir(), "snapshot")
		synctest.Wait() // or its files might come and go
		ct.Check(t, os.CopyFS(snapshot, os.DirFS(relay.Dir)))
		o.sent = send(3)
		_, records := o.recordsOf(relay)

		o.kill(slices.Concat(o.Records(), o.Relays())...) // or repair might bring the lots back
		ct.Check(t, os.RemoveAll(relay.Dir))
		ct.Check(t, os.CopyFS(relay.Dir, os.DirFS(snapshot)))
		ct.Check(t, relay.Start())
		time.Sleep(30 * time.Second)
		o.kill(relay)
		ct.Check(t, o.Records()[0].Restart(t.Context()))
		ct.Check(t, relay.Restart(t.Context()))
		time.Sleep(time.Minute)
		if listed := o.bootOf(relay); listed == (roster.Boot{}) || records[0].Stands(listed) {
			t.Errorf("a record at count %d of lots that are gone stands under the boot %x", records[0].Seq, listed)
		}
	})
}

// The relay is killed before it has saved its life, and then signs again for the lots that the life does not list.
func TestAnOldDiskDoesNotPassAfterACrash(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3, Records: 1})
		first, _ := ct.Package(t, 0, 1e5, 1)
		ct.Must(c.User("alice").Send(t.Context(), first, "bob"))(t)
		o, relay, snapshot := orphanOf(t, c), c.Relays()[0], filepath.Join(t.TempDir(), "snapshot")
		time.Sleep(time.Minute)
		synctest.Wait() // or its files might come and go
		ct.Check(t, os.CopyFS(snapshot, os.DirFS(relay.Dir)))
		path, _ := ct.Package(t, 0, 1e5, 2)
		o.sent = ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
		o.kill(relay)
		life := filepath.Join("identity", "life")
		ct.Check(t, os.WriteFile(filepath.Join(relay.Dir, life), ct.Must(os.ReadFile(filepath.Join(snapshot, life)))(t), 0o600))
		ct.Check(t, relay.Restart(t.Context()))
		time.Sleep(6 * time.Minute)
		_, records := o.recordsOf(relay)

		o.kill(o.Relays()...) // or repair might bring the lots back
		ct.Check(t, os.RemoveAll(relay.Dir))
		ct.Check(t, os.CopyFS(relay.Dir, os.DirFS(snapshot)))
		ct.Check(t, relay.Restart(t.Context()))
		time.Sleep(time.Minute)
		if listed := o.bootOf(relay); listed == (roster.Boot{}) || records[0].Stands(listed) {
			t.Errorf("a record at count %d of lots that are gone stands under the boot %x", records[0].Seq, listed)
		}
	})
}

// One volunteer is left with the only copies. A second joins while it restarts.
func TestARestartOfAllKeepersForgetsNoEndangeredLot(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphanIn(t, cluster.Options{Relays: 3, Records: 1}, 3e6)
		last := o.Relays()[0]
		o.kill(o.Relays()[1:]...)
		time.Sleep(10 * time.Minute)
		o.kill(last)
		joined := ct.Must(o.AddRelays(t.Context(), 1))(t)[0]
		ct.Check(t, last.Restart(t.Context()))
		began := time.Now()
		for len(joined.SignedLots()) == 0 && time.Since(began) < 10*time.Minute {
			time.Sleep(time.Second)
		}
		if took := time.Since(began); took > 20*time.Second { // gathering the holders takes 45 s
			t.Errorf("the first second copy took %s", took)
		}
	})
}
