package disks

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
)

func TestARestrictedSendWaitsForADiskThatIsNearlyFull(t *testing.T) {
	t.Parallel()
	d := baddisk.New(t, baddisk.Ext4)
	c := ct.Start(t, cluster.Options{Relays: 3, TimeScale: 60})
	relay, other := c.Relays()[0], filepath.Join(d.Dir, "other")
	moveStore(t, relay, d)
	offered := func() (int64, error) {
		status, err := cluster.Last[wire.RelayStatus](c.Operator().JSON(t.Context(), "relay", "status", "--dir", relay.Dir))
		return status.Free, err
	}
	const room = 10e6
	ct.Check(t, baddisk.Run("fallocate", "-l", fmt.Sprint(ct.Must(offered())(t)-room), other))
	ct.Check(t, relay.Restart(t.Context()))
	ct.Eventually(t, 2*time.Minute, func() error {
		status, err := cluster.Last[struct{ Relays []struct{ Free int64 } }](c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir))
		for _, listed := range status.Relays {
			if 0 < listed.Free && listed.Free < 2*room {
				return err
			}
		}
		return errors.Join(err, fmt.Errorf("no relay is nearly full: %v", status))
	})

	path, _ := ct.Package(t, 0, 3*room, 1)
	sending := c.User("alice").Start(t.Context(), "send", path, "--to", "bob", "--regions", "americas,europe,asia")
	ct.Eventually(t, 2*time.Minute, func() error { return ct.Want("a word on room", strings.Contains(sending.Stderr(), "can keep"), true) })
	ct.Check(t, baddisk.Run("rm", other))
	ct.Check(t, sending.Wait().Err())
}
