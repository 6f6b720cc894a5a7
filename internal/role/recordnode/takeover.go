package recordnode

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

const (
	// lastPeersWait is how long a node that has merged from the minimum number of peers waits for the further
	// merges that it would like.
	lastPeersWait = 3 * time.Second
	stillStarting = 30 * time.Second
	// blank is the value of [store.taken] until the store first catches up.
	blank epoch.Number = -1
)

var (
	takenKey = []byte("taken")
	// copiedKey holds the epoch whose record a node copied before it joined the next epoch.
	copiedKey = []byte("copied")
	// inheritedBucket has the claims that an earlier epoch may have granted. The first write creates it.
	inheritedBucket = []byte("inherited")
)

// A merge says that the node has all that another had a moment ago.
type merge struct {
	from    identity.ID
	pledges *wire.Pledges // asked for before the merge, while the node has not taken over
}

// taken returns the last epoch for which the store has all that came before.
func (s *store) taken() epoch.Number { return epoch.Number(s.takenEpoch.Load()) }

func takenIn(tx *bolt.Tx) int64 {
	taken, _ := binary.Varint(tx.Bucket(metaBucket).Get(takenKey)) // a store from before the epochs has no row
	return taken
}

func (t *txn) setTaken(number epoch.Number) {
	t.put(metaBucket, takenKey, binary.AppendVarint(nil, int64(number)))
	t.taken = &number
}

func (s *store) noteCopied(ctx context.Context, number epoch.Number) error {
	return s.update(ctx, func(t *txn) error {
		t.put(metaBucket, copiedKey, binary.AppendVarint(nil, int64(number)))
		return nil
	})
}

// copiedFor reports whether the store was filled by copying, for its node to join the given epoch. If so, it does
// not replace a lost disk.
func (s *store) copiedFor(number epoch.Number) bool {
	copied, err := query(s, func(tx *bolt.Tx) (bool, error) {
		return bytes.Equal(tx.Bucket(metaBucket).Get(copiedKey), binary.AppendVarint(nil, int64(number-1))), nil
	})
	return err == nil && copied
}

// mustTakeOver reports whether the node has yet to merge what came before t.
func (n *node) mustTakeOver(t *tenure) bool {
	return t.net.Previous() != nil && t.net.IsRecordNode(n.key.ID()) && n.store.taken() < t.net.Epoch
}

// peers returns the nodes from which a node of t's epoch merges.
func (n *node) peers(t *tenure) []network.Peer {
	if n.mustTakeOver(t) {
		return n.others(t.net.Records, t.net.Previous().Records)
	}
	return n.others(t.net.Records)
}

// A start tracks what a node has merged so far while it catches up in a tenure.
type start struct {
	need    epoch.Need // of its peers
	peers   map[identity.ID]bool
	pledges map[identity.ID]wire.Pledges
	timeout <-chan time.Time // set once the node has a minimum number of merges
	hasty   bool
}

func (s *start) enough(need epoch.Need, have int) bool {
	if have >= need.Least && s.timeout == nil {
		s.timeout = time.After(lastPeersWait)
	}
	return have >= need.Wanted || s.hasty && have >= need.Least
}

