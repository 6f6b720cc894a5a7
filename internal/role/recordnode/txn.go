package recordnode

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

// marked is the value of a row whose key holds all its information.
var marked = []byte{1}

// A txn is one commit in the making. Its writes see each other's changes.
type txn struct {
	store *store
	tx    *bolt.Tx
	now   time.Duration
	err   error // the first failed put, which fails the whole commit

	before, after map[delivery.ID]record.ReplicaState
	recount       map[delivery.ID]bool // the deliveries whose attachments, or whose parties' invite states, change
	sums          map[int]digest.Hash
	withdrawn     map[network.Serial]bool
	taken         *epoch.Number // if it changes
	surveyed      survey
	checks        tally
	changes       []change
}

// A change is what a commit did to a delivery.
type change struct {
	id     delivery.ID
	row    *liveRow // nil once it is released
	served int      // its recipients by then
}

func newTxn(s *store) *txn {
	return &txn{
		store: s, now: s.clock.now(), before: map[delivery.ID]record.ReplicaState{}, after: map[delivery.ID]record.ReplicaState{},
		recount: map[delivery.ID]bool{}, sums: map[int]digest.Hash{}, withdrawn: map[network.Serial]bool{}, surveyed: s.surveyed(), checks: tally{},
	}
}

// put writes a row, and creates the bucket if the store does not have it yet.
func (t *txn) put(name, key, value []byte) {
	bucket := t.tx.Bucket(name)
	var err error
	if bucket == nil {
		bucket, err = t.tx.CreateBucket(name)
	}
	if err == nil {
		t.checks.flip(name, key, bucket.Get(key))
		t.checks.flip(name, key, value)
		t.store.touched.note(name, key)
		err = bucket.Put(key, value)
	}
	t.err = cmp.Or(t.err, err)
}

func (t *txn) remove(name, key []byte) {
	if old := get(t.tx, name, key); old != nil {
		t.checks.flip(name, key, old)
		t.store.touched.note(name, key)
		t.err = cmp.Or(t.err, t.tx.Bucket(name).Delete(key))
	}
}

// edit replaces a delivery's replica state with what apply makes of it, unless that fails.
func (t *txn) edit(id delivery.ID, apply func(record.ReplicaState) (record.ReplicaState, error)) error {
	rs, edited := t.after[id]
	if !edited {
		var err error
		if rs, err = t.store.replicaStateIn(t.tx, id); err != nil {
			return err
		}
		t.before[id] = rs
	}
	rs, err := apply(rs)
	if err == nil && rs.Set.Len() > 0 {
		t.after[id] = rs
	}
	return err
}

func (t *txn) attach(id delivery.ID, hash digest.Hash, data []byte) {
	key := join(id[:], hash[:])
	trimmed := t.tx.Bucket(releasesBucket).Get(id[:]) != nil && t.tx.Bucket(wantedBucket).Get(key) == nil
	if !trimmed && t.tx.Bucket(attachmentsBucket).Get(key) == nil {
		t.put(attachmentsBucket, key, data)
		t.remove(wantedBucket, key)
		t.recount[id] = true
	}
}

// index sets the digest of an item, and the sum of its hash bucket.
func (t *txn) index(key, content digest.Hash) {
	hashBucket := hashBucketOf(key[:])
	sumKey := hashBucketStart(hashBucket)
	var sum digest.Hash
	copy(sum[:], t.tx.Bucket(sumsBucket).Get(sumKey))
	for _, version := range [][]byte{t.tx.Bucket(indexBucket).Get(key[:]), content[:]} {
		if version != nil {
			row := digest.Sum("index row", key[:], version)
			subtle.XORBytes(sum[:], sum[:], row[:])
		}
	}
	t.put(indexBucket, key[:], content[:])
	t.put(sumsBucket, sumKey, sum[:])
	t.sums[hashBucket] = sum
}

func hashBucketOf(key []byte) int { return int(binary.BigEndian.Uint16(key)) * hashBuckets >> 16 }

// hashBucketStart returns the first two bytes of the lowest key in a hash bucket.
func hashBucketStart(hashBucket int) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(hashBucket<<16/hashBuckets))
}

func inviteStateKey(serial network.Serial) digest.Hash { return wire.InviteStateKey(serial) }

// mergeInviteState merges news into an invite's state.
func (t *txn) mergeInviteState(news record.News) error {
	key := inviteStateKey(news.Serial)
	old, err := inviteStateIn(t.tx, news.Serial)
	if err != nil {
		return err
	}
	s := old.With(news)
	if old.Member != nil && old.Member.ID() != s.Member.ID() { // only if too many nodes lied
		former := old.Member.ID()
		t.remove(membersBucket, join(former[:], s.Serial[:]))
	}
	t.put(inviteStatesBucket, key[:], codec.Encode(s))
	t.index(key, s.Digest())
	if s.Member != nil {
		member := s.Member.ID()
		t.put(claimsBucket, s.Serial[:], member[:]) // a quorum overrules the node's own vote
		t.put(membersBucket, join(member[:], s.Serial[:]), marked)
		t.listClaim(s.Serial[:])
	}
	for _, row := range labelRows(s) {
		t.put(labelsBucket, row, marked)
	}
	if s.Withdrawal != nil {
		t.put(withdrawnBucket, s.Serial[:], marked)
		t.withdrawn[s.Serial] = true
	}
	if s.Rank != nil {
		if err := t.editDraw(s.Rank.For.Volunteer, func(d record.Draw) record.Draw { return d.Learn(s.Rank) }); err != nil {
			return err
		}
	}
	t.review(s.Serial[:])
	return nil
}

// claim ties an invite to member unless it is tied already, and returns to whom it is.
func (t *txn) claim(serial network.Serial, member identity.ID) identity.ID {
	if holder := t.tx.Bucket(claimsBucket).Get(serial[:]); holder != nil {
		return identity.ID(holder)
	}
	t.put(claimsBucket, serial[:], member[:])
	t.listClaim(serial[:])
	return member
}
