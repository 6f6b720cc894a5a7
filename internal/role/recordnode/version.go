package recordnode

import (
	"bytes"
	"cmp"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// versionsBucket is made by the first commit that needs it. A record that has no
// row in it has no stamps, so its digest in the index is its version.
var versionsBucket = []byte("versions")

// A recipient's version is of two rows: that of the zero id, which all share, and its own.
func (t *txn) putVersion(set *record.Set, state record.State) {
	id, version := set.ID(), set.Version()
	if _, err := t.tx.CreateBucketIfNotExists(versionsBucket); err != nil {
		t.err = cmp.Or(t.err, err)
		return
	}
	t.put(versionsBucket, id[:], version[:])
	common, rows := set.SliceVersions(state == record.Delivered)
	if len(rows) > 0 {
		rows[identity.ID{}] = common
	}
	for reader, row := range rows {
		if key := join(id[:], reader[:]); !bytes.Equal(t.tx.Bucket(versionsBucket).Get(key), row[:]) {
			t.put(versionsBucket, key, row[:])
		}
	}
}

// versionIn returns [record.Set.Version] of what reader may see of a delivery.
func versionIn(tx *bolt.Tx, id []byte, reader identity.ID) (version digest.Hash) {
	copy(version[:], tx.Bucket(indexBucket).Get(id))
	if versions := tx.Bucket(versionsBucket); versions != nil {
		if own := versions.Get(join(id, reader[:])); own != nil {
			return digest.Sum("slice version", versions.Get(join(id, make([]byte, len(reader)))), own)
		}
		copy(version[:], versions.Get(id))
	}
	return version
}
