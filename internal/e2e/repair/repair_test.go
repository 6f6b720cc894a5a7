package repair

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/remote/follow"
	"baton/internal/storage/nodedir"
)

const repairLimit = 20 * time.Minute

// An orphan is a delivery whose sender has gone for good. It is judged by the
// files on the disks of live relays, not by what any node says.
type orphan struct {
	*cluster.Cluster
	t        *testing.T
	sent     cluster.Transfer
	manifest sample.Manifest
	sound    map[int][sha256.Size]byte // of each lot's file
}

func newOrphan(t *testing.T, relays int, bytes int64) *orphan {
	return newOrphanIn(t, cluster.Options{Relays: relays}, bytes)
}

func newOrphanIn(t *testing.T, options cluster.Options, bytes int64) *orphan {
	c := ct.Start(t, options)
	path, manifest := ct.Package(t, 12, bytes, 3)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m"))(t)
	ct.Check(t, os.RemoveAll(path))
	ct.Check(t, os.RemoveAll(c.User("alice").Home))
	o := orphanOf(t, c)
	o.sent, o.manifest = sent, manifest
	return o
}

// orphanOf notes the lots of the one delivery that c holds.
func orphanOf(t *testing.T, c *cluster.Cluster) *orphan {
	o := &orphan{Cluster: c, t: t, sound: map[int][sha256.Size]byte{}}
	for _, relay := range o.Relays() {
		for lot, file := range relay.SignedLots() {
			o.sound[lot] = sha256.Sum256(ct.Must(cluster.ReadLot(file))(t))
		}
	}
	if len(o.sound) == 0 {
		t.Fatal("the relays hold no lot")
	}
	return o
}

// short returns an error unless every lot has three files on live relays. With
// read set, only sound files count.
func (o *orphan) short(read bool) error {
	copies := map[int]int{}
	for _, relay := range cluster.Live(o.Relays()) {
		for lot, file := range relay.SignedLots() {
			if read {
				if data, err := cluster.ReadLot(file); err != nil || sha256.Sum256(data) != o.sound[lot] {
					continue
				}
			}
			copies[lot]++
		}
	}
	for lot := range o.sound {
		if copies[lot] < 3 {
			return fmt.Errorf("lot %d has %d copies", lot, copies[lot])
		}
	}
	return nil
}

func (o *orphan) awaitRepair(what string) {
	o.t.Helper()
	start := time.Now()
	ct.Eventually(o.t, repairLimit, func() error { return o.short(false) })
	o.t.Logf("%s: mended in %.0f s", what, time.Since(start).Seconds())
}

func (o *orphan) kill(nodes ...*cluster.Node) {
	for _, node := range nodes {
		ct.Check(o.t, node.Kill())
	}
}

// credited returns an error unless `baton custody` shows three copies.
func (o *orphan) credited() error {
	custody, err := o.User("bob").Custody(o.t.Context(), o.sent.Delivery)
	if err == nil && custody.MinCopies < 3 {
		err = fmt.Errorf("custody shows %d copies", custody.MinCopies)
	}
	return err
}

// arrives checks the copies on disk and by the holders' own word, and the package.
func (o *orphan) arrives() {
	o.t.Helper()
	ct.Check(o.t, o.short(true))
	ct.Eventually(o.t, repairLimit, o.credited)
	ratio := float64(cluster.DiskBytes(cluster.Live(o.Relays()))) / float64(o.sent.Bytes)
	g := ct.Must(geometry.Plan(1, o.sent.Bytes))(o.t)
	due := 3 * float64(g.Width()) / float64(g.Data)
	if o.t.Logf("the relays hold %.2f times the package", ratio); ratio >= 1.28*due {
		o.t.Error("that is too much")
	}
	ct.Receive(o.t, o.User("bob"), o.sent.Delivery, o.manifest)
}

func (o *orphan) holdersOf(lot int) []*cluster.Node {
	return slices.DeleteFunc(cluster.Live(o.Relays()), func(relay *cluster.Node) bool { return relay.SignedLots()[lot] == "" })
}

// The other tests run in fake time, where a killed relay still closes its files and no socket is real.
func TestRepairAmongRealProcesses(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	o := newOrphanIn(t, cluster.Options{Relays: 8, TimeScale: 60}, 20e6)
	killed := o.Fullest(2)
	o.kill(killed...)
	ct.Eventually(t, 2*time.Minute, func() error { return o.short(false) })
	ct.Check(t, killed[0].Restart(t.Context()))
	o.kill(o.Fullest(1)...)
	ct.Eventually(t, 2*time.Minute, func() error { return errors.Join(o.short(true), o.credited()) })
	ct.Receive(t, o.User("bob"), o.sent.Delivery, o.manifest)
}

