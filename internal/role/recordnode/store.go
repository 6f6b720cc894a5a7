package recordnode

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
	"baton/internal/system/disk"
)

const (
	storeFormat = 1
	hashBuckets = wire.BucketGroups * wire.BucketsPerGroup
	// maxBatch is the most writes in one commit, and as many may wait for the next.
	maxBatch = 1024
	// cachedEntries bounds the records in memory. An entry takes about a kilobyte.
	cachedEntries = 60_000
)

// The buckets. docs/design/formats.md lists their keys and values.
var (
	metaBucket         = []byte("meta")
	entriesBucket      = []byte("entries")
	notesBucket        = []byte("notes")
	liveBucket         = []byte("live")
	releasesBucket     = []byte("releases")
	rootsBucket        = []byte("roots")
	partiesBucket      = []byte("parties")
	attachmentsBucket  = []byte("attachments")
	wantedBucket       = []byte("wanted")
	inviteStatesBucket = []byte("standings")
	membersBucket      = []byte("members")
	claimsBucket       = []byte("claims")
	withdrawnBucket    = []byte("withdrawn")
	indexBucket        = []byte("index")
	sumsBucket         = []byte("sums")

	buckets = [][]byte{
		metaBucket, entriesBucket, notesBucket, liveBucket, releasesBucket, rootsBucket, partiesBucket, attachmentsBucket,
		wantedBucket, inviteStatesBucket, membersBucket, claimsBucket, withdrawnBucket, indexBucket, sumsBucket,
	}
	headKey = []byte("head")
)

// A head says whose store this is. Every commit rewrites it.
type head struct {
	Format        int
	Network, Node identity.ID
	Clock         time.Duration
	// Commit is the number of the commit that wrote the head. If that was not the store's last commit, another
	// program has written since, and Survey is out of date.
	Commit int    `cbor:",omitempty"`
	Survey survey `cbor:",omitempty"`
}

// A store is a record node's durable state. Readers see only what is synced.
// One goroutine commits all the writes that arrived during the last commit.
type store struct {
	db        database
	opened    atomic.Pointer[bolt.DB] // db, for a reader that can't wait for a commit to end
	net       *network.Network
	self      identity.ID
	clock     *clock
	present   func() error   // reports a missing disk
	committed func([]change) // set before run
	log       *slog.Logger   // likewise
	writes    chan write
	stopped   chan struct{}
	path      string
	damaged   context.Context //nolint:containedctx // it ends with the first damage that is found
	fail      context.CancelCauseFunc

	takenEpoch  atomic.Int64
	health      health
	displaced   atomic.Bool // the file under the store's name may lack a commit
	touched     touched
	survey      atomic.Int32
	unconfirmed unconfirmed // in memory only

	syncing sync.RWMutex // held for writing from a commit's start until memory agrees with it
	broken  error        // why db is unusable, after a failed commit

	mu           sync.Mutex
	cache        map[delivery.ID]record.ReplicaState
	cached       int // entries
	sums         [hashBuckets]digest.Hash
	bucketGroups [wire.BucketGroups]digest.Hash
	withdrawn    map[network.Serial]bool
}

type write struct {
	apply func(*txn) error
	done  chan error
}

func openStore(path string, net *network.Network, self identity.ID, present func() error) (*store, error) {
	db, err := openDatabase(path)
	if err != nil {
		return nil, storeFailure(path, err)
	}
	s := &store{
		net: net, log: slog.New(slog.DiscardHandler), clock: newClock(0), self: self, present: present, writes: make(chan write, maxBatch), stopped: make(chan struct{}), path: path,
		cache: map[delivery.ID]record.ReplicaState{}, withdrawn: map[network.Serial]bool{},
	}
	s.use(db)
	s.damaged, s.fail = context.WithCancelCause(context.Background())
	err = guard(func() error {
		if err := checkDatabase(db.DB); err != nil {
			return err
		}
		if err := s.create(); err != nil {
			return err
		}
		return db.View(s.load)
	})
	if err != nil {
		return nil, errors.Join(storeFailure(path, err), db.Close())
	}
	return s, nil
}

