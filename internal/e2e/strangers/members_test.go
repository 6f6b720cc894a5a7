package strangers

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/lies/front"
)

func relayInvite(t *testing.T, c *cluster.Cluster, volunteer string, flags ...string) string {
	t.Helper()
	run := c.Operator().Run(t.Context(), append([]string{"network", "invite", "--dir", c.Dir, "--relay", volunteer}, flags...)...)
	ct.Check(t, run.Err())
	return strings.TrimSpace(run.Stdout)
}

// A guest is a relay that is not in the cluster's file.
type guest struct {
	ID  identity.ID `json:"id"`
	dir string
	run *cluster.Process
}

// startGuest runs a new relay on a loopback port.
func startGuest(t *testing.T, c *cluster.Cluster, invite string) *guest {
	t.Helper()
	return initGuest(t, c, invite, ct.Must(front.SpareAddr(t.Context()))(t)).start(t, c)
}

func initGuest(t *testing.T, c *cluster.Cluster, invite, addr string) *guest {
	t.Helper()
	dir := t.TempDir()
	g := ct.Must(cluster.Last[guest](c.Operator().JSON(t.Context(),
		"relay", "init", invite, "--dir", dir, "--addr", addr, "--capacity", "1GB", "--uplink", "1Gbit")))(t)
	g.dir = dir
	return &g
}

func (g *guest) start(t *testing.T, c *cluster.Cluster) *guest {
	run := c.Operator().Start(t.Context(), "relay", "run", "--dir", g.dir)
	t.Cleanup(func() { run.Kill() })
	g.run = run
	return g
}

// awaitStatus waits until the relay's status has phrase.
func (g *guest) awaitStatus(t *testing.T, c *cluster.Cluster, phrase string) {
	t.Helper()
	ct.Eventually(t, time.Minute, func() error {
		if said := c.Operator().Run(t.Context(), "relay", "status", "--dir", g.dir).Stdout; !strings.Contains(said, phrase) {
			return fmt.Errorf("its status lacks %q:\n%s", phrase, said)
		}
		return nil
	})
}

// entry waits until the relay is on a member's roster.
func (g *guest) entry(t *testing.T, member *front.Actor) (entry roster.Relay) {
	t.Helper()
	ct.Eventually(t, time.Minute, func() error {
		relays, err := member.Roster(t.Context())
		if err != nil {
			return err
		}
		entry, _ = relays.Get(g.ID)
		return ct.Want("the listed id", entry.ID, g.ID)
	})
	return entry
}

// loseEveryRecordDisk empties the record nodes one at a time.
func loseEveryRecordDisk(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	for _, node := range c.Records() {
		ct.Check(t, node.Kill())
		ct.Check(t, os.RemoveAll(filepath.Join(node.Dir, "store")))
		ct.Check(t, c.Operator().Run(t.Context(), "record", "restore", "--dir", node.Dir).Err())
		ct.Check(t, node.Restart(t.Context()))
		ct.Eventually(t, time.Minute, func() error {
			status, err := cluster.Last[struct {
				Up int `json:"records_up"`
			}](c.Operator().JSON(t.Context(), "network", "status", "--dir", c.Dir))
			if err != nil {
				return err
			}
			return ct.Want("record nodes up", status.Up, len(c.Records()))
		})
	}
}

func TestSpentRelayInviteStaysSpent(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*testing.T, *cluster.Cluster){
		"through lost disks": loseEveryRecordDisk,
		"however long its relay is away": func(t *testing.T, c *cluster.Cluster) {
			editRecordNodes(t, c, "network.json", fmt.Sprintf(`"abandon": %d`, network.DefaultTimers(60).Abandon), `"abandon": 1000000000`) // the longest timer
			ct.Eventually(t, time.Minute, func() error {
				relays, err := actor(t, c.User("alice")).Roster(t.Context())
				if err != nil {
					return err
				}
				return ct.Want("relays", len(relays.Relays()), len(c.Relays()))
			})
			time.Sleep(3 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := ct.Start(t, cluster.Options{Relays: 2, Users: []string{"alice"}, TimeScale: 60})
			invite := relayInvite(t, c, "ana")
			first := startGuest(t, c, invite)
			first.entry(t, actor(t, c.User("alice")))
			first.run.Kill()
			forget(t, c)
			startGuest(t, c, invite).awaitStatus(t, c, "admits one relay")
		})
	}
}

