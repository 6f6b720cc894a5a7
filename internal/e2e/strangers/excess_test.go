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
	"baton/internal/lab/kit/console"
	"baton/internal/lab/lies/front"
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

// The flood leaves what an honest sender has once its holders were all replaced twice, and have returned.
func TestCopiesFarBeyondAQuotaHoldUpNoUploadThatIsAdmitted(t *testing.T) {
	console.Play(t, cluster.Options{Relays: 9}, func(c console.Console) {
		c.Write("file", 4e6)
		u := invited(c.T, c.Cluster, "eve", "--quota", "8MB")
		a, bob := actor(c.T, u), ct.Must(home.Open(c.User("bob").Home))(c).ID()
		earlier := ct.Must(liar.BankGrant(c.Context(), a, ct.Must(geometry.Plan(100, 1e6))(c)))(c)
		ct.Check(c, a.Records.Confirm(c.Context(), earlier))
		relay := ct.Must(a.Roster(c.Context()))(c).Relays()[0].Peer()
		place := func(lot int) error {
			_, err := a.Reserve(c.Context(), relay, front.Reservation{Grant: earlier, Lots: []int{lot}})
			return err
		}
		ct.Must(liar.Send(c.Context(), ct.Must(home.Open(u.Home))(c), "flood", c.Path("file"), []identity.ID{bob}, progress.From(c.Context())))(c)
		time.Sleep(2*a.Network.Timers.Audit + 5*time.Second)
		ct.Check(c, place(0)) // the relay asks about a delivery once it has a lot of it
		time.Sleep(2*a.Network.Timers.Gossip + 2*time.Second)
		ct.Check(c, place(1))
	})
}
