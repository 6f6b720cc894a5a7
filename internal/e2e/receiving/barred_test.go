package receiving

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// pausedDownload returns Bob's receive, paused early.
func pausedDownload(c console.Console, id, limit string) *cluster.Process {
	download := c.Start("bob receive", id, "--out ./in --limit", limit)
	time.Sleep(2 * time.Second)
	ct.Check(c, download.Signal(cluster.Pause))
	return download
}

func wantRefusedByTheRelays(c console.Console, download *cluster.Process) {
	c.Helper()
	ct.Check(c, download.Signal(cluster.Resume))
	// Its timers ran during the pause, so it may first wait before it tries the relays again.
	c.Await("Bob is refused", 5*time.Minute, func() bool { return strings.Contains(download.Stderr(), "forbidden") })
	time.Sleep(45 * time.Second)
	console.Equal(c, "the number of files that Bob has", len(c.Glob("in/reel*")), 0)
}

// Relays once could not decode an answer about 50 deliveries or more.
func TestRelaysWithSixtyDeliveriesLearnWhoMayRead(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		first := c.Send("first", 1e5, "--to bob")
		c.Do("alice revoke", first, "--to bob")
		c.Await("every relay has noted the revocation", 5*time.Minute, func() bool {
			return !slices.ContainsFunc(c.Relays(), func(relay *cluster.Node) bool { return len(relay.Files("readers.cbor")) == 0 })
		})
		for i := range 60 {
			c.Send(fmt.Sprint("note", i), 10, "--to bob")
		}
		last := c.Send("reel", 40e6, "--to bob")
		time.Sleep(20 * time.Minute) // a relay sweeps every ten

		download := pausedDownload(c, last, "3MB")
		c.Do("alice revoke", last, "--to bob")
		c.Do("alice add", first, "--to bob")
		time.Sleep(2 * time.Minute)
		c.Receives("bob", first, "first")
		c.Shut(c.Records()[:2]...) // so that Bob's own program does not give up for him
		wantRefusedByTheRelays(c, download)
	})
}

// With less than a quorum, a relay once asked only about its first 128 deliveries by id.
func TestABusyRelayLearnsOfARevocationFromThreeRecordNodes(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 3}, func(c console.Console) {
		var id string
		var others []string
		before := func() int { at, _ := slices.BinarySearch(slices.Sorted(slices.Values(others)), id); return at }
		for i := range 200 {
			others = append(others, c.Send(fmt.Sprint("note", i), 10, "--to bob"))
			if i%2 == 0 {
				c.Do("alice revoke", others[i], "--to bob")
			}
		}
		for id = c.Send("reel", 12e6, "--to bob --again"); before() < 128; id = c.Send("reel", 12e6, "--to bob --again") {
			c.Do("alice cancel", id)
		}
		download := pausedDownload(c, id, "900kB")
		c.Shut(c.Relays()...)
		c.Do("alice revoke", id, "--to bob")
		c.Shut(c.Records()[:2]...)
		c.Restart(c.Relays()...)
		time.Sleep(15 * time.Second)
		wantRefusedByTheRelays(c, download)
	})
}
