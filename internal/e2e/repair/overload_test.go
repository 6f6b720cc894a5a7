package repair

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/storage/nodedir"
)

// storeBytes returns the size of the files in a relay's store.
func storeBytes(t *testing.T, relay *cluster.Node) func() int64 {
	store := &cluster.Node{Dir: ct.Must(nodedir.Inspect(relay.Dir))(t).StoreDir + "/lots"}
	marker := ct.Must(os.Stat(store.Dir + "/baton-lots"))(t).Size() // the only file there that is no lot
	return func() int64 { return store.DiskBytes() - marker }
}

// watchCapacity fails the test if a relay's lots ever take more than capacity.
func watchCapacity(t *testing.T, c *cluster.Cluster, capacity int64) {
	ctx, stop := context.WithCancel(t.Context())
	var watchers sync.WaitGroup
	t.Cleanup(func() { stop(); watchers.Wait() })
	for _, relay := range c.Relays() {
		size := storeBytes(t, relay)
		watchers.Go(func() {
			var most int64
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				most = max(most, size())
			}
			if most > capacity || most == 0 {
				t.Errorf("%s held at most %d bytes; its capacity is %d", relay.Name, most, capacity)
			}
		})
	}
}

func allFree(t *testing.T, c *cluster.Cluster) error {
	for _, relay := range c.Relays() {
		status, err := cluster.Last[wire.RelayStatus](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
		if err != nil {
			return err
		}
		if onDisk := storeBytes(t, relay)(); status.Used != 0 || onDisk != 0 {
			return fmt.Errorf("%s reports %d bytes in use and has %d on disk", relay.Name, status.Used, onDisk)
		}
	}
	return nil
}

// namesDelivery matches the output of a send that was admitted.
var namesDelivery = regexp.MustCompile(`(?m)^delivery [0-9a-f]{64}$`)

func TestOverloadRefusesOffersAndKeepsPromises(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, overload)
}

func overload(t *testing.T) {
	const (
		relays, capacity = 8, 60_000_000
		sends            = 24
		// With three copies and parity, all sends need three times the space.
		packageBytes = 3 * relays * capacity / sends * 16 / 21 / 3
	)
	c := ct.Start(t, cluster.Options{Relays: relays, Capacity: capacity})
	alice, bob := c.User("alice"), c.User("bob")
	watchCapacity(t, c, capacity)

	paths, manifests := make([]string, sends), make([]sample.Manifest, sends)
	for i := range sends {
		paths[i], manifests[i] = ct.Package(t, 0, packageBytes, uint64(i))
	}
	var running []*cluster.Process
	for _, path := range paths {
		running = append(running, alice.Start(t.Context(), "send", path, "--to", "bob", "--keep", "0", "--timeout", "20s", "--json"))
	}
	handedOff, refused := map[int]string{}, ""
	var unfinished []int // a burst can be granted more than may be handed off
	for i, send := range running {
		run := send.Wait()
		if run.Code == 0 {
			handedOff[i] = ct.Must(cluster.Last[cluster.Transfer](run))(t).Delivery
			continue
		}
		if ct.Fails(t, run, 75, "the network is full"); strings.Contains(run.Stderr, "safe to go offline") {
			t.Errorf("a refused sender was told: %s", run.Stderr)
		}
		if namesDelivery.MatchString(run.Stderr) {
			unfinished = append(unfinished, i)
		} else {
			refused = paths[i]
		}
	}
	// Eight packages would fill every disk to the last byte.
	if t.Logf("%d of %d sends were handed off", len(handedOff), sends); len(handedOff) < 5 || len(handedOff) > 7 {
		t.Fatal("want 5 to 7: most of the space, and not all")
	}

	if len(handedOff)+len(unfinished) > 9 {
		t.Fatalf("%d more were admitted; a burst may overshoot by a quarter", len(unfinished))
	}

	// The network is as full as it gets, and must still make good a loss.
	ct.Check(t, c.Fullest(1)[0].Kill())
	for i, id := range handedOff {
		ct.Eventually(t, time.Hour, func() error {
			custody, err := bob.Custody(t.Context(), id)
			if err != nil || custody.MinCopies >= 3 {
				return err
			}
			return fmt.Errorf("delivery %d has %d copies", i, custody.MinCopies)
		})
	}
	receiveAndFree := func(i int, id string) {
		ct.Receive(t, bob, id, manifests[i])
		ct.Check(t, alice.Run(t.Context(), "cancel", id).Err()) // which does not wait for the download's lease
	}
	for i, id := range handedOff {
		receiveAndFree(i, id)
	}

	for _, relay := range c.Relays() {
		if !relay.Alive() {
			ct.Check(t, relay.Restart(t.Context()))
		}
	}
	// Relays keep an admitted upload for its sender's rerun.
	for _, i := range unfinished {
		sent := ct.Must(alice.Send(t.Context(), paths[i], "bob", "--keep", "0", "--timeout", "20s"))(t)
		receiveAndFree(i, sent.Delivery)
	}
	ct.Eventually(t, time.Hour, func() error { return allFree(t, c) })
	ct.Must(alice.Send(t.Context(), refused, "bob", "--timeout", "20s"))(t)
}
