package disks

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
)

// moveStore restarts a node with its store on d.
func moveStore(t *testing.T, node *cluster.Node, d *baddisk.Disk) {
	t.Helper()
	store := filepath.Join(node.Dir, "store")
	ct.Check(t, node.Kill())
	ct.Check(t, baddisk.Run("mv", store, d.Dir))
	ct.Check(t, baddisk.Run("sync", "-f", d.Dir))
	ct.Check(t, os.Symlink(filepath.Join(d.Dir, "store"), store))
	ct.Check(t, node.Restart(t.Context()))
}

func cutPower(t *testing.T, node *cluster.Node, d *baddisk.Disk) {
	t.Helper()
	ct.Check(t, node.Kill())
	d.PowerCut()
	ct.Check(t, node.Restart(t.Context()))
}

func stateOf(t *testing.T, user *cluster.User, id string) (state string) {
	t.Helper()
	ct.Eventually(t, stepTimeout, func() error {
		status, err := user.Status(t.Context(), id)
		state = status.State
		return err
	})
	return state
}

// boltHead is in each of the two pages that say which state a record.db has.
const boltHead = "\xed\xda\x0c\xed"

func TestARecordNodeShowsAndBuildsOnOnlyWhatIsOnTheDevice(t *testing.T) {
	t.Parallel()
	for _, scene := range [][3]string{
		{"its head", boltHead, "goes on"}, {"its head", boltHead, "restarts"}, {"its head", boltHead, "is mended"},
		{"a page", "attachments", "restarts"}, {"a page", "attachments", "is mended"},
	} {
		failing, then := scene[1], scene[2]
		t.Run(scene[0]+" fails and it "+then, func(t *testing.T) {
			t.Parallel()
			d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
			path, _ := reel(t, 1, 1000)
			id, alice, node := send(t, c, path), c.User("alice"), c.Records()[0]
			moveStore(t, node, d)
			ct.Check(t, ct.Want("the state", stateOf(t, alice, id), "in_custody"))
			d.Fail(baddisk.Holding(failing))
			cancel := alice.Start(t.Context(), "cancel", id)
			ct.Eventually(t, stepTimeout, func() error { return ct.Want("whether four commits have failed", d.Failures() >= 4, true) })
			switch then {
			case "is mended":
				d.StopFailing()
				ct.Check(t, cancel.Wait().Err())
			case "restarts":
				cancel.Kill()
				ct.Check(t, node.Restart(t.Context()))
			default:
				cancel.Kill()
			}
			shown := stateOf(t, alice, id)
			cutPower(t, node, d)
			ct.Check(t, ct.Want("the state after a power cut", stateOf(t, alice, id), shown))
		})
	}
}

func TestWhatARelaySignsForOnAFailingDiskOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		kind    baddisk.Kind
		failing string
	}{
		"a header fails on ext4": {baddisk.Ext4, "batonlot"},
		"a header fails on xfs":  {baddisk.XFS, "batonlot"},
		"a name fails":           {baddisk.NoJournal, ".lot"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, c := baddisk.New(t, scene.kind), ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: 10})
			relay := c.Relays()[0]
			moveStore(t, relay, d)
			failed := 0
			d.Fail(func(p []byte) bool {
				if failed == 3 || !baddisk.Holding(scene.failing)(p) {
					return false
				}
				failed++
				return true
			})
			path, want := ct.Package(t, 0, 20<<20, 2)
			id := send(t, c, path, "--copies", "1")
			ct.Check(t, ct.Want("the failed writes", d.Failures(), 3))
			cutPower(t, relay, d)
			ct.Eventually(t, stepTimeout, func() error {
				custody, err := c.User("alice").Custody(t.Context(), id)
				return cmp.Or(err, ct.Want("the least copies", custody.MinCopies, 1))
			})
			ct.Receive(t, c.User("bob"), id, want)
		})
	}
}

func TestAJoinThatIsRerunAfterAFailedSyncKeepsItsKey(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.NoJournal), smallNetwork(t)
	invite := strings.TrimSpace(c.Operator().Run(t.Context(), "network", "invite", "--dir", c.Dir, "--user", "carol").Stdout)
	user := &cluster.User{Binary: c.Binary, Home: filepath.Join(d.Dir, "home")}
	d.Fail(func(p []byte) bool { // the last rename
		return baddisk.Holding("membership.json")(p) && !baddisk.Holding("membership.json.")(p)
	})
	if run := user.Run(t.Context(), "join", invite); run.Code == 0 {
		t.Fatal("the join went through")
	}
	d.StopFailing()
	ct.Check(t, user.Run(t.Context(), "join", invite).Err())
	before := user.Run(t.Context(), "id").Stdout
	d.PowerCut()
	after := user.Run(t.Context(), "id")
	ct.Check(t, cmp.Or(after.Err(), ct.Want("the id", after.Stdout, before)))
}
