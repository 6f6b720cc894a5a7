package strangers

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/liar"
	"baton/internal/system/progress"
)

func TestASenderIsChargedForCopiesBeyondItsOffer(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 8, TimeScale: 200})
	path := filepath.Join(t.TempDir(), "file")
	ct.Check(t, os.WriteFile(path, make([]byte, 4e6), 0o600))
	bob := ct.Must(home.Open(c.User("bob").Home))(t).ID()
	// offerAfter has a new user send the file, and returns a way to offer more that fits its quota beside three copies.
	offerAfter := func(cheat string) func() error {
		u := invited(t, c, cheat, "--quota", "12MB")
		ct.Must(liar.Send(t.Context(), ct.Must(home.Open(u.Home))(t), cheat, path, []identity.ID{bob}, progress.From(t.Context())))(t)
		a := actor(t, u)
		return func() error {
			_, err := liar.BankGrant(t.Context(), a, ct.Must(geometry.Plan(100, 4e6))(t))
			return err
		}
	}
	honest, cheat := offerAfter("none"), offerAfter("flood")
	ct.Eventually(t, 2*time.Minute, func() error {
		err := cheat()
		return cmp.Or(ct.Want("the cheat is refused", err != nil, true), ct.Want("it is told why", err != nil && strings.Contains(err.Error(), "beyond those asked for"), true))
	})
	ct.Check(t, honest())
}
