package recordnode

import (
	"bytes"
	"context"
	"errors"

	bolt "go.etcd.io/bbolt"

	"baton/internal/connect/transport"
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/remote/chain"
)

const (
	// pledgePageBytes keeps a page of pledges quick to read, since commits wait meanwhile.
	pledgePageBytes = 1 << 20
	// maxPledgePages bound what a liar can make a node hold. They have room for five million claims.
	maxPledgePages = 256
)

// These buckets index the claims and the draws that are still open, since the full lists grow with the network's
// age. Each is created by its first write.
var (
	unspentBucket   = []byte("unspent")
	undecidedBucket = []byte("undecided")
)

var (
	errNotIndexed = wire.Unavailable.Refuse("the record node is indexing its store")
	errPledges    = errors.New("its pledges changed while they were read, or have no end")
)

// listClaim brings the index of open claims up to date for one invite.
func (t *txn) listClaim(serial []byte) {
	if holder := t.tx.Bucket(claimsBucket).Get(serial); holder != nil && !spentIn(t.tx, serial, holder) {
		t.put(unspentBucket, serial, marked)
	} else {
		t.remove(unspentBucket, serial)
	}
}

// listDraw brings the index of open draws up to date for one volunteer.
func (t *txn) listDraw(volunteer string, d record.Draw) {
	if key := digest.Sum("draw", []byte(volunteer)); undecided(d) {
		t.put(undecidedBucket, key[:], drawKey(volunteer))
	} else {
		t.remove(undecidedBucket, key[:])
	}
}

func undecided(d record.Draw) bool { return d.Best != nil && !d.Best.For.Final }

// pledges returns the first page.
func (n *node) pledges(ctx context.Context, from identity.ID, _ wire.None) (wire.Pledges, error) {
	return n.morePledges(ctx, from, nil)
}

// morePledges reads the store after any commit that is under way, so it misses no vote of an epoch that is over.
func (n *node) morePledges(_ context.Context, _ identity.ID, from []byte) (wire.Pledges, error) {
	if n.store.surveyed() < indexed {
		return wire.Pledges{}, errNotIndexed
	}
	rescue := n.dir.Rescue()
	return query(n.store, func(tx *bolt.Tx) (p wire.Pledges, err error) {
		p.Taken, p.Rescue = epoch.Number(takenIn(tx)), rescue
		if len(from) == 0 {
			from = []byte{0}
			for _, id := range mayBeEnding(tx, nil) {
				if rs, err := n.store.replicaStateIn(tx, id); err != nil {
					return p, err
				} else if rs.Ending() {
					if p.Ending = append(p.Ending, id); rs.PreVotes != nil {
						p.PreVotes = append(p.PreVotes, rs.PreVotes)
					}
				}
			}
		}
		return p, fillPledges(tx, &p, from)
	})
}

// fillPledges fills p, starting at from, which is the number of a bucket followed by a key in it.
func fillPledges(tx *bolt.Tx, p *wire.Pledges, from []byte) error {
	const claimBytes = 64
	names, size := [][]byte{inheritedBucket, unspentBucket, undecidedBucket}, 0
	for at, start := int(from[0]), from[1:]; at < len(names); at, start = at+1, nil {
		for key, value := range scan(tx.Bucket(names[at]), nil, start) {
			if size >= pledgePageBytes {
				p.Next = join([]byte{byte(at)}, key)
				return nil
			}
			if bytes.Equal(names[at], undecidedBucket) {
				row := get(tx, drawsBucket, value)
				d, err := codec.Decode[record.Draw](row)
				if err != nil {
					return damaged("a draw", err)
				} else if undecided(d) {
					p.Draws, size = append(p.Draws, *d.Best), size+len(row)
				}
				continue
			}
			serial := network.Serial(key)
			holder := tx.Bucket(claimsBucket).Get(serial[:])
			if spentIn(tx, serial[:], holder) {
				continue
			} else if len(key) > len(serial) { // an inherited one names its member
				holder = key[len(serial):]
			}
			p.Claims, size = append(p.Claims, wire.Claim{Serial: serial, Member: identity.ID(holder)}), size+claimBytes
		}
	}
	return nil
}

// allPledges joins the pages that ask returns. It calls ask with nil for the first page.
func allPledges(ask func(from []byte) (wire.Pledges, error)) (wire.Pledges, error) {
	all, err := ask(nil)
	for pages := 1; err == nil && len(all.Next) > 0; pages++ {
		var page wire.Pledges
		if page, err = ask(all.Next); err == nil && (page.Taken != all.Taken || pages >= maxPledgePages || len(codec.Encode(page)) > 2*pledgePageBytes) {
			err = errPledges
		}
		all.Claims, all.Draws, all.Next = append(all.Claims, page.Claims...), append(all.Draws, page.Draws...), page.Next
	}
	return all, err
}

func (n *node) pledgesOf(ctx context.Context, net *network.Network, peer network.Peer) (wire.Pledges, error) {
	return allPledges(func(from []byte) (wire.Pledges, error) {
		if peer.ID == n.key.ID() {
			return n.morePledges(ctx, peer.ID, from)
		}
		quick, cancel := transport.WhileMoving(ctx, sumsTimeout)
		defer cancel()
		if from == nil {
			return chain.Do(quick, n.client, net, peer, wire.MergePledges, wire.None{})
		}
		return chain.Do(quick, n.client, net, peer, wire.MergeMorePledges, from)
	})
}

// indexPledges finds the open claims and draws in a store that lacks their index.
func (s *store) indexPledges(ctx context.Context) error {
	var writes []func(*txn) error
	err := s.eachRow(ctx, claimsBucket, func(tx *bolt.Tx, serial, holder []byte) error {
		if !spentIn(tx, serial, holder) {
			serial := bytes.Clone(serial)
			writes = append(writes, func(t *txn) error { t.listClaim(serial); return nil })
		}
		return nil
	})
	err = errors.Join(err, s.eachRow(ctx, drawsBucket, func(_ *bolt.Tx, _, value []byte) error {
		d, err := codec.Decode[record.Draw](value)
		if err != nil {
			return damaged("a draw", err)
		} else if undecided(d) {
			writes = append(writes, func(t *txn) error {
				return t.editDraw(d.Best.For.Volunteer, func(now record.Draw) record.Draw { return now })
			})
		}
		return nil
	}))
	if err != nil {
		return err
	}
	return s.updateAll(ctx, writes)
}
