// Package parity tests the parity that relays build, on real processes.
package parity

import (
	"os"
	"sync"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/front"
)

const packageBytes = 36_000_000

// On loopback only a limit gives the sender a link to spare.
var limit = []string{"--limit", "3MB"}

func TestMain(m *testing.M) { ct.Main(m) }

// receiveFromParity deletes every copy of as many data lots as there are parity lots, so
// that the package can only arrive if each parity piece is right.
func receiveFromParity(t *testing.T, c *cluster.Cluster, delivery string, want sample.Manifest) {
	t.Helper()
	g := ct.Must(geometry.Plan(100, packageBytes))(t)
	for _, relay := range c.Relays() {
		for lot, file := range relay.SignedLots() {
			if 0 < lot && lot <= g.Parity {
				ct.Check(t, os.Remove(file))
			}
		}
	}
	ct.Receive(t, c.User("bob"), delivery, want)
}

func TestRelaysBuildTheParity(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 6, Records: 4})
	source, want := ct.Package(t, 0, packageBytes, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob", limit...))(t)
	t.Logf("%.4f times the package", float64(sent.SentBytes)/packageBytes)
	if withParity := int64(packageBytes * 70 / 64); sent.SentBytes >= withParity {
		t.Errorf("the sender uploaded %d bytes, as if it had put all the parity", sent.SentBytes)
	}
	receiveFromParity(t, c, sent.Delivery, want)
}

// The first order to build a row strikes one party as it arrives.
func TestFailureWhileParityIsBuilt(t *testing.T) {
	for name, strike := range map[string]func(builder *cluster.Node, sender *cluster.Process) error{
		"the builder dies":     func(builder *cluster.Node, _ *cluster.Process) error { return builder.Kill() },
		"the builder freezes":  func(builder *cluster.Node, _ *cluster.Process) error { return builder.Pause() },
		"the sender is killed": func(_ *cluster.Node, sender *cluster.Process) error { return sender.Signal(os.Kill) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 6, Records: 4})
			ordered, struck := make(chan *cluster.Node, 1), make(chan struct{})
			release := sync.OnceFunc(func() { close(struck) })
			defer release()
			var first sync.Once
			ct.FrontEveryNode(t, c, func(node *cluster.Node, x *front.Exchange) {
				if x.OrdersParity() {
					first.Do(func() { ordered <- node })
					<-struck
				}
				x.Pass()
			})
			source, want := ct.Package(t, 0, packageBytes, 2)
			args := append([]string{"--json", "send", source, "--to", "bob"}, limit...)
			sending := c.User("alice").Start(t.Context(), args...)
			select {
			case builder := <-ordered:
				ct.Check(t, strike(builder, sending))
				release()
			case <-sending.Done():
				t.Fatalf("the send ended with no order to build: %v", sending.Wait().Err())
			case <-time.After(3 * time.Minute):
				t.Fatal("no relay is asked to build")
			}
			run := sending.Wait()
			if name == "the sender is killed" {
				run = c.User("alice").Run(t.Context(), args...)
			}
			sent := ct.Must(cluster.Last[cluster.Transfer](run))(t)
			t.Logf("%.1f s, %.4f times the package", run.Wall.Seconds(), float64(sent.SentBytes)/packageBytes)
			receiveFromParity(t, c, sent.Delivery, want)
		})
	}
}
