package sending

import (
	"fmt"
	"os"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// startSlowSend returns a send that has put some bytes on the relays, and its delivery.
func startSlowSend(t *testing.T, c *cluster.Cluster, args []string) (*cluster.Process, string) {
	t.Helper()
	alice := c.User("alice")
	sending := alice.Start(t.Context(), append(args, "--limit", "2MB")...)
	awaitStored(t, c, "more than 6 MB", func(bytes int64) bool { return bytes > 6e6 })
	var listed []cluster.Status
	ct.Eventually(t, time.Minute, func() error {
		listed = ct.Must(alice.Sent(t.Context()))(t)
		return ct.Want("the number of deliveries", len(listed), 1)
	})
	ct.Check(t, ct.Want("the state", listed[0].State, "uploading"))
	return sending, listed[0].Delivery
}

func awaitStored(t *testing.T, c *cluster.Cluster, want string, holds func(bytes int64) bool) {
	t.Helper()
	ct.Eventually(t, 3*time.Minute, func() error {
		if bytes := cluster.DiskBytes(c.Relays()); !holds(bytes) {
			return fmt.Errorf("the relays hold %d bytes, want %s", bytes, want)
		}
		return nil
	})
}

func awaitEmptyRelays(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	awaitStored(t, c, "less than 1 MB", func(bytes int64) bool { return bytes < 1e6 })
}

func TestInterruptedSendResumes(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4})
	source, want := ct.Package(t, 5, 60_000_000, 6)
	args := []string{"send", source, "--to", "bob"}
	sending, delivery := startSlowSend(t, c, args)

	ct.Fails(t, c.User("alice").Run(t.Context(), args...), 1, "process")
	ct.Check(t, sending.Signal(os.Interrupt))
	ct.Fails(t, sending.Wait(), 130, "interrupted")

	sent := ct.Must(c.User("alice").Send(t.Context(), source, "bob"))(t)
	ct.Check(t, ct.Want("the resumed delivery", sent.Delivery, delivery))
	ct.Receive(t, c.User("bob"), delivery, want)
}

func TestCancelEndsARunningUpload(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, TimeScale: 60})
	source, _ := ct.Package(t, 0, 100_000_000, 7)
	sending, delivery := startSlowSend(t, c, []string{"send", source, "--to", "bob"})

	ct.Check(t, c.User("alice").Run(t.Context(), "cancel", delivery).Err())
	ct.Fails(t, sending.Wait(), 1, "cancelled")
	awaitEmptyRelays(t, c)
	ct.Check(t, ct.Want("the number of deliveries", len(ct.Must(c.User("alice").Sent(t.Context()))(t)), 1))
}

// At this time scale the 72 hours of silence take 72 seconds.
func TestAbandonedUploadIsReleased(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 3600})
	alice := c.User("alice")
	source, want := ct.Package(t, 0, 40_000_000, 8)
	sending, delivery := startSlowSend(t, c, []string{"send", source, "--to", "bob"})
	sending.Kill()

	ct.Eventually(t, 4*time.Minute, func() error {
		return ct.Want("released", ct.Must(alice.Status(t.Context(), delivery))(t).Released, true)
	})
	awaitEmptyRelays(t, c)

	sent := ct.Must(alice.Send(t.Context(), source, "bob", "--timeout", "2m"))(t)
	if sent.Delivery == delivery {
		t.Error("the send went on with a delivery that was released")
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}
