package disks

import (
	"cmp"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
)

// The relay has the only copy, so it heals each lot from parity, in place, which also mends the sector.
func TestTheScrubFindsABadSectorWhateverItsError(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.Ext4), ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: 3600})
	relay := c.Relays()[0]
	moveStore(t, relay, d)
	path, want := ct.Package(t, 0, 20<<20, 2)
	id := send(t, c, path, "--copies", "1")
	for i, errno := range baddisk.ReadErrors {
		// Another process reads the lot, as this one serves the device.
		lot := ct.Must(exec.CommandContext(t.Context(), "sh", "-c", `cat "$0"/*-$1-*-*.lot`, filepath.Join(d.Dir, "store", "lots"), fmt.Sprint(i)).Output())(t)
		d.SpoilSector(lot[len(lot)-8192:][:64], errno)
	}
	ct.Eventually(t, stepTimeout, func() error {
		status, err := cluster.Last[struct{ Lost, Damaged int }](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
		return cmp.Or(err, ct.Want("the lots withdrawn", status.Lost, len(baddisk.ReadErrors)), ct.Want("the lots not healed", status.Damaged, 0))
	})
	ct.Receive(t, c.User("bob"), id, want)
}
