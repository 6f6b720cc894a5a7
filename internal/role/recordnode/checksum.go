package recordnode

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"

	"github.com/cespare/xxhash/v2"
	bolt "go.etcd.io/bbolt"
)

// checksBucket has a checksum for each bucket's rows that start with the same byte: the
// XOR of their hashes. bbolt keeps none of its own. A write takes out the hash of the row
// as it finds it, so damage still shows after the row is overwritten.
var checksBucket = []byte("checks")

// A tally has changes to checksums, by their keys: the rows' first byte, and their bucket's name.
type tally map[string]uint64

// flip adds a row to its checksum, or takes it out, which with XOR is the same.
func (c tally) flip(name, key, value []byte) {
	if len(value) > 0 {
		c[string(key[:1])+string(name)] ^= rowSum(key, value)
	}
}

func rowSum(key, value []byte) uint64 {
	var sum xxhash.Digest
	sum.ResetWithSeed(xxhash.Sum64(key))
	_, _ = sum.Write(value) // it never fails
	return sum.Sum64()
}

func checksumOf(value []byte) uint64 {
	var sum [8]byte
	copy(sum[:], value)
	return binary.BigEndian.Uint64(sum[:])
}

// putChecks must be a commit's last write.
func (t *txn) putChecks() error {
	bucket, err := t.tx.CreateBucketIfNotExists(checksBucket)
	if err != nil {
		return err
	}
	for key, change := range t.checks {
		t.store.touched.note(checksBucket, []byte(key))
		switch sum := checksumOf(bucket.Get([]byte(key))) ^ change; {
		case change == 0:
		case sum == 0:
			err = cmp.Or(err, bucket.Delete([]byte(key)))
		default:
			err = cmp.Or(err, bucket.Put([]byte(key), binary.BigEndian.AppendUint64(nil, sum)))
		}
	}
	return err
}

// mismatches returns by how much the checksums of the rows that start with first are off.
// Later commits don't change that.
func mismatches(tx *bolt.Tx, first byte) tally {
	off, prefix := tally{}, []byte{first}
	_ = tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		var sum uint64
		cursor := bucket.Cursor()
		for key, value := cursor.Seek(prefix); bytes.HasPrefix(key, prefix); key, value = cursor.Next() {
			if bytes.Equal(name, checksBucket) {
				off[string(key)] ^= checksumOf(value)
			} else if len(value) > 0 {
				sum ^= rowSum(key, value)
			}
		}
		off[string(prefix)+string(name)] ^= sum
		return nil
	})
	maps.DeleteFunc(off, func(_ string, by uint64) bool { return by == 0 })
	return off
}

func checkRows(tx *bolt.Tx, first byte) error {
	for key := range mismatches(tx, first) {
		return fmt.Errorf("%w: rows of %q fail their checksum", errDamaged, key[1:])
	}
	return nil
}

// damaged returns an error about damage to the store. It keeps only the text of cause, since the fault is this
// node's whatever the cause's class.
func damaged(what string, cause error) error {
	return fmt.Errorf("%w: %s: %s", errDamaged, what, cause.Error())
}
