package recordnode

import (
	"bytes"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
)

// versionsBucket is made by the first commit that needs it. A record that has no
// row in it has no stamps, so its digest in the index is its version.
var versionsBucket = []byte("versions")

// versions are a delivery's rows. A recipient's version is of two: that of the zero id, which all share, and its own.
type versions struct {
	whole  digest.Hash
	slices map[identity.ID]digest.Hash
}

func versionsOf(set, before *record.Set, whole record.Outcome) versions {
	common, rows := set.SliceVersions(before, whole)
	if len(rows) > 0 {
		rows[identity.ID{}] = common
	}
	return versions{set.Version(), rows}
}

func (t *txn) putVersions(id delivery.ID, v versions) {
	t.put(versionsBucket, id[:], v.whole[:])
	for reader, row := range v.slices {
		if key := join(id[:], reader[:]); !bytes.Equal(get(t.tx, versionsBucket, key), row[:]) {
			t.put(versionsBucket, key, row[:])
		}
	}
}

// versionIn returns [record.Set.Version] of what reader may see of a delivery.
func versionIn(tx *bolt.Tx, id []byte, reader identity.ID) (version digest.Hash) {
	if own := get(tx, versionsBucket, join(id, reader[:])); own != nil {
		var common, mine digest.Hash
		copy(common[:], get(tx, versionsBucket, join(id, make([]byte, len(reader)))))
		copy(mine[:], own)
		return record.SliceVersion(common, mine)
	}
	if copy(version[:], get(tx, versionsBucket, id)) == 0 {
		copy(version[:], tx.Bucket(indexBucket).Get(id))
	}
	return version
}
