package recordnode

import (
	"cmp"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/record"
)

// versionsBucket is made by the first commit that needs it. A record that has no
// row in it has no stamps, so its digest in the index is its version.
var versionsBucket = []byte("versions")

func (t *txn) putVersion(set *record.Set) {
	id, version := set.ID(), set.Version()
	if _, err := t.tx.CreateBucketIfNotExists(versionsBucket); err != nil {
		t.err = cmp.Or(t.err, err)
		return
	}
	t.put(versionsBucket, id[:], version[:])
}

// versionIn returns [record.Set.Version] of a delivery.
func versionIn(tx *bolt.Tx, id []byte) (version digest.Hash) {
	copy(version[:], tx.Bucket(indexBucket).Get(id))
	if versions := tx.Bucket(versionsBucket); versions != nil {
		copy(version[:], versions.Get(id))
	}
	return version
}
