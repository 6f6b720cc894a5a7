package volunteer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/storage/nodedir"
)

// A guild is a network whose operator has let an invite key bring members in.
type guild struct {
	*cluster.Cluster
	t       testing.TB
	dir, id string // the invite key's
}

func newGuild(t testing.TB, limits ...string) *guild {
	g := &guild{Cluster: ct.Start(t, cluster.Options{Relays: 3}), t: t, dir: t.TempDir()}
	g.id = g.run("network", "inviter", "--dir", g.dir, g.NetworkFile)
	ct.Fails(t, g.try("network", "invite", "--dir", g.dir, "--relay", "ana"), 2, "--add-inviter")
	g.change(append([]string{"--add-inviter", "guild=" + g.id}, limits...)...)
	return g
}

func (g *guild) try(args ...string) cluster.Result { return g.Operator().Run(g.t.Context(), args...) }

func (g *guild) run(args ...string) string {
	g.t.Helper()
	result := g.try(args...)
	ct.Check(g.t, result.Err())
	return strings.TrimSpace(result.Stdout)
}

func (g *guild) invite(flags ...string) string {
	g.t.Helper()
	return g.run(append([]string{"network", "invite", "--dir", g.dir}, flags...)...)
}

type networkStatus struct {
	Epoch  int
	Relays []struct{ Volunteer string }
}

func (g *guild) status() (networkStatus, error) {
	return cluster.Last[networkStatus](g.try("--json", "network", "status", "--dir", g.Dir, "--relays"))
}

func (g *guild) change(flags ...string) {
	before := ct.Must(g.status())(g.t).Epoch
	g.run(append([]string{"network", "change", "--dir", g.Dir}, flags...)...)
	for _, node := range g.Records() {
		g.run("record", "approve", "--dir", node.Dir, filepath.Join(g.Dir, "next.json"))
	}
	ct.Eventually(g.t, stepTimeout, func() error {
		s, err := g.status()
		return errors.Join(err, ct.Want("the epoch", s.Epoch, before+1))
	})
}

var hosts atomic.Int32

// newHost returns a loopback address of its own.
func newHost() string {
	n := hosts.Add(1)
	return fmt.Sprintf("127.%d.%d.%d:7440", 1+os.Getpid()%250, n/250, 1+n%250)
}

// volunteer runs the two commands.
func (g *guild) volunteer(invite string) (*cluster.Process, error) {
	addr := newHost()
	dir := filepath.Join(g.Dir, "volunteer-"+strings.TrimSuffix(addr, ":7440"))
	if err := g.try("relay", "init", invite, "--dir", dir, "--capacity", "1GB", "--uplink", "100Mbit", "--addr", addr).Err(); err != nil {
		return nil, err
	}
	relay := g.Operator().Start(g.t.Context(), "relay", "run", "--dir", dir)
	g.t.Cleanup(func() { relay.Kill() })
	return relay, nil
}

func (g *guild) volunteers(invite string, n int) {
	var group errgroup.Group
	group.SetLimit(16)
	for range n {
		group.Go(func() error { _, err := g.volunteer(invite); return err })
	}
	ct.Check(g.t, group.Wait())
}

// awaitVolunteers returns the distinct volunteers that the invite key has on the roster, once there are so many.
func (g *guild) awaitVolunteers(relays, volunteers int, limit time.Duration) (names []string) {
	g.t.Helper()
	ct.Eventually(g.t, limit, func() error {
		s, err := g.status()
		names = nil
		for _, relay := range s.Relays {
			if strings.HasPrefix(relay.Volunteer, "guild/") {
				names = append(names, relay.Volunteer)
			}
		}
		slices.Sort(names)
		listed := len(names)
		names = slices.Compact(names)
		return errors.Join(err, ct.Want("relays", listed, relays), ct.Want("volunteers", len(names), volunteers))
	})
	return names
}

func (g *guild) refusesVolunteer(invite, why string) {
	g.t.Helper()
	ct.Fails(g.t, ct.Must(g.volunteer(invite))(g.t).Wait(), 1, why)
}

func (g *guild) person() *cluster.User { return &cluster.User{Binary: g.Binary, Home: g.t.TempDir()} }

func TestVolunteersShareAnInviteKeysInviteUpToItsCount(t *testing.T) {
	t.Parallel()
	g := newGuild(t, "--count", "12")
	club, ana, late := g.invite("--volunteers", "club", "--count", "6"), g.invite("--relay", "ana", "--count", "3"), g.invite("--relay", "ben", "--count", "2")
	ct.Fails(t, g.try("network", "invite", "--dir", g.dir, "--relay", "cem", "--count", "2"), 2, "1 places left")
	ct.Fails(t, g.try("network", "invite", "--dir", g.dir, "--user", "cem"), 2, "may invite no user")
	ct.Fails(t, g.try("network", "change", "--dir", g.dir, "--new-key"), 2, "does not let")

	ct.Check(t, g.Records()[0].Kill())
	g.volunteers(club, 5)
	g.volunteers(ana, 2)
	g.awaitVolunteers(7, 6, stepTimeout)
	ct.Check(t, g.Records()[0].Restart(t.Context()))
	g.volunteers(club, 1)
	g.awaitVolunteers(8, 7, stepTimeout)
	g.refusesVolunteer(club, "all 6 places")

	g.run("network", "withdraw", "--dir", g.dir, "club#2", "--undrained")
	g.run("network", "withdraw", "--dir", g.dir, "ana", "--unused")
	g.refusesVolunteer(ana, "all 3 places")
	if names := g.awaitVolunteers(7, 6, stepTimeout); slices.Contains(names, "guild/club#2") {
		t.Errorf("the roster has %v", names)
	}

	g.run("network", "withdraw", "--dir", g.Dir, "guild", "--unused")
	g.refusesVolunteer(late, "withdrawn the key")
	ct.Fails(t, g.try("network", "withdraw", "--dir", g.dir, "club", "--timeout", "20s"), 1, "withdrawn")
	g.awaitVolunteers(7, 6, stepTimeout)
	g.run("network", "withdraw", "--dir", g.Dir, "guild", "--undrained")
	g.awaitVolunteers(0, 0, stepTimeout)
}

