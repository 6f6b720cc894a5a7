// Package stored checks that this build opens what earlier releases stored.
package stored

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

var add = flag.String("add", "", "write testdata/`NAME`.zip with this build; never change or remove one of a release")

// shape is that of every stored network. All of its keys are made for this test.
var shape = cluster.Options{Relays: 3, Records: 5, Users: []string{"alice", "bob", "carol"}}

var files = map[string]string{"notes.txt": "final grade\n", "frames/0001.dpx": strings.Repeat("frame one ", 900), "empty": ""}

// An index is stored beside the network.
type index struct {
	Addrs              map[string]string // by node
	Delivered, Waiting string            // deliveries from alice to bob
}

func TestMain(m *testing.M) { ct.Main(m) }

func TestReleasedDataOpens(t *testing.T) {
	ct.Quick(t)
	if *add != "" {
		store(t, filepath.Join("testdata", *add+".zip"))
	}
	archives := ct.Must(filepath.Glob("testdata/*.zip"))(t)
	ct.Check(t, ct.Want("there is stored data", len(archives) > 0, true))
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c, stored := restore(t, archive)
			alice := c.User("alice")
			proof := c.Operator().JSON(t.Context(), "verify", filepath.Join(c.Dir, "delivered.proof"), "--network", c.NetworkFile)
			ct.Check(t, ct.Want("the proof", ct.Must(cluster.Last[cluster.Status](proof))(t).State, "delivered"))
			awaitCopies(t, alice, stored.Waiting)
			ct.Check(t, ct.Want("the ended delivery", ct.Must(alice.Status(t.Context(), stored.Delivered))(t).State, "delivered"))
			ct.Check(t, alice.Run(t.Context(), "add", stored.Waiting, "--to", "carol").Err())
			for _, name := range []string{"bob", "carol"} {
				receivesReel(t, c.User(name), stored.Waiting)
			}
		})
	}
}

func awaitCopies(t *testing.T, sender *cluster.User, delivery string) {
	t.Helper()
	ct.Eventually(t, time.Minute, func() error {
		custody, err := sender.Custody(t.Context(), delivery)
		if err != nil {
			return err
		}
		return ct.Want("copies", custody.MinCopies, 3)
	})
}

func writeReel(t *testing.T, dir string) {
	t.Helper()
	for file, content := range files {
		write(t, filepath.Join(dir, file), []byte(content))
	}
}

func receivesReel(t *testing.T, user *cluster.User, deliveryOrLink string) {
	t.Helper()
	got := ct.Must(user.Receive(t.Context(), deliveryOrLink, t.TempDir(), "--timeout", "2m"))(t)
	for file, want := range files {
		ct.Check(t, ct.Want(file, string(ct.Must(os.ReadFile(filepath.Join(got.Path, file)))(t)), want))
	}
}

// restore starts a network of the stored shape only for its free ports, and then
// puts the stored files in place of its own.
func restore(t *testing.T, archive string) (*cluster.Cluster, index) {
	t.Helper()
	stored := ct.Must(zip.OpenReader(archive))(t)
	defer stored.Close()
	var idx index
	ct.Check(t, json.Unmarshal(ct.Must(fs.ReadFile(stored, "index.json"))(t), &idx))
	c := startEmptied(t)
	unpack(t, stored, c.Dir)
	var moves []string
	for _, node := range c.Nodes() {
		moves = append(moves, idx.Addrs[node.Name], node.Addr)
	}
	moveAddrs(t, c.Dir, moves)
	restartAll(t, c)
	return c, idx
}

// store makes a network with one ended delivery and one that waits, and saves it.
func store(t *testing.T, archive string) {
	t.Helper()
	c, source := ct.Start(t, shape), filepath.Join(t.TempDir(), "reel")
	writeReel(t, source)
	alice, idx := c.User("alice"), index{Addrs: map[string]string{}}
	idx.Delivered = ct.Must(alice.Send(t.Context(), source, "bob"))(t).Delivery
	ct.Must(c.User("bob").Receive(t.Context(), idx.Delivered, t.TempDir()))(t)
	idx.Waiting = ct.Must(alice.Send(t.Context(), source, "bob", "--title", "Reel 1"))(t).Delivery
	ct.Check(t, alice.Run(t.Context(), "proof", idx.Delivered, "--out", filepath.Join(c.Dir, "delivered.proof")).Err())
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
		idx.Addrs[node.Name] = node.Addr
	}
	write(t, filepath.Join(c.Dir, "index.json"), ct.Must(json.Marshal(idx))(t))
	pack(t, c.Dir, archive)
}