// create initializes a new store. It writes nothing to an existing one, so that a node can start on a full disk.
func (s *store) create() error {
	var made bool
	if err := s.db.View(func(tx *bolt.Tx) error { made = tx.Bucket(metaBucket) != nil; return nil }); err != nil || made {
		return err
	}
	if err := disk.SyncDir(filepath.Dir(s.path)); err != nil {
		return err
	}
	return s.db.Update(func(tx *bolt.Tx) error {
		for _, name := range buckets {
			if _, err := tx.CreateBucket(name); err != nil {
				return err
			}
		}
		t := newTxn(s)
		t.tx, t.now, t.surveyed = tx, 0, labelled
		t.setTaken(blank)
		return t.flush()
	})
}

func (t *txn) putHead() {
	s := t.store
	t.put(metaBucket, headKey, codec.Encode(head{storeFormat, s.net.ID, s.self, t.now, t.tx.ID(), t.surveyed}))
}

func (s *store) load(tx *bolt.Tx) error {
	for _, name := range buckets {
		if tx.Bucket(name) == nil {
			return fmt.Errorf("%w: it lacks %q", errDamaged, name)
		}
	}
	h, err := codec.Decode[head](tx.Bucket(metaBucket).Get(headKey))
	switch {
	case err != nil:
		return err
	case h.Format != storeFormat:
		return fmt.Errorf("the store is of format %d; this program reads format %d", h.Format, storeFormat)
	case h.Network != s.net.ID || h.Node != s.self:
		return fmt.Errorf("the store belongs to node %s of network %s", h.Node.Short(), h.Network.Short())
	}
	if h.Commit == tx.ID() {
		s.survey.Store(int32(h.Survey))
	}
	for first := 0; first < groups && s.surveyed() >= summed && tx.Size() <= checkedBytes; first++ {
		if err := checkRows(tx, byte(first)); err != nil {
			return err
		}
	}
	s.clock = newClock(h.Clock)
	s.takenEpoch.Store(takenIn(tx))
	for key, sum := range scan(tx.Bucket(sumsBucket), nil, nil) {
		s.setSum(hashBucketOf(key), digest.Hash(sum))
	}
	for key := range scan(tx.Bucket(withdrawnBucket), nil, nil) {
		s.withdrawn[network.Serial(key)] = true
	}
	return nil
}

// damage returns what has ended s.damaged.
func (s *store) damage() error { return storeFailure(s.path, context.Cause(s.damaged)) }

func (s *store) close() error {
	if errors.Is(s.broken, errDamaged) { // bbolt may have kept its lock
		return nil
	}
	return s.db.Close()
}

// update runs apply in the next commit, and returns nil once that is synced. apply must return its errors before
// it changes anything. After any other error the change may still land.
func (s *store) update(ctx context.Context, apply func(*txn) error) error {
	w := write{apply, make(chan error, 1)}
	select {
	case s.writes <- w:
	default:
		return wire.Unavailable.Refuse("the record node's disk is behind")
	}
	select {
	case err := <-w.done:
		return err
	case <-s.stopped:
		return wire.Unavailable.Refuse("the record node is stopping")
	case <-ctx.Done():
		return ctx.Err()
	}
}