func TestUsersOfOneInviteHaveAQuotaEachAndOutlastItsKey(t *testing.T) {
	t.Parallel()
	g := newGuild(t, "--roles", "user", "--quota", "1MB")
	ct.Fails(t, g.try("network", "invite", "--dir", g.dir, "--user", "school", "--quota", "2MB"), 2, "quota of at most")
	school := g.invite("--user", "school", "--count", "3")
	people := []*cluster.User{g.person(), g.person()}
	for _, person := range people {
		ct.Check(t, person.Run(t.Context(), "join", school).Err())
	}
	g.change("--remove-inviter", "guild")
	ct.Fails(t, g.person().Run(t.Context(), "join", school), 1, "has since been replaced")

	bob := g.User("bob")
	for i, person := range people {
		path, want := ct.Package(t, 0, 600_000, uint64(i))
		sent := ct.Must(person.Send(t.Context(), path, bob.ID, "--timeout", "2m"))(t)
		ct.Receive(t, bob, sent.Delivery, want)
		says(t, bob.Run(t.Context(), "status", sent.Delivery), "guild/school")
	}
}

// BenchmarkTwoThousandJoin times how long 2,000 volunteers with one invite take to be on the roster. It needs about 35 GB.
func BenchmarkTwoThousandJoin(b *testing.B) {
	const crowd = 2000
	g := newGuild(b, "--count", fmt.Sprint(crowd*b.N))
	b.ResetTimer()
	for i := range b.N {
		g.volunteers(g.invite("--volunteers", "crowd", "--count", fmt.Sprint(crowd)), crowd)
		g.awaitVolunteers(crowd*(i+1), crowd*(i+1), 15*time.Minute)
	}
	b.StopTimer()
}

func TestWithdrawingAKeyEndsAllThatItEverBroughtIn(t *testing.T) {
	t.Parallel()
	g := newGuild(t, "--count", "50")
	g.invite("--relay", "unused", "--count", "40")
	g.volunteers(g.invite("--relay", "ana"), 1)
	g.awaitVolunteers(1, 1, stepTimeout)
	g.change("--add-inviter", "guild="+g.id) // with the default count
	g.change("--remove-inviter", "guild", "--add-inviter", "guild="+g.run("network", "inviter", "--dir", t.TempDir(), g.NetworkFile))

	twice := g.try("network", "withdraw", "--dir", g.Dir, "guild")
	ct.Fails(t, twice, 2, "names 2 invites")
	g.run("network", "withdraw", "--dir", g.Dir, regexp.MustCompile(`[0-9a-f]{32}`).FindString(twice.Stderr), "--undrained")
	g.awaitVolunteers(0, 0, stepTimeout)
}

func TestNoPlaceIsGivenTwice(t *testing.T) {
	t.Parallel()
	g := newGuild(t)
	backup := filepath.Join(t.TempDir(), "backup")
	g.run("network", "backup", "--dir", g.dir, "--out", backup)
	g.volunteers(g.invite("--relay", "ana"), 1)
	g.awaitVolunteers(1, 1, stepTimeout)
	g.dir = t.TempDir()
	g.run("network", "restore", "--dir", g.dir, "--from", backup)
	g.invite("--relay", "ben")
	g.run("network", "withdraw", "--dir", g.dir, "ben")
	g.volunteers(g.invite("--relay", "cem"), 1)
	if names := g.awaitVolunteers(2, 2, stepTimeout); names[0] != "guild/ana" {
		t.Errorf("the roster has %v", names)
	}

	for range 2 { // by the root key
		g.volunteers(g.run("network", "invite", "--dir", g.Dir, "--volunteers", "guild/club"), 1)
	}
	g.awaitVolunteers(4, 4, stepTimeout)
}

func TestALimitThatIsSetWhileARelayWaitsToJoinIsKept(t *testing.T) {
	t.Parallel()
	g := newGuild(t)
	dir := t.TempDir()
	g.run("relay", "init", g.invite("--relay", "ana", "--count", "2"), "--dir", dir, "--capacity", "1GB", "--uplink", "100Mbit", "--addr", newHost())
	for _, node := range g.Records() {
		ct.Check(t, node.Kill())
	}
	relay := g.Operator().Start(t.Context(), "relay", "run", "--dir", dir)
	defer relay.Kill()
	ct.Eventually(t, stepTimeout, func() error { _, running := nodedir.Running(dir); return ct.Want("running", running, true) })
	g.run("relay", "set", "--dir", dir, "--monthly-limit", "1TB")
	for _, node := range g.Records() {
		ct.Check(t, node.Restart(t.Context()))
	}
	g.awaitVolunteers(1, 1, stepTimeout)
	says(t, g.try("relay", "set", "--dir", dir), "never passes 1.0 TB")
}
