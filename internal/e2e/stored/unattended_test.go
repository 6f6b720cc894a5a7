package stored

import (
	"archive/zip"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/storage/nodedir"
)

var addUnattended = flag.String("add-unattended", "", "write testdata/unattended/`NAME`.zip with this build; never change or remove one of a release")

// An unattendedIndex is stored beside a network in which programs have worked by themselves.
type unattendedIndex struct {
	// Cards are the deliveries of alice's autosend to bob, by card. A001 is as it was sent, A002 is held since it has
	// lost a file, and A003 is held since it has changed after alice cancelled its delivery.
	Cards map[string]string
	// Queued is from carol to bob, whose watch was killed while it received that. His queue has a saved limit.
	Queued string
	// Measured is the speed that the first relay has found for its line. It declares none.
	Measured int64
}

const queueLimit = 30_000_000

var (
	dailies   = filepath.Join(desk, "dailies")
	sendCards = []string{"autosend", dailies, "--to", "bob", "--quiet", "1s", "--once"}
	watchAll  = []string{"watch", "--from", "carol", "--out", watched, "--once"}
)

func TestReleasedUnattendedWorkGoesOn(t *testing.T) {
	ct.Quick(t)
	if *addUnattended != "" {
		t.Run("store", func(t *testing.T) { storeUnattended(t, filepath.Join("testdata", "unattended", *addUnattended+".zip")) })
	}
	archives := ct.Must(filepath.Glob("testdata/unattended/*.zip"))(t)
	ct.Check(t, ct.Want("there is stored data", len(archives) > 0, true))
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c, stored := restoreAtDesk[unattendedIndex](t, archive, dailies, watched)
			alice, bob := c.User("alice"), c.User("bob")
			for _, id := range []string{stored.Cards["A001"], stored.Cards["A002"]} {
				awaitCopies(t, alice, id)
			}
			awaitCopies(t, c.User("carol"), stored.Queued)
			ct.Check(t, ct.Want("the measured line", measuredIn(t, archive, c.Relays()[0].Name), stored.Measured))

			// The folder is a copy now, as after a move to another disk. That lifts no hold, and sends nothing again.
			staysHeld := func() {
				t.Helper()
				listed := alice.Run(t.Context(), "autosend", dailies, "--list")
				for line := range strings.Lines(listed.Stdout) {
					if strings.Contains(line, "A002 ") || strings.Contains(line, "A003 ") {
						ct.Check(t, ct.Want("it is held: "+line, strings.Fields(line)[1], "held"))
					}
				}
				ct.Check(t, errors.Join(listed.Err(), ct.Want("the held cards are listed in "+listed.Stdout, strings.Count(listed.Stdout, " held ") >= 2, true)))
			}
			staysHeld()
			ct.Fails(t, alice.Run(t.Context(), sendCards...), 5)
			staysHeld()
			ct.Check(t, ct.Want("alice's deliveries", len(ct.Must(alice.Sent(t.Context()))(t)), len(stored.Cards)))
			gets(t, bob, stored.Cards["A001"], t.TempDir(), filepath.Join(dailies, "A001"))

			ct.Check(t, ct.Want("the queue's limit", ct.Client(t, bob).Queue().Limit, queueLimit))
			ct.Check(t, bob.Run(t.Context(), append(watchAll, "--timeout", stepTimeout.String())...).Err())
			copies := ct.Must(filepath.Glob(filepath.Join(watched, "*", filepath.Base(halfReceived))))(t)
			ct.Check(t, ct.Want("the watch's copies", len(copies), 1))
			sameFile(t, copies[0], halfReceived)
			ct.Check(t, ct.Want("the transfers that are left in the queue", len(ct.Client(t, bob).Queue().Transfers), 0))
		})
	}
}

// measuredIn reads a relay's measured speed from a copy of its stored folder, since a running relay tests its line again.
func measuredIn(t *testing.T, archive, relay string) int64 {
	t.Helper()
	stored, dir := ct.Must(zip.OpenReader(archive))(t), t.TempDir()
	defer stored.Close()
	unpack(t, stored, dir)
	return ct.Must(nodedir.Inspect(filepath.Join(dir, relay)))(t).Relay.Measured().Rate
}

func storeUnattended(t *testing.T, archive string) {
	t.Helper()
	c := startAtDesk(t)
	var idx unattendedIndex
	leaveCards(t, c.User("alice"), &idx)

	bob, carol := c.User("bob"), c.User("carol")
	idx.Queued = ct.Must(carol.Send(t.Context(), halfReceived, "bob"))(t).Delivery
	ct.Check(t, ct.Client(t, bob).SetQueueLimit(queueLimit))
	watching := bob.Start(t.Context(), append(watchAll, "--limit", "20kB")...)
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("bob's state", ct.Must(carol.Status(t.Context(), idx.Queued))(t).Of(bob), "receiving")
	})
	ct.Check(t, ct.Want("the transfers in the queue", len(ct.Client(t, bob).Queue().Transfers), 1))
	ct.Fails(t, watching.Kill(), -1)

	idx.Measured = measureLine(t, c)
	storeAtDesk(t, c, archive, idx, dailies, watched)
}

func leaveCards(t *testing.T, alice *cluster.User, idx *unattendedIndex) {
	t.Helper()
	idx.Cards = map[string]string{}
	for _, card := range []string{"A001", "A002", "A003"} {
		for _, clip := range []string{"C001.mxf", "C002.mxf"} {
			write(t, filepath.Join(dailies, card, clip), fmt.Appendf(nil, "clip %s of %s", clip, card))
		}
		idx.Cards[card] = ct.Must(cluster.Last[struct{ Delivery string }](alice.JSON(t.Context(), sendCards...)))(t).Delivery
	}
	ct.Check(t, errors.Join(os.Remove(filepath.Join(dailies, "A002", "C002.mxf")), alice.Run(t.Context(), "cancel", idx.Cards["A003"]).Err()))
	write(t, filepath.Join(dailies, "A003", "C003.mxf"), []byte("a late clip"))
	held := alice.JSON(t.Context(), sendCards...)
	ct.Fails(t, held, 5)
	ct.Check(t, ct.Want("the reasons in "+held.Stdout, strings.Contains(held.Stdout, `"lost_files"`) && strings.Contains(held.Stdout, `"cancelled"`), true))
}

// measureLine has the first relay test its line. It takes no peer on loopback for that, so the others move for a
// while to an address that the namespace must have: `ip addr add 10.96.0.1/32 dev lo`.
func measureLine(t *testing.T, c *cluster.Cluster) (rate int64) {
	t.Helper()
	set := func(relay *cluster.Node, flags ...string) {
		ct.Check(t, relay.Kill())
		ct.Check(t, errors.Join(c.Operator().Run(t.Context(), append([]string{"relay", "set", "--dir", relay.Dir}, flags...)...).Err(), relay.Start()))
	}
	move := func(host string) {
		for _, peer := range c.Relays()[1:] {
			addr := strings.Replace(peer.Addr, "127.0.0.1", host, 1)
			set(peer, "--addr", addr, "--listen", addr)
		}
	}
	move("10.96.0.1")
	defer move("127.0.0.1")
	set(c.Relays()[0], "--uplink", "0")
	ct.Eventually(t, stepTimeout, func() error {
		rate = ct.Must(nodedir.Inspect(c.Relays()[0].Dir))(t).Relay.Measured().Rate
		return ct.Want("the relay has measured its line", rate > 0, true)
	})
	return rate
}
