package operating

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestOfTwoCopiesOfARelayTheLaterOneStops(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 6, OutboundOnly: 1, TimeScale: 60})
	fifthPort := c.Relays()[4] // with no room, so that the outbound-only one has every lot
	ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", fifthPort.Dir, "--capacity", "1kB").Err())
	ct.Check(t, fifthPort.Restart(t.Context()))
	alice := c.User("alice")
	path, want := ct.Package(t, 0, 3e6, 1)
	id := ct.Must(alice.Send(t.Context(), path, "bob", "--copies", "5"))(t).Delivery
	for _, relay := range []*cluster.Node{c.Relays()[0], c.Relays()[5]} {
		twin := &cluster.Node{Dir: filepath.Join(t.TempDir(), "copy")}
		ct.HoldStill(t, relay)
		ct.Check(t, errors.Join(os.CopyFS(twin.Dir, os.DirFS(relay.Dir)), relay.Resume()))
		lots := len(twin.SignedLots())
		ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", twin.Dir, "--addr", ct.Must(front.SpareAddr(t.Context()))(t)).Err())
		run := func() *cluster.Process {
			process := c.Operator().Start(t.Context(), "relay", "run", "--dir", twin.Dir)
			t.Cleanup(func() { process.Kill() })
			return process
		}
		for range 2 { // as a service manager would
			second := run()
			select {
			case <-second.Done():
			case <-time.After(time.Minute):
				t.Fatalf("the copy of %s still runs: %s", relay.Name, second.Stderr())
			}
			ct.Fails(t, second.Wait(), 1, "a copy of this relay is already running", "stop the other first")
		}
		if kept := len(twin.SignedLots()); !relay.Alive() || lots == 0 || kept != lots {
			t.Fatalf("%s runs: %v; its copy had %d lots, and has %d", relay.Name, relay.Alive(), lots, kept)
		}

		ct.Check(t, relay.Kill()) // which makes it a move to a new address
		run()
		ct.Eventually(t, 2*time.Minute, func() error {
			status := c.Operator().Run(t.Context(), "relay", "status", "--dir", twin.Dir)
			custody, err := alice.Custody(t.Context(), id)
			return errors.Join(err, ct.Want(status.Stdout+status.Stderr, strings.Contains(status.Stdout, "listed"), true), ct.Want("copies", custody.MinCopies, 5))
		})
	}
	ct.Receive(t, c.User("bob"), id, want)
}
