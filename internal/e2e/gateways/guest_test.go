package gateways

import (
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/memnet"
)

func TestAGuestGetsACorrectionAfterItsLinksDeliveryIsReleased(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		o := newOffice(t, 1, memnet.Drop, cluster.Options{Relays: 3})
		alice, house := o.User("alice"), o.stranger()
		path, want := ct.Package(t, 0, 1000, 1)
		first := send(t, alice, path, "--to-link", "North", "--keep", "0")
		ct.Receive(t, house, first.Links[0].Link, want)
		ct.AwaitRelease(t, alice, first.Delivery)
		time.Sleep(3 * time.Minute) // in which the gateway forgets the house
		path, want = ct.Package(t, 0, 1000, 2)
		ct.Receive(t, house, send(t, alice, path, "--replaces", first.Delivery).Delivery, want, "--timeout", "2m")
	})
}
