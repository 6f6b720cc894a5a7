package requests

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func TestASendThatCanNeverFitItsQuotaChangesNothing(t *testing.T) {
	ct.Quick(t)
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		s.alice = s.memberWithQuota("4MB")
		reel := t.TempDir()
		ct.Check(t, os.WriteFile(filepath.Join(reel, "film"), make([]byte, 1e6), 0o600))
		own := []string{"send", reel, "--to", s.User("bob").ID, "--limit", "5kB"}
		sending := s.alice.Start(t.Context(), own...)
		time.Sleep(20 * time.Second)
		sending.Kill()
		ct.Check(t, os.WriteFile(filepath.Join(reel, "stray"), make([]byte, 4e6), 0o600))
		ct.Fails(t, s.alice.Run(t.Context(), own...), 5, "can never fit")
		if state := last[baton.Status](t, s.alice, "sent").State; state != baton.Uploading {
			t.Errorf("the earlier upload is %s", state)
		}

		ct.Fails(t, s.house().Run(t.Context(), send(reel, s.request("North"))...), 5, "can never fit")
		s.wantState(baton.RequestOpen)
	})
}

func TestALinkForARegionWithNoRelayDrawsAWarning(t *testing.T) {
	ct.Quick(t)
	inStudio(t, cluster.Options{}, func(t *testing.T, s studio) {
		for region, want := range map[string]bool{"Europe": true, "europe": false} {
			made := s.alice.Run(t.Context(), "request", fmt.Sprint("Warned: ", want), "--max", "1MB", "--regions", region)
			ct.Check(t, made.Err())
			ct.Check(t, ct.Want("whether "+region+" draws a warning", strings.Contains(made.Stderr, "no relay that is up matches"), want))
		}
	})
}

// The first node stands for a liar that has dropped the link's claim, and the second for one that gets it late.
func TestASendOutlastsALiarAndANodeThatHasMissedItsClaim(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Records: 5})
	s := studio{c, t, c.User("alice")}
	var asked atomic.Int32
	ct.Front(t, s.Cluster, s.Records()[:2], func(node *cluster.Node, f *front.Front) {
		front.Handle(f, wire.RecordKey, func(context.Context, identity.ID, wire.KeyRequest) (none wire.KeyReply, _ error) {
			if node == s.Records()[0] || asked.Add(1) <= 2 {
				return none, wire.Forbidden.Refuse("that is for the network's members only")
			}
			return none, nil
		})
	})
	path, _ := ct.Package(t, 0, 1000, 1)
	ct.Check(t, s.User("bob").Run(t.Context(), send(path, s.request("North"))...).Err())
}