// catchUp waits until the node has taken over from the epoch before, and has merged from enough peers that every
// completed write was on an honest one among them. It reports false if ctx ended first.
func (n *node) catchUp(ctx context.Context, t *tenure, seasoned bool, merged <-chan merge) bool {
	s := &start{need: t.net.Size().CatchUp(), peers: map[identity.ID]bool{}, pledges: map[identity.ID]wire.Pledges{}}
	if seasoned {
		s.need.Wanted = s.need.Least
	} else if n.store.taken() == blank && !n.store.copiedFor(t.net.Epoch) { // it is known to have lost its disk, if it had one
		s.need.Least = s.need.Wanted
	}
	for warnings := time.Tick(stillStarting); ; {
		err := n.takeOverIfAble(ctx, t, s)
		if !n.mustTakeOver(t) && s.enough(s.need, len(s.peers)) {
			break
		}
		select {
		case m := <-merged:
			if t.net.IsRecordNode(m.from) {
				s.peers[m.from] = true
			}
			if m.pledges != nil {
				s.pledges[m.from] = *m.pledges
			}
		case <-s.timeout:
			s.hasty = true
		case <-warnings:
			n.log.Warn("waiting for other record nodes to catch up from", "have", len(s.peers), "need", s.need.Least, "taken_over", !n.mustTakeOver(t), "err", err)
		case <-ctx.Done():
			return false
		}
	}
	err := n.takeUnconfirmed(ctx, t.net)
	if seasoned && t.net.Previous() != nil { // those keys were valid a moment ago
		err = cmp.Or(err, n.takeUnconfirmed(ctx, t.net.Previous()))
	}
	if err != nil && ctx.Err() == nil {
		n.log.Error("can't write to the store", "err", err)
	}
	if n.store.taken() == blank {
		_ = n.store.update(ctx, func(x *txn) error { x.setTaken(t.net.Epoch); return nil }) // if the disk is full, the next start is just as strict as this one
	}
	close(t.ready)
	n.log.Info("caught up", "epoch", t.net.Epoch)
	return true
}

func (n *node) takeOverIfAble(ctx context.Context, t *tenure, s *start) (err error) {
	if !n.mustTakeOver(t) {
		return nil
	}
	if s.pledges[n.key.ID()], err = n.pledgesOf(ctx, t.net, network.Peer{ID: n.key.ID()}); err != nil {
		return err
	}
	before := t.net.Previous()
	closers := takenBy(before, s.pledges)
	rescuers := counted(closers, func(p wire.Pledges) []digest.Hash { return []digest.Hash{p.Rescue} })[t.net.Hash()]
	need := before.Size().Handover(before.Size().IsRescue(rescuers))
	if slices.ContainsFunc(closers, func(p wire.Pledges) bool { return len(p.PreVotes) > 0 }) {
		need.Wanted = len(before.Records) // the last one may show that a vote had no quorum
	}
	if s.enough(need, len(closers)) {
		return n.takeOver(ctx, t, closers, before.Size().MayHaveQuorum, before.Size().MayBeReleased)
	}
	if fellows := takenBy(t.net, s.pledges); s.enough(t.net.Size().Latecomer(), len(fellows)) {
		return n.takeOver(ctx, t, fellows, t.net.Size().MayBeInherited, t.net.Size().MayInheritRelease)
	}
	return nil
}

// takenBy returns the pledges of those nodes of an epoch that have all that came before it.
func takenBy(net *network.Network, pledges map[identity.ID]wire.Pledges) (of []wire.Pledges) {
	for _, node := range net.Records {
		if p, ok := pledges[node.ID]; ok && p.Taken >= net.Epoch {
			of = append(of, p)
		}
	}
	return of
}

// counted returns how many of pledges have each vote. Each node counts once.
func counted[T comparable](pledges []wire.Pledges, votes func(wire.Pledges) []T) map[T]int {
	counts := map[T]int{}
	for _, p := range pledges {
		seen := map[T]bool{}
		for _, vote := range votes(p) {
			if !seen[vote] {
				seen[vote] = true
				counts[vote]++
			}
		}
	}
	return counts
}

// preVotesIn returns the latest valid pre-vote certificate among pledges for each delivery.
func preVotesIn(net *network.Network, pledges []wire.Pledges) map[delivery.ID]statement.PreVotes {
	latest := map[delivery.ID]statement.PreVotes{}
	for _, p := range pledges {
		for _, shown := range p.PreVotes {
			due := shown.Says()
			if known := latest[due.Delivery]; known != nil && known.Says().Epoch >= due.Epoch {
				continue
			}
			preVotes, err := shown.Check(net)
			if err != nil {
				break // the peer lies
			}
			latest[due.Delivery] = preVotes
		}
	}
	return latest
}

