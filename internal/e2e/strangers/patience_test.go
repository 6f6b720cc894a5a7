package strangers

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/console"
)

// Only a link's owner can search for a file list that the keepers don't give, or learn that it is lost.
func TestAShortTimeoutOutlastsTheTrialOfALink(t *testing.T) {
	ct.Quick(t)
	t.Parallel()
	ct.InFakeTime(t, func(t *testing.T) {
		c := ct.Start(t, cluster.Options{Relays: 3})
		path, _ := ct.Package(t, 0, 1000, 1)
		sent := ct.Must(cluster.Last[struct{ Links []struct{ Link string } }](c.User("alice").JSON(t.Context(), "send", path, "--to-link", "North")))(t)
		for _, lot := range console.Lots(c.Relays()...) {
			ct.Check(t, os.Truncate(lot, 0))
		}
		north := &cluster.User{Binary: c.Binary, Home: filepath.Join(t.TempDir(), "north"), Host: cluster.NewHost()}
		if run := north.Run(t.Context(), "receive", sent.Links[0].Link, "--out", t.TempDir(), "--timeout", "20s"); !strings.Contains(run.Stderr, "no trial") {
			t.Errorf("the receive never got past its trial: %s", run.Stderr)
		}
	})
}
