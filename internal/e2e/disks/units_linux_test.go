package disks

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// Every test's nodes run under the filter. This one shows that they do, at the two
// points where a node looks at the system's cache: a second start, and a healing.
func TestNodesRestartAndHealUnderTheUnitsFilter(t *testing.T) {
	t.Parallel()
	ct.NeedUnitFilter(t)
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1, TimeScale: 60})
	path, want := ct.Package(t, 0, 2<<20, 3)
	id, relay := send(t, c, path, "--copies", "1"), c.Relays()[0]
	checkFiltered := func() {
		for _, node := range c.Nodes() {
			status := ct.Must(os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID())))(t)
			ct.Check(t, ct.Want(node.Name+" is filtered", strings.Contains(string(status), "Seccomp:\t2"), true))
		}
	}
	checkFiltered()
	ct.Check(t, relay.Kill())
	lot := ct.Must(filepath.Glob(filepath.Join(relay.Dir, "store", "lots", "*.lot")))(t)[0]
	ct.Check(t, os.Rename(lot, strings.TrimSuffix(lot, ".lot")+".bad"))
	ct.Check(t, cmp.Or(c.Records()[0].Restart(t.Context()), relay.Restart(t.Context())))
	ct.Eventually(t, stepTimeout, func() error {
		status, err := cluster.Last[struct{ Damaged int }](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
		return cmp.Or(err, ct.Want("the lots not healed", status.Damaged, 0))
	})
	checkFiltered()
	ct.Receive(t, c.User("bob"), id, want)
}
