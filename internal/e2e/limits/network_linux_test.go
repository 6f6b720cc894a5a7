package limits

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	corenetwork "baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/lab/lies/front"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
	"baton/internal/system/progress"
)

const (
	relays, records = 4, 5
	nodes           = relays + records
	// atOnce calls make up the past, so that many share each commit.
	atOnce = 64
	// deliveriesEach of the past are one member's.
	deliveriesEach = 500
)

// A network has true timers, and users who exist only as keys.
type network struct {
	*cluster.Cluster
	world   *recordtest.World
	members []*recordtest.Member
	epoch   int

	inviting sync.Mutex
	invited  int
}

// An age is what a network has behind it.
type age struct{ joins, deliveries, epochs int }

func startNetwork(t *testing.T) *network {
	options := cluster.Options{Binary: ct.Binary(t), Dir: filepath.Join(t.TempDir(), "net"), Relays: relays, Records: records}
	n := &network{Cluster: ct.Must(cluster.Start(t.Context(), options))(t)}
	t.Cleanup(func() { ct.Check(t, n.Stop()) })
	operator := ct.Must(authority.Open(n.Dir))(t)
	n.world = &recordtest.World{Net: operator.Network, Key: operator.Key}
	for _, node := range n.Records() {
		n.world.Nodes = append(n.world.Nodes, ct.Must(nodedir.Inspect(node.Dir))(t).Key)
	}
	return n
}

// operator also brings the network's world up to its newest epoch.
func (n *network) operator(t *testing.T) *front.Actor {
	n.world.Net = ct.Must(authority.Open(n.Dir))(t).Network.Newest()
	actor := ct.Must(front.NewActor(n.world.Key, n.world.Net, corenetwork.Membership{}))(t)
	t.Cleanup(actor.Close)
	return actor
}

// addMembers has users join until there are so many.
func (n *network) addMembers(t *testing.T, members int) {
	operator, before := n.operator(t), len(n.members)
	for len(n.members) < members {
		n.members = append(n.members, n.world.User(fmt.Sprint("member ", len(n.members)), 0))
	}
	each(t, members-before, func(ctx context.Context, i int) error { return n.join(ctx, operator, n.members[before+i], nil) })
}

// grow gives the network a past. That goes through the nodes' own calls, so it suits the program of any release.
func (n *network) grow(t *testing.T, a age) {
	n.addMembers(t, 1+a.deliveries/deliveriesEach)
	operator := n.operator(t)
	each(t, a.joins, func(ctx context.Context, i int) error {
		relay := n.world.Relay(1_000_000 + i)
		salt := recordtest.Salt(i)
		rank := record.RankQuorum{For: record.RankVote{Volunteer: relay.Name, Key: roster.RankKey(salt[:]), Round: 1, Final: true, Epoch: n.world.Net.Epoch}}
		rank.Votes = n.votes(rank.For)
		return n.join(ctx, operator, relay, &rank)
	})
	each(t, a.deliveries, n.deliver)
	for range a.epochs {
		n.changeEpoch(t)
	}
}

func each(t *testing.T, count int, do func(ctx context.Context, i int) error) {
	t.Helper()
	group, ctx := errgroup.WithContext(t.Context())
	group.SetLimit(atOnce)
	for i := 0; i < count && ctx.Err() == nil; i++ {
		group.Go(func() error { return progress.New(nil).Retry(ctx, func() error { return do(ctx, i) }) })
	}
	ct.Check(t, group.Wait())
}

func (n *network) votes(body signed.Body) (votes []signed.Message) {
	for _, key := range n.world.Nodes[:n.world.Net.Quorum()] {
		votes = append(votes, n.world.Sign(key, body))
	}
	return votes
}

// join stores what a member's join leaves on every node.
func (n *network) join(ctx context.Context, as *front.Actor, m *recordtest.Member, rank *record.RankQuorum) (err error) {
	member := record.Member{Membership: m.Membership, Public: m.Public(), Votes: n.votes(record.Welcome{Serial: m.Serial, Member: m.ID(), Epoch: n.world.Net.Epoch})}
	for _, node := range n.world.Net.Records {
		_, failure := front.Ask(ctx, as, node, wire.RecordInviteState, record.InviteState{Serial: m.Serial, Member: &member, Rank: rank})
		err = cmp.Or(err, failure)
	}
	return err
}

// deliver leaves the ith delivery between two members on record. It is cancelled, since no relay has held it.
func (n *network) deliver(ctx context.Context, i int) error {
	from, to := n.members[i%len(n.members)], n.members[(i+1)%len(n.members)]
	sender, err := front.NewActor(from.Key, n.world.Net, from.Membership)
	if err != nil {
		return err
	}
	defer sender.Close()
	d := n.world.Offer(from, 1, statement.Offer{Format: statement.Format2, Salt: recordtest.Salt(i), Epoch: n.world.Net.Epoch})
	grant, err := sender.Records.Admit(ctx, d.Offer)
	if err == nil {
		err = sender.Records.Propose(ctx, d.ID, append(grant.Votes, d.Offer, d.Name(to)), d.Attachments)
	}
	if err == nil {
		err = sender.Records.Write(ctx, d.ID, d.Cancel())
	}
	return err
}

// changeEpoch returns once a quorum serves in the next epoch.
func (n *network) changeEpoch(t *testing.T) {
	operator := n.Operator()
	ct.Check(t, operator.Run(t.Context(), "network", "change", "--dir", n.Dir, "--new-spare", filepath.Join(t.TempDir(), "spare")).Err())
	for _, node := range n.Records()[:n.world.Net.Size().Closers(false)] {
		ct.Check(t, operator.Run(t.Context(), "record", "approve", "--dir", node.Dir, filepath.Join(n.Dir, "next.json")).Err())
	}
	ctx, cancel := context.WithTimeout(t.Context(), forever())
	defer cancel()
	if n.epoch++; !operator.AwaitEpoch(ctx, n.Dir, n.epoch) {
		t.Fatalf("epoch %d does not begin", n.epoch)
	}
}