func TestRepairOutlivesAllFirstHolders(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 100e6)
		for pair := range slices.Chunk(o.Relays(), 2) {
			ct.Must(o.AddRelays(t.Context(), 2))(t)
			o.kill(pair...)
			o.awaitRepair("two holders killed")
		}
		o.arrives()
	})
}

func TestRepairAfterTheFullestQuarterVanishes(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 32, 100e6)
		o.kill(o.Fullest(8)...)
		o.awaitRepair("a quarter killed")
		o.kill(o.holdersOf(0)...)
		o.awaitRepair("every copy of a lot killed")
		o.arrives()
	})
}

// A scrub takes a day, and an overwritten file keeps its name and
// size, so only audits can find the damage in time.
func TestRepairOfLotsSpoiltUnderRunningRelays(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 100e6)
		for _, file := range o.Relays()[0].SignedLots() {
			ct.Check(t, os.Remove(file))
		}
		o.awaitRepair("lots deleted")
		for lot, path := range o.Relays()[1].SignedLots() {
			if lot%2 == 0 {
				size, file := ct.Must(os.Stat(path))(t).Size(), ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(t)
				const header = 16 << 10
				ct.Must(file.WriteAt(make([]byte, size-header), header))(t)
				ct.Check(t, file.Close())
			}
		}
		start := time.Now()
		ct.Eventually(t, repairLimit, func() error { return o.short(true) })
		t.Logf("lots overwritten: mended in %.0f s", time.Since(start).Seconds())
		o.arrives()
	})
}

func TestRepairWithoutRecordNodesOrFirstKeepers(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 16, 60e6)
		keepers := o.keepers()
		o.kill(o.Records()...)
		for pair := range slices.Chunk(keepers, 2) {
			o.kill(pair...)
			o.awaitRepair("two keepers killed")
		}
		for _, record := range o.Records() {
			ct.Check(t, record.Restart(t.Context()))
		}
		o.arrives()
	})
}

func TestRepairAfterAllKeepersVanishAtOnce(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 32, 60e6)
		keepers := o.keepers()
		o.kill(o.Records()...)
		o.kill(keepers...)
		o.awaitRepair("all keepers and record nodes killed")
		for _, record := range o.Records() {
			ct.Check(t, record.Restart(t.Context()))
		}
		o.arrives()
	})
}

// A lot that is left to its sender would wait five minutes.
func TestRepairAfterEveryRelayRestartsWithoutRecordNodes(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 2e6)
		for _, relay := range o.Relays() {
			ct.Eventually(t, 4*time.Minute, func() error {
				return ct.Want("the relays that "+relay.Name+" has saved", len(follow.Saved(ct.Must(nodedir.Inspect(relay.Dir))(t)).Relays()), 8)
			})
		}
		holders := o.holdersOf(0)
		o.kill(o.Nodes()...)
		for _, relay := range holders[1:] {
			ct.Check(t, os.Remove(relay.SignedLots()[0]))
		}
		for _, relay := range o.Relays() {
			ct.Check(t, relay.Restart(t.Context()))
		}
		start := time.Now()
		ct.Eventually(t, 4*time.Minute, func() error { return o.short(true) })
		t.Logf("mended in %.0f s", time.Since(start).Seconds())
	})
}

// keepers returns the delivery's keepers, best first.
func (o *orphan) keepers() (keepers []*cluster.Node) {
	var relays []roster.Relay
	for _, relay := range o.Relays() {
		node := ct.Must(nodedir.Inspect(relay.Dir))(o.t)
		invite := node.Relay.Member.Terms()
		relays = append(relays, roster.Relay{ID: node.Key.ID(), Serial: invite.Serial, Volunteer: invite.Volunteer})
	}
	for _, keeper := range roster.New(relays).Keepers(ct.Must(delivery.ParseID(o.sent.Delivery))(o.t)) {
		keepers = append(keepers, o.Node(keeper.ID.String()))
	}
	return keepers
}

