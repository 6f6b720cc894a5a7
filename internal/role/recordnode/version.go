package recordnode

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// versionsBucket has the versions of slices, and is made by the first commit that needs it. The version of a whole
// record is its digest in the index.
var versionsBucket = []byte("versions")

// versions are a delivery's rows in versionsBucket. A recipient's version is computed from two rows: the zero
// id's, which all recipients share, and its own.
type versions map[identity.ID]digest.Hash

func versionsOf(set, before *record.Set, state record.State) versions {
	common, rows := set.SliceVersions(before, state == record.Delivered)
	if rows != nil {
		rows[identity.ID{}] = common
	}
	return rows
}

func (t *txn) putVersions(id delivery.ID, rows versions) {
	for reader, row := range rows {
		if key := join(id[:], reader[:]); !bytes.Equal(get(t.tx, versionsBucket, key), row[:]) {
			t.put(versionsBucket, key, row[:])
		}
	}
}

// versionIn returns the version of what reader may see of a delivery.
func versionIn(tx *bolt.Tx, id []byte, reader identity.ID) (version digest.Hash) {
	if own := get(tx, versionsBucket, join(id, reader[:])); own != nil {
		var common, mine digest.Hash
		copy(common[:], get(tx, versionsBucket, join(id, make([]byte, len(reader)))))
		copy(mine[:], own)
		return record.SliceVersion(common, mine)
	}
	copy(version[:], tx.Bucket(indexBucket).Get(id))
	return version
}

// formerDeputysVersion returns the version of her slice. Her rows have that of the whole record, which would tell her
// when others act. If the record can't be read, the version is one that no other node gives.
func (s *store) formerDeputysVersion(tx *bolt.Tx, id delivery.ID, reader identity.ID) (version digest.Hash) {
	rs, err := s.replicaStateIn(tx, id)
	if err != nil {
		rand.Read(version[:])
		return version
	}
	return rs.Set.VersionAsRecipient(reader)
}

// renewedAtOnce keeps a commit of renewed versions short, since others wait for it.
const renewedAtOnce = 32

// renewVersions recomputes the slices' versions that an earlier program stored, which leave out the timestamps.
// While nodes disagree on a version, every list has to read that record.
func (s *store) renewVersions(ctx context.Context) error {
	var ids []delivery.ID
	err := s.eachRow(ctx, notesBucket, func(_ *bolt.Tx, key, _ []byte) error {
		ids = append(ids, delivery.ID(key))
		return nil
	})
	for batch := range slices.Chunk(ids, renewedAtOnce) {
		if err != nil {
			break
		}
		err = s.update(ctx, func(t *txn) (err error) {
			for _, id := range batch {
				err = cmp.Or(err, t.renewVersions(id))
			}
			return err
		})
	}
	return err
}

// renewVersions recomputes one delivery's versions from its stored set. An edit in the same commit is written afterwards.
func (t *txn) renewVersions(id delivery.ID) error {
	rs, err := t.store.replicaStateIn(t.tx, id)
	if err != nil || rs.Set.Len() == 0 {
		return err
	}
	summary := rs.Set.Summary()
	t.remove(versionsBucket, id[:])
	t.putVersions(id, versionsOf(rs.Set, record.NewSet(t.store.net, id), summary.State))
	if summary.Release != nil {
		t.putSummaries(rs.Set)
	}
	return nil
}
