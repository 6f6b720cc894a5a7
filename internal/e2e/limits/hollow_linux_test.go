package limits

import (
	"cmp"
	"encoding/binary"
	"math"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	bolt "go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/system/wait"
)

// Ten years of signed statements take 150 GB. So most of a long past is hollow: the stores get all its
// rows, with keys of the true length, but only those of the index have values. A command that walks
// through such rows shows it in the pages that it touches, and one that decodes any of them fails.
// The buckets and the checksums are those of docs/formats.md.
var hollowRows = []struct {
	bucket               string
	keyBytes, valueBytes int
	perJoin, perDelivery int
}{
	{"index", 32, 32, 1, 1},
	{"standings", 32, 0, 1, 0},
	{"draws", 16, 0, 1, 0},
	{"claims", 16, 0, 1, 0},
	{"members", 48, 0, 1, 0},
	{"packs", 32, 0, 0, 1},
	{"prints", 32, 0, 0, 1},
	{"notes", 32, 0, 0, 1},
	{"releases", 32, 0, 0, 1},
	{"roots", 32, 0, 0, 1},
	{"versions", 64, 0, 0, 3},
	{"parties", 64, 0, 0, 2},
	{"attachments", 64, 0, 0, 3},
}

// scrubParts make one pass of a node's scrub.
const scrubParts = 256

// growHollow adds a past to every store. It returns once the nodes have read it all, as they do after each start.
func (n *network) growHollow(t *testing.T, a age) {
	nodes := n.Records()
	var paths []string
	var heads []head
	for _, node := range nodes {
		paths = append(paths, storeMapping(t, node).path)
		ct.Check(t, node.Kill())
		editStore(t, paths[len(paths)-1], func(db *bolt.DB) error {
			return db.View(func(tx *bolt.Tx) error {
				h, err := codec.Decode[head](tx.Bucket([]byte("meta")).Get([]byte("head")))
				heads = append(heads, h)
				return err
			})
		})
	}
	editStore(t, paths[0], func(db *bolt.DB) (err error) {
		for _, rows := range hollowRows {
			err = cmp.Or(err, addRows(db, rows.bucket, rows.keyBytes, rows.valueBytes, rows.perJoin*a.joins+rows.perDelivery*a.deliveries))
		}
		return err
	})
	for i, path := range paths {
		if i > 0 {
			ct.Check(t, exec.CommandContext(t.Context(), "cp", paths[0], path).Run())
		}
		editStore(t, path, heads[i].write)
	}
	t.Logf("each store has %d MB", ct.Must(os.Stat(paths[0]))(t).Size()/1e6)
	for _, node := range nodes {
		node.Command = append(node.Command, "--verbose")
		ct.Check(t, node.Restart(t.Context()))
	}
	for _, path := range paths {
		prefetch(t, path)
	}
	for _, node := range nodes {
		for scrubbed(t, node) <= scrubParts {
			if ct.Check(t, wait.Sleep(t.Context(), time.Second)); !node.Alive() {
				t.Fatalf("%s has stopped:\n%s", node.Name, node.LogTail(2000))
			}
		}
	}
}

// prefetch spares a scrub one seek for each page. A plain read would cache the file in large
// blocks, each of which then counts as touched whole.
func prefetch(t *testing.T, path string) {
	const step = 128 << 10 // which the kernel reads in full
	file := ct.Must(os.Open(path))(t)
	defer file.Close()
	for at, size := int64(0), ct.Must(file.Stat())(t).Size(); at < size; at += step {
		ct.Check(t, unix.Fadvise(int(file.Fd()), at, step, unix.FADV_WILLNEED))
	}
}

// scrubbed counts the parts of its store that a verbose node has begun to scrub.
func scrubbed(t *testing.T, nodes ...*cluster.Node) (parts int) {
	for _, node := range nodes {
		parts += strings.Count(string(ct.Must(os.ReadFile(node.LogFile()))(t)), "scrubbing a part of the store")
	}
	return parts
}

func editStore(t *testing.T, path string, edit func(*bolt.DB) error) {
	db := ct.Must(bolt.Open(path, 0o600, &bolt.Options{NoSync: true, FreelistType: bolt.FreelistMapType}))(t)
	ct.Check(t, cmp.Or(edit(db), db.Close()))
}

// addRows spreads so many rows evenly over all keys.
func addRows(db *bolt.DB, name string, keyBytes, valueBytes, count int) (err error) {
	const perCommit = 200_000
	value := make([]byte, valueBytes)
	for first := 0; first < count && err == nil; first += perCommit {
		err = db.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists([]byte(name))
			if err != nil {
				return err
			}
			bucket.FillPercent = 1
			for i := first; i < min(first+perCommit, count) && err == nil; i++ {
				key := make([]byte, keyBytes)
				binary.BigEndian.PutUint64(key, 1+uint64(i)*(math.MaxUint64/uint64(count)))
				if valueBytes > 0 {
					err = putRow(tx, name, key, value)
				} else { // which has no checksum
					err = bucket.Put(key, value)
				}
			}
			return err
		})
	}
	return err
}

// A head says whose store it is. If it does not name the last commit, the node verifies every row.
type head struct {
	Format         int
	Network, Node  identity.ID
	Clock          time.Duration
	Commit, Survey int
}

func (h head) write(db *bolt.DB) error {
	return db.Update(func(tx *bolt.Tx) error {
		h.Commit = tx.ID()
		return putRow(tx, "meta", []byte("head"), codec.Encode(h))
	})
}

// putRow keeps the row's checksum right.
func putRow(tx *bolt.Tx, name string, key, value []byte) error {
	bucket, checks, place := tx.Bucket([]byte(name)), tx.Bucket([]byte("checks")), append([]byte{key[0]}, name...)
	var sum [8]byte
	copy(sum[:], checks.Get(place))
	for _, version := range [][]byte{bucket.Get(key), value} {
		if len(version) > 0 {
			row := xxhash.NewWithSeed(xxhash.Sum64(key))
			_, _ = row.Write(version) // it never fails
			binary.BigEndian.PutUint64(sum[:], binary.BigEndian.Uint64(sum[:])^row.Sum64())
		}
	}
	return cmp.Or(bucket.Put(key, value), checks.Put(place, sum[:]))
}
