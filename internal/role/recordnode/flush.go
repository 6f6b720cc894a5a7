package recordnode

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/epoch"
	"baton/internal/core/record"
	"baton/internal/core/statement"
)

// A commit of at least bulkRecords records comes from a merge, whose keys are in order. It fills its pages
// completely, while other commits leave them half free.
const bulkRecords = 64

// derived holds what can be computed from a delivery's set without reading the store.
type derived struct {
	record.Summary
	record   func() *record.Record // lazy, since its cost grows with the recipients
	digest   digest.Hash
	versions versions
	print    digest.Hash // once it is released
	pack     []byte      // at the release
}

func derive(set, before *record.Set) derived {
	o := derived{Summary: set.Summary(), record: sync.OnceValue(set.Record)}
	if set == before {
		return o
	}
	o.digest, o.versions = set.Sum(), versionsOf(set, before, o.State)
	if o.Release != nil {
		encoded := codec.Encode(set.Entries())
		o.print = fingerprint(encoded)
		o.record()
		if set.Admitted().Format != statement.Format1 && before.Summary().Release == nil {
			o.pack = pack(encoded)
		}
	}
	return o
}

// onAllCores returns once do has run for each number below count.
func onAllCores(count int, do func(i int) error) error {
	if count == 1 {
		return do(0)
	}
	var group errgroup.Group
	cores := min(count, runtime.GOMAXPROCS(0))
	for first := range cores {
		group.Go(func() (err error) {
			for i := first; i < count && err == nil; i += cores {
				err = do(i)
			}
			return err
		})
	}
	return group.Wait()
}

// flush writes the edited replica states, and all that derives from them.
func (t *txn) flush() error {
	for id := range t.recount {
		t.touch(id)
	}
	t.reviewLenders()
	ids := slices.SortedFunc(maps.Keys(t.after), delivery.Compare)
	all := make([]derived, len(ids))
	_ = onAllCores(len(ids), func(i int) error {
		all[i] = derive(t.after[ids[i]].Set, t.before[ids[i]].Set)
		return nil
	})
	for i, id := range ids {
		t.putReplicaState(id, all[i])
	}
	if len(ids) >= bulkRecords {
		for _, name := range [][]byte{packsBucket, attachmentsBucket, releasesBucket, notesBucket, rootsBucket, versionsBucket, printsBucket, indexBucket} {
			if bucket := t.tx.Bucket(name); bucket != nil {
				bucket.FillPercent = 1
			}
		}
	}
	t.putHead()
	return cmp.Or(t.err, t.putChecks())
}

// touch makes the commit rewrite a live delivery's replica state.
func (t *txn) touch(id delivery.ID) {
	if get(t.tx, liveBucket, id[:]) != nil {
		t.err = cmp.Or(t.err, t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) { return rs, nil }))
	}
}

// lastRow returns a delivery's live row, if only its recipients' own statements and the notes can have changed since.
func (t *txn) lastRow(id delivery.ID) *liveRow {
	if t.recount[id] || !t.after[id].Set.SameOutline(t.before[id].Set) {
		return nil
	}
	if row, err := codec.Decode[*liveRow](get(t.tx, liveBucket, id[:])); err == nil && row.Readers != nil {
		return row
	}
	return nil
}

func (t *txn) putReplicaState(id delivery.ID, o derived) {
	before, rs, last := t.before[id], t.after[id], t.lastRow(id)
	if last != nil {
		rs.Excused = rs.Set.Unserved(rs.Excused)
	} else {
		rs = t.noteWithdrawals(rs, o.record())
		rs.Unwanted = rs.Unwanted || t.retracted(rs.Set.Admitted())
	}
	if o.Release != nil {
		rs.PreVotes, rs.Leases = nil, nil
	}
	t.after[id] = rs
	t.put(notesBucket, id[:], codec.Encode(rs.Notes))
	if rs.Set != before.Set {
		t.putSet(rs.Set, before.Set, o)
	}
	c := change{id: id}
	if o.Release == nil {
		if last != nil {
			c.row = last.next(before, rs)
		} else {
			c.row = newLiveRow(t.tx, rs, t.withBorrowers(o.record()))
		}
		t.put(liveBucket, id[:], codec.Encode(c.row))
	} else {
		if t.tx.Bucket(releasesBucket).Get(id[:]) == nil || o.Release.Epoch() > epoch.First {
			t.put(releasesBucket, id[:], codec.Encode(o.Release))
			t.remove(liveBucket, id[:])
		}
		t.end(before, rs, o.record())
		c.served = served(o.record())
	}
	t.changes = append(t.changes, c)
}

func (t *txn) putSet(set, before *record.Set, o derived) {
	id := set.ID()
	news := set.Since(before)
	for _, slot := range slices.SortedFunc(maps.Keys(news), digest.Compare) { // in any other order bbolt's inserts take quadratic time
		e := news[slot]
		if o.pack == nil {
			t.put(entriesBucket, join(id[:], slot[:]), codec.Encode(e))
		}
		t.putGuest(e)
	}
	if o.pack != nil {
		t.putPack(id, o.pack)
	}
	t.want(id, set.Attachments(before))
	if !set.SameOutline(before) {
		for _, row := range rowsOfUse(set) {
			t.put(row.bucket, row.key, row.value)
		}
		t.putAppointed(set)
		for _, party := range set.Parties() {
			if key := join(party[:], id[:]); t.tx.Bucket(partiesBucket).Get(key) == nil {
				t.put(partiesBucket, key, marked)
			}
		}
	}
	t.index(digest.Hash(id), o.digest)
	t.putVersions(id, o.versions)
	if o.Seal != nil && t.tx.Bucket(rootsBucket).Get(id[:]) == nil {
		t.put(rootsBucket, id[:], o.Seal.Root[:])
	}
	if o.Release != nil {
		t.put(printsBucket, id[:], o.print[:])
		t.putSummaries(set)
	}
}

// want notes those of a delivery's attachments that the store lacks.
func (t *txn) want(id delivery.ID, hashes []digest.Hash) {
	for _, hash := range hashes {
		if key := join(id[:], hash[:]); t.tx.Bucket(attachmentsBucket).Get(key) == nil {
			t.put(wantedBucket, key, marked)
		}
	}
}