// updateAll is update for several writes, of which there may be none. They may take several commits.
func (s *store) updateAll(ctx context.Context, writes []func(*txn) error) error {
	for batch := range slices.Chunk(writes, 2*maxBatch) {
		err := s.update(ctx, func(t *txn) (err error) {
			for _, apply := range batch {
				err = cmp.Or(err, apply(t))
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// run commits writes until ctx ends, and then saves the clock. It ends early if
// the store is damaged, or a failed commit has left it unreadable.
func (s *store) run(ctx context.Context) error {
	defer close(s.stopped)
	look := time.NewTicker(lookEvery)
	defer look.Stop()
	for s.broken == nil {
		select {
		case <-look.C:
			if s.displaced.Load() || s.isDisplaced() {
				s.commit(nil)
			}
		case <-ctx.Done():
			s.commit(nil)
			return nil
		case <-s.damaged.Done():
			return s.damage()
		case first := <-s.writes:
			batch := []write{first}
			for len(batch) < maxBatch && len(s.writes) > 0 {
				batch = append(batch, <-s.writes)
			}
			s.commit(batch)
		}
	}
	return s.broken
}

func (s *store) commit(batch []write) {
	t, results := newTxn(s), make([]error, len(batch))
	ended := s.health.commit()
	s.syncing.Lock()
	err := s.present()
	if err == nil && s.displaced.Load() {
		err = s.keepInPlace()
	}
	if err == nil {
		err = s.transact(func(tx *bolt.Tx) error {
			t.tx = tx
			for i, w := range batch {
				results[i] = w.apply(t)
			}
			return t.flush()
		})
	}
	landed := err == nil
	if landed {
		err = s.keepInPlace() // first, so that no reader sees the commit before a failure is known
		s.publish(t)
	}
	s.syncing.Unlock()
	if ended(err); landed {
		s.committed(t.changes)
	}
	for i, w := range batch {
		if err != nil {
			results[i] = fmt.Errorf("the record node can't write: %s", err.Error())
		} else if errors.Is(results[i], errDamaged) {
			s.fail(results[i])
		}
		w.done <- results[i]
	}
}

func (s *store) publish(t *txn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range t.changes {
		if _, cached := s.cache[c.id]; cached || c.row != nil { // a merge's old deliveries would push out the live ones
			s.remember(t.after[c.id])
		}
	}
	for hashBucket, sum := range t.sums {
		s.setSum(hashBucket, sum)
	}
	maps.Copy(s.withdrawn, t.withdrawn)
	s.unconfirmed.forget(t.withdrawn)
	s.survey.Store(int32(t.surveyed))
	if t.taken != nil {
		s.takenEpoch.Store(int64(*t.taken))
	}
}

// setSum needs s.mu.
func (s *store) setSum(hashBucket int, sum digest.Hash) {
	bucketGroup := s.bucketGroups[hashBucket/wire.BucketsPerGroup][:]
	subtle.XORBytes(bucketGroup, bucketGroup, s.sums[hashBucket][:])
	subtle.XORBytes(bucketGroup, bucketGroup, sum[:])
	s.sums[hashBucket] = sum
}

// remember needs s.mu. It makes room by dropping records at random.
func (s *store) remember(rs record.ReplicaState) {
	if old, ok := s.cache[rs.Set.ID()]; ok {
		s.cached -= old.Set.Len()
		delete(s.cache, rs.Set.ID())
	}
	for id, victim := range s.cache {
		if s.cached+rs.Set.Len() <= cachedEntries {
			break
		}
		s.cached -= victim.Set.Len()
		delete(s.cache, id)
	}
	if rs.Set.Len() > 0 {
		s.cache[rs.Set.ID()], s.cached = rs, s.cached+rs.Set.Len()
	}
}

func (s *store) recall(id delivery.ID) (record.ReplicaState, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rs, ok := s.cache[id]
	return rs, ok
}

func (s *store) isWithdrawn(serial network.Serial) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.withdrawn[serial]
}

// scan yields the rows whose keys start with prefix, from prefix+from on, with
// the prefix cut off. They are valid only during the transaction. A nil bucket has none.
func scan(b *bolt.Bucket, prefix, from []byte) func(yield func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		if b == nil {
			return
		}
		c := b.Cursor()
		for key, value := c.Seek(join(prefix, from)); key != nil && bytes.HasPrefix(key, prefix); key, value = c.Next() {
			if !yield(key[len(prefix):], value) {
				return
			}
		}
	}
}

func join(parts ...[]byte) []byte { return bytes.Join(parts, nil) }
