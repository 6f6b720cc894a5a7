package sending

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A package with no data draws a warning after the roll call, which stands in for a pause or a slow disk.
func TestASendThatIsHeldUpAfterItsRollCallCountsAgain(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 4})
	path := filepath.Join(t.TempDir(), "empty")
	ct.Check(t, os.WriteFile(path, nil, 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx, stop := baton.Observe(ctx, baton.Observer{Warning: func(warning string) {
		if strings.Contains(warning, "holds no data") {
			ct.Check(t, c.Relays()[0].Kill())
			time.Sleep(11 * time.Second)
		} else if strings.Contains(warning, "of its 3 copies") {
			cancel()
		}
	}})
	defer stop()
	sent, err := ct.Must(baton.Open(c.User("alice").Home))(t).Send(ctx, baton.SendOptions{Paths: []string{path}, To: baton.Who{People: []string{"bob"}}})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("with two copies it gives %+v, %v", sent, err)
	}
}
