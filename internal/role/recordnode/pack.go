package recordnode

import (
	"bytes"
	"compress/flate"
	"io"
	"slices"
	"sync"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/record"
)

// packsBucket holds, in one compressed row, the entries that a delivery of format 2 had at its release. They
// compress well, since they repeat a few keys and one id. Later entries get rows of their own, so nothing is
// packed twice. The first write creates the bucket.
var packsBucket = []byte("packs")

var (
	packers   = sync.Pool{New: func() any { w, _ := flate.NewWriter(nil, flate.BestSpeed); return w }}
	unpackers = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

func pack(encoded []byte) []byte {
	w := packers.Get().(*flate.Writer)
	defer packers.Put(w)
	packed := bytes.NewBuffer(make([]byte, 0, len(encoded)/2))
	w.Reset(packed)
	_, _ = w.Write(encoded) // a buffer takes all
	_ = w.Close()
	return packed.Bytes()
}

func unpack(packed []byte) ([]record.Entry, error) {
	r := unpackers.Get().(io.ReadCloser)
	defer unpackers.Put(r)
	_ = r.(flate.Resetter).Reset(bytes.NewReader(packed), nil) // it never fails
	encoded := bytes.NewBuffer(make([]byte, 0, 3*len(packed)))
	if _, err := encoded.ReadFrom(r); err != nil {
		return nil, err
	}
	return codec.Decode[[]record.Entry](encoded.Bytes())
}

// putPack replaces a delivery's rows of entries.
func (t *txn) putPack(id delivery.ID, packed []byte) {
	var rows [][]byte
	for slot := range scan(t.tx.Bucket(entriesBucket), id[:], nil) {
		rows = append(rows, join(id[:], slot))
	}
	for _, key := range slices.Backward(rows) {
		t.remove(entriesBucket, key)
	}
	t.put(packsBucket, id[:], packed)
}

// entriesIn returns a delivery's entries, perhaps with some that others have outdated.
func entriesIn(tx *bolt.Tx, id delivery.ID) (entries []record.Entry, err error) {
	if packed := get(tx, packsBucket, id[:]); packed != nil {
		if entries, err = unpack(packed); err != nil {
			return nil, err
		}
	}
	for _, value := range scan(tx.Bucket(entriesBucket), id[:], nil) {
		e, err := codec.Decode[record.Entry](value)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
	}
	return entries, nil
}
