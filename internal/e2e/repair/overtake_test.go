package repair

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// volunteers returns a file that names the volunteers of some relays of a dev cluster.
func volunteers(t *testing.T, relays ...int) string {
	var names []string
	for _, relay := range relays {
		names = append(names, fmt.Sprint("volunteer-", relay))
	}
	file := filepath.Join(t.TempDir(), "volunteers")
	ct.Check(t, os.WriteFile(file, []byte(strings.Join(names, "\n")), 0o600))
	return file
}

// One relay is the only place for the third copies of one delivery, which fill its downlink, and then for the
// second copies of another. The test counts bytes: by TCP's shares, the routine copies would get more than the others.
func TestLastCopiesOvertakeRoutineRepairOnAFullLink(t *testing.T) {
	t.Parallel()
	const routineBytes, lastBytes, stepTimeout = 400e6, 120e6, 5 * time.Minute
	c := ct.Start(t, cluster.Options{Relays: 6, TimeScale: 20})
	alice, relays := c.User("alice"), c.Relays()
	repairer := relays[5]
	ct.Check(t, c.Operator().Run(t.Context(), "relay", "set", "--dir", repairer.Dir, "--download-limit", "64Mbit").Err())
	ct.Check(t, repairer.Restart(t.Context()))
	send := func(bytes int64, holders ...int) string {
		path, _ := ct.Package(t, 0, bytes, uint64(bytes))
		flags := []string{"--copies", fmt.Sprint(len(holders)), "--volunteers", volunteers(t, holders...), "--timeout", "2m"}
		return ct.Must(alice.Send(t.Context(), path, "bob", flags...))(t).Delivery
	}
	routine, last := send(routineBytes, 0, 1, 2), send(lastBytes, 3, 4)
	lots := func(relay *cluster.Node, id string) int { return len(relay.Files(id + "-*.lot")) }
	routineLots, lastLots := lots(relays[0], routine), lots(relays[3], last)
	ct.Check(t, relays[2].Kill())
	ct.Check(t, relays[4].Kill())
	for id, copies := range map[string]int{routine: 2, last: 1} {
		ct.Eventually(t, stepTimeout, func() error {
			custody, _ := alice.Custody(t.Context(), id)
			return ct.Want("the least copies", custody.MinCopies, copies)
		})
	}
	repairOrder := func(id string, begun func() bool) {
		ct.Check(t, alice.Run(t.Context(), "widen", id, "--volunteers", volunteers(t, 5)).Err())
		ct.Eventually(t, stepTimeout, func() error { return ct.Want("repair has begun", begun(), true) })
	}
	repairOrder(routine, func() bool { return lots(repairer, routine) > 0 })
	repairOrder(last, func() bool { return len(repairer.Files(last+"-*")) > 0 })

	before := lots(repairer, routine)
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the last copies", lots(repairer, last), lastLots) })
	meanwhile := float64(lots(repairer, routine)-before) / float64(routineLots) * routineBytes
	if t.Logf("routine repair moved %.0f MB beside %.0f MB of last copies", meanwhile/1e6, lastBytes/1e6); meanwhile > lastBytes*3/4 || before > routineLots/2 {
		t.Errorf("that is too much, or the link was not full: %d of %d routine copies were made before", before, routineLots)
	}
	ct.Eventually(t, stepTimeout, func() error { return ct.Want("the routine copies", lots(repairer, routine), routineLots) })
}
