package recordnode

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	"golang.org/x/sync/errgroup"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/recordtest"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

// A past makes up the finished deliveries of a running network.
type past struct {
	*recordtest.World
	users        []*recordtest.Member
	light, heavy *recordtest.Member // real users, who are named in 20 deliveries and in one of 50
	files        []string           // the nodes' stores
}

func newPast(t testing.TB, c *cluster.Cluster, light, heavy *cluster.User) *past {
	operator := must(authority.Open(c.Dir))(t)
	p := &past{World: &recordtest.World{Net: operator.Network, Key: operator.Key}}
	for _, node := range c.Records() {
		dir := must(nodedir.Inspect(node.Dir))(t)
		p.Nodes, p.files = append(p.Nodes, dir.Key), append(p.files, filepath.Join(dir.StoreDir, StoreFile))
	}
	for i := range 2000 {
		p.users = append(p.users, p.User(fmt.Sprint("user ", i), 0))
	}
	p.light = &recordtest.Member{Key: must(home.Open(light.Home))(t).Key}
	p.heavy = &recordtest.Member{Key: must(home.Open(heavy.Home))(t).Key}
	return p
}

// user favours the first users: the busiest has one delivery in 45, and the median one in 2,800.
func (p *past) user(random *rand.Rand) *recordtest.Member {
	x := random.Float64()
	return p.users[int(x*x*float64(len(p.users)))]
}

func (p *past) offer(i int) *recordtest.Delivery {
	return p.Offer(p.user(rand.New(rand.NewPCG(1, uint64(i)))), 1, statement.Offer{Format: statement.Format2, Salt: recordtest.Salt(i)})
}

// finished returns the write of the ith delivery, as it is after its release.
func (p *past) finished(i int) (func(*txn) error, error) {
	d, random := p.offer(i), rand.New(rand.NewPCG(2, uint64(i)))
	to := p.user(random)
	naming := statement.Recipients{Member: &to.Membership}
	if i < 20 {
		to, naming.Member = p.light, nil
	} else if i%50 == 20 {
		to, naming.Member = p.heavy, nil
	}
	statements := []signed.Message{d.Offer, d.NameAs(to, naming), d.Seal()}
	rollCall := digest.Sum("deleted at the release", d.ID[:])
	certificate := d.Sign(d.Sender.Key, statement.Certificate{Delivery: d.ID, Seq: d.Seq + 1, Root: d.Root, Receipts: rollCall})
	receipt := d.Complete(to)
	statements = append(statements, certificate, d.Collect(to), receipt)
	for node := range p.Net.Quorum() {
		statements = append(statements, d.Timestamp(node, certificate, time.Now()), d.Timestamp(node, receipt, time.Now()),
			d.Sign(p.Nodes[node], statement.ReleaseVote{Delivery: d.ID, Reason: statement.Delivered, Seen: d.Seq + 1}))
	}
	set, err := record.Restore(p.Net, d.ID, d.Entries(statements...))
	return func(t *txn) error {
		for _, data := range d.Attachments {
			t.attach(d.ID, statement.AttachmentHash(data), data)
		}
		return merging(set)(t)
	}, err
}

// write adds deliveries to the first node's store in the order of their ids, and
// copies it to the others. The nodes must be down.
func (p *past) write(t testing.TB, deliveries int) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	ids, order := make([]delivery.ID, deliveries), make([]int, deliveries)
	for i := range deliveries {
		group.Go(func() error { ids[i], order[i] = p.offer(i).ID, i; return nil })
	}
	check(t, group.Wait())
	slices.SortFunc(order, func(a, b int) int { return delivery.Compare(ids[a], ids[b]) })
	s, stop := runStore(t, p.World, p.files[0], func([]change) {})
	var commit sync.WaitGroup
	for batch := range slices.Chunk(order, 2048) {
		writes := make([]func(*txn) error, len(batch))
		for at, i := range batch {
			group.Go(func() (err error) { writes[at], err = p.finished(i); return err })
		}
		check(t, group.Wait())
		commit.Wait()
		commit.Go(func() {
			if err := s.updateAll(t.Context(), writes); err != nil {
				t.Error(err)
			}
		})
	}
	commit.Wait()
	stop()
	for i, file := range p.files[1:] {
		check(t, exec.CommandContext(t.Context(), "cp", "--reflink=auto", p.files[0], file).Run())
		db := must(bolt.Open(file, 0o600, nil))(t)
		check(t, db.Update(func(tx *bolt.Tx) error {
			t := newTxn(&store{net: p.Net, self: p.Nodes[i+1].ID(), clock: s.clock})
			t.tx, t.surveyed = tx, labelled
			return t.flush()
		}))
		check(t, db.Close())
	}
}
