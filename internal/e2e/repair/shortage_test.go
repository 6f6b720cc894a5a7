package repair

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton/internal/core/admission"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// copiesOn returns how many of the relays have each lot of a delivery.
func copiesOn(relays []*cluster.Node, delivery string) map[string]int {
	copies := map[string]int{}
	for _, relay := range relays {
		for _, file := range relay.Files(delivery + "-*.lot") {
			copies[strings.Split(filepath.Base(file), "-")[1]]++
		}
	}
	return copies
}

func roomOf(t *testing.T, c *cluster.Cluster) admission.Room {
	return ct.Must(cluster.Last[struct{ Room admission.Room }](c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir)))(t).Room
}

// Half of a network that is over half full leaves at once, with more of a delivery's lots than it has parity.
func TestASenderHealsADeliveryOnANetworkThatIsShortOfRoom(t *testing.T) {
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 16, Capacity: 35e6, Users: []string{"alice", "bob", "carol", "dave"}})
		for seed, who := range []string{"carol", "dave"} {
			path, _ := ct.Package(t, 0, 33e6, uint64(seed))
			ct.Must(c.User(who).Send(t.Context(), path, "bob"))(t)
		}
		path, manifest := ct.Package(t, 0, 33e6, 2)
		id := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t).Delivery
		time.Sleep(time.Minute)
		if room := roomOf(t, c); room.Promised < 3*99e6 || room.MissingWithoutLargest > 0 {
			t.Fatalf("before anybody leaves: %+v", room)
		}
		relays, lots := c.Relays(), len(copiesOn(c.Relays(), id))
		for random := rand.New(rand.NewPCG(1, 1)); lots-len(copiesOn(relays[8:], id)) < 9; {
			random.Shuffle(len(relays), func(i, j int) { relays[i], relays[j] = relays[j], relays[i] })
		}
		for _, relay := range relays[:8] {
			ct.Check(t, relay.Kill())
		}
		time.Sleep(20 * time.Minute)
		if room := roomOf(t, c); room.Missing != room.Promised-room.Space || room.Space > 8*35e6 {
			t.Errorf("with half of the relays: %+v", room)
		}
		if said := c.Operator().Run(t.Context(), "network", "status", "--dir", c.Dir).Stdout; !strings.Contains(said, " is missing for the ") {
			t.Errorf("the operator is told:\n%s", said)
		}

		var healing sync.WaitGroup
		defer healing.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		healing.Go(func() { _, _ = c.User("alice").Send(ctx, path, "bob") }) // it goes on waiting for room for third copies
		ct.Eventually(t, 20*time.Minute, func() error { return ct.Want("the lots that have a copy", len(copiesOn(relays[8:], id)), lots) })
		ct.Receive(t, c.User("bob"), id, manifest)
	})
}

// Neither of the large disks can hold a lot twice.
func TestLargeDisksDoNotHideThatThirdCopiesHaveNoRoom(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3, Capacity: 100e6}, func(c console.Console) {
		c.Send("film", 6e6, "--to bob")
		used := c.Relay("relay-0").Used
		for capacity, short := range ct.InOrder(map[int64]bool{used + used/100: false, used / 3: true}) {
			c.Set(c.Relays()[0], fmt.Sprintf("--capacity %dB", capacity))
			time.Sleep(time.Minute)
			if room := roomOf(c.T, c.Cluster); (room.Missing > used/2) != short || room.Missing > used || !short && room.Missing > 0 {
				c.Errorf("a copy takes %d, the third disk has %d, and the room is %+v", used, capacity, room)
			}
		}
	})
}