// takeOver binds the node to the votes that may have had a quorum.
func (n *node) takeOver(ctx context.Context, t *tenure, pledges []wire.Pledges, spends func(pledged, asked int) bool, releases func(epoch.Ending) bool) error {
	ending, preVotesByID := counted(pledges, func(p wire.Pledges) []delivery.ID { return p.Ending }), preVotesIn(t.net, pledges)
	claims := counted(pledges, func(p wire.Pledges) []wire.Claim { return p.Claims })
	maps.DeleteFunc(claims, func(_ wire.Claim, pledged int) bool { return !spends(pledged, len(pledges)) })
	before := t.net.Previous()
	var draws []func(*txn) error
	for _, p := range pledges {
		for _, q := range p.Draws {
			if _, err := (record.RankBid{Best: &q}).Check(t.net, q.For.Volunteer); err != nil {
				break // the peer lies
			}
			draws = append(draws, func(x *txn) error {
				return x.editDraw(q.For.Volunteer, func(d record.Draw) record.Draw { return d.Learn(&q) })
			})
		}
	}
	if err := n.store.updateAll(ctx, draws); err != nil {
		return err
	}
	return n.store.update(ctx, func(x *txn) (err error) {
		for _, id := range mayBeEnding(x.tx, ending) {
			err = cmp.Or(err, x.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
				preVotes := preVotesByID[id]
				rs.Inherited = ending[id] > 0 && releases(epoch.Ending{
					Pledged: ending[id], Asked: len(pledges),
					Shown: preVotes != nil || rs.Set.Seconded(epoch.First),
					Fresh: preVotes != nil && preVotes.Says().Epoch >= before.Epoch || rs.Set.Seconded(before.Epoch),
				})
				if rs.Inherited && preVotes != nil {
					rs.PreVotes = preVotes
				}
				return rs, nil
			}))
		}
		if err == nil {
			x.inherit(slices.Collect(maps.Keys(claims)))
			x.setTaken(t.net.Epoch)
		}
		return err
	})
}

// mayBeEnding returns the live deliveries that are among others, or may be pledged already. The rest then need not
// be loaded during the pause of a change of epoch.
func mayBeEnding(tx *bolt.Tx, others map[delivery.ID]int) (ids []delivery.ID) {
	for id, value := range scan(tx.Bucket(liveBucket), nil, nil) {
		if row, err := codec.Decode[liveRow](value); err != nil || !row.Unpledged || others[delivery.ID(id)] > 0 {
			ids = append(ids, delivery.ID(id))
		}
	}
	return ids
}

// inherit replaces the inherited claims.
func (t *txn) inherit(claims []wire.Claim) {
	var old [][]byte
	for key := range scan(t.tx.Bucket(inheritedBucket), nil, nil) {
		old = append(old, bytes.Clone(key))
	}
	for _, key := range slices.Backward(old) {
		t.remove(inheritedBucket, key)
	}
	slices.SortFunc(claims, func(a, b wire.Claim) int { // in any other order bbolt's inserts take quadratic time
		return cmp.Or(bytes.Compare(a.Serial[:], b.Serial[:]), identity.Compare(a.Member, b.Member))
	})
	for _, claim := range claims {
		t.put(inheritedBucket, join(claim.Serial[:], claim.Member[:]), marked)
	}
}

func spentIn(tx *bolt.Tx, serial, holder []byte) bool {
	return holder != nil && tx.Bucket(membersBucket).Get(join(holder, serial)) != nil
}

// rivalled reports whether an earlier epoch may have spent an invite on someone other than member.
func (s *store) rivalled(serial network.Serial, member identity.ID) (bool, error) {
	return query(s, func(tx *bolt.Tx) (bool, error) {
		if spentIn(tx, serial[:], tx.Bucket(claimsBucket).Get(serial[:])) {
			return false, nil
		}
		for rival := range scan(tx.Bucket(inheritedBucket), serial[:], nil) {
			if identity.ID(rival) != member {
				return true, nil
			}
		}
		return false, nil
	})
}