func TestRepairAroundAFrozenRelay(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 60e6)
		frozen := o.keepers()[0]
		held := frozen.SignedLots()
		ct.Check(t, frozen.Pause())
		start := time.Now()
		ct.Eventually(t, repairLimit, func() error {
			for lot := range held {
				if holders := len(o.holdersOf(lot)); holders < 4 {
					return fmt.Errorf("lot %d has %d holders, the frozen one included", lot, holders)
				}
			}
			return nil
		})
		t.Logf("a holder frozen: mended in %.0f s", time.Since(start).Seconds())
		ct.Check(t, frozen.Resume())
		o.arrives()
	})
}

// On 32 relays a volunteer counts for fewer lots of a stripe than each of the
// first 8 holds, so the others have to be copied.
func TestRepairSpreadsADeliveryWhenTheNetworkGrows(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 20e6)
		added := ct.Must(o.AddRelays(t.Context(), 24))(t)
		ct.Eventually(t, repairLimit, func() error {
			if !slices.ContainsFunc(added, func(relay *cluster.Node) bool { return len(relay.SignedLots()) > 0 }) {
				return errors.New("no new relay has a lot")
			}
			return o.credited()
		})
	})
}

// The sender is frozen with its stripe signed for, so only keepers can repair it.
func TestRepairRunsBeforeTheHandoff(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := &orphan{Cluster: ct.Start(t, cluster.Options{Relays: 8}), t: t, sound: map[int][sha256.Size]byte{}}
		path, manifest := ct.Package(t, 0, 40e6, 4)
		send := o.User("alice").Start(t.Context(), "send", path, "--to", "bob", "--json", "--limit", "5MB", "--timeout", "2h", "--verbose")
		ct.Eventually(t, time.Minute, func() error {
			return errors.Join(ct.Want("an upload under way", cluster.DiskBytes(o.Relays()) > 5e6, true),
				ct.Want("the offer is confirmed", strings.Contains(send.Stderr(), "the offer is on record"), true))
		})
		for _, record := range o.Records()[:2] { // with no quorum there is no handoff
			ct.Check(t, record.Pause())
		}
		for lot := range ct.Must(geometry.Plan(100, 40e6))(t).Lots() {
			o.sound[lot] = [sha256.Size]byte{}
		}
		ct.Eventually(t, time.Minute, func() error { return o.short(false) })
		ct.Check(t, send.Signal(cluster.Pause))
		o.kill(o.Fullest(2)...)
		o.awaitRepair("two holders killed before the handoff")
		for _, record := range o.Records()[:2] {
			ct.Check(t, record.Resume())
		}
		ct.Check(t, send.Signal(cluster.Resume))
		sent := ct.Must(cluster.Last[cluster.Transfer](send.Wait()))(t)
		ct.Receive(t, o.User("bob"), sent.Delivery, manifest)
	})
}

func TestRepairHandsOnTheLotsOfADrainingRelay(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 8, 60e6)
		leaving := o.Fullest(1)[0]
		start := time.Now()
		ct.Check(t, o.Operator().Run(t.Context(), "relay", "drain", "--dir", leaving.Dir, "--timeout", "1h").Err())
		t.Logf("drained in %.1f s", time.Since(start).Seconds())
		o.kill(leaving)
		o.arrives()
	})
}

func TestRepairOfRelaysBackOnAnOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOrphan(t, 6, 60e6)
		old, emptied := o.Relays()[0], o.Relays()[1]
		store, backup := ct.Must(nodedir.Inspect(old.Dir))(t).StoreDir, filepath.Join(t.TempDir(), "store")
		ct.HoldStill(t, old)
		ct.Check(t, os.CopyFS(backup, os.DirFS(store)))
		ct.Check(t, old.Resume())
		before := len(old.SignedLots())
		o.kill(o.Relays()[4:]...)
		o.awaitRepair("two holders killed")
		if len(old.SignedLots()) <= before {
			t.Fatal("the relay got no new lot, so its backup is not old")
		}

		o.kill(old)
		ct.Check(t, os.RemoveAll(store))
		ct.Check(t, os.CopyFS(store, os.DirFS(backup)))
		ct.Check(t, old.Restart(t.Context()))
		o.awaitRepair("back on an old disk")

		o.kill(emptied)
		ct.Check(t, os.RemoveAll(ct.Must(nodedir.Inspect(emptied.Dir))(t).StoreDir))
		ct.Check(t, o.Operator().Run(t.Context(), "relay", "restore", "--dir", emptied.Dir).Err())
		ct.Check(t, emptied.Restart(t.Context()))
		o.awaitRepair("back on an empty disk")
		o.arrives()
	})
}