func TestVolunteerKeepsOneRankKey(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 1, Users: []string{"alice"}, TimeScale: 60})
	alice := actor(t, c.User("alice"))
	var guests []*guest
	for range 3 {
		guests = append(guests, startGuest(t, c, relayInvite(t, c, "ana")))
	}
	key := guests[0].entry(t, alice).RankKey
	if key == (roster.RankKey{}) || key == roster.NameRankKey("ana") {
		t.Errorf("the inviter could know the rank key %x", key)
	}
	for _, g := range guests {
		ct.Check(t, ct.Want("the rank key of a relay that joined at the same time", g.entry(t, alice).RankKey, key))
		g.run.Kill()
	}
	loseEveryRecordDisk(t, c)
	ct.Check(t, c.Records()[0].Kill())
	ct.Check(t, ct.Want("the rank key of a later relay", startGuest(t, c, relayInvite(t, c, "ana")).entry(t, alice).RankKey, key))
	if startGuest(t, c, relayInvite(t, c, "ben")).entry(t, alice).RankKey == key {
		t.Error("two volunteers have one rank key")
	}
}

func TestUnusedInvitesExpire(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}, TimeScale: 60})
	const term = 45 * time.Second // in which even a starved machine joins
	late := relayInvite(t, c, "late", "--expires", "1s")
	lateUser := c.Operator().Run(t.Context(), "network", "invite", "--dir", c.Dir, "--user", "late", "--expires", "1s")
	ct.Check(t, lateUser.Err())
	early, earlyUser := startGuest(t, c, relayInvite(t, c, "early", "--expires", term.String())), invited(t, c, "early", "--expires", term.String())
	over := time.After(term + time.Second)
	early.entry(t, actor(t, earlyUser))
	<-over

	startGuest(t, c, late).awaitStatus(t, c, "expired")
	token := ct.Must(network.ParseToken(lateUser.Stdout))(t)
	ct.Fails(t, (&cluster.User{Binary: c.Binary, Home: t.TempDir()}).Run(t.Context(), "join", token.String()), 1, "expired")

	early.run.Kill()
	loseEveryRecordDisk(t, c)
	early.start(t, c).entry(t, actor(t, earlyUser))
	path, _ := ct.Package(t, 1, 1000, 1)
	ct.Must(earlyUser.Send(t.Context(), path, c.User("alice").ID))(t)
}

func TestRosterIsForMembersOnly(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 3, Users: []string{"alice"}, TimeScale: 60})
	alice, former := actor(t, c.User("alice")), actor(t, invited(t, c, "former"))
	ct.Check(t, c.Operator().Run(t.Context(), "network", "withdraw", "--dir", c.Dir, "former").Err())
	auditor := ct.Must(front.NewActor(identity.NewKey(), alice.Network, network.Membership{}))(t)
	defer auditor.Close()
	for _, node := range alice.Network.Records {
		for name, outsider := range map[string]*front.Actor{"an auditor": auditor, "a withdrawn user": former} {
			ct.Eventually(t, 10*time.Second, func() error {
				if reply, err := front.Ask(t.Context(), outsider, node, wire.Watch, wire.WatchRequest{}); !wire.Forbidden.Has(err) {
					return fmt.Errorf("%s is shown %d relays (%s)", name, len(reply.Delta.Up), fmt.Sprint(err))
				}
				return nil
			})
		}
		if _, err := front.Ask(t.Context(), auditor, node, wire.RecordKey, wire.KeyRequest{Member: alice.Key.ID()}); !wire.Forbidden.Has(err) {
			t.Errorf("an auditor learns whether an id is a member's (%v)", err)
		}
		if _, err := front.Ask(t.Context(), auditor, node, wire.RecordWithdrawn, wire.Users{}); !wire.Forbidden.Has(err) {
			t.Errorf("an auditor learns who is withdrawn (%v)", err)
		}
	}

	file := filepath.Join(c.Dir, "network.json")
	ct.Fails(t, (&cluster.User{Binary: c.Binary, Home: t.TempDir()}).Run(t.Context(), "network", "status", "--network", file), 1, "members", "--dir")
	for _, args := range [][]string{{}, {"--network", file}, {"--dir", c.Dir}, {"--dir", c.Relays()[0].Dir}, {"--dir", c.Records()[0].Dir}} {
		status := ct.Must(cluster.Last[struct {
			Up int `json:"relays_up"`
		}](c.User("alice").JSON(t.Context(), append([]string{"network", "status"}, args...)...)))(t)
		ct.Check(t, ct.Want(fmt.Sprint("relays up by status ", args), status.Up, 3))
	}
	for _, args := range [][]string{{}, {"--dir", c.Relays()[0].Dir}, {"--dir", c.Records()[0].Dir}} {
		ct.Check(t, c.User("alice").Run(t.Context(), append([]string{"doctor"}, args...)...).Err())
	}
}
