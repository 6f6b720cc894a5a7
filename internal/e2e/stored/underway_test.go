package stored

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/system/disk"
)

var addUnderWay = flag.String("add-under-way", "", "write testdata/under-way/`NAME`.zip with this build; never change or remove one of a release")

// An epoch and a link name addresses under a signature, and a half-done transfer names its
// path. So these networks always run at the same ports, below those of `baton dev`, and in the same folder.
const (
	guardPort   = 9600
	desk        = "/tmp/baton-stored-desk"
	stepTimeout = 2 * time.Minute
)

// A workIndex is stored beside a network with work under way.
type workIndex struct {
	Proved                 string // delivered in the first epoch; its proof has the files
	Houses                 string // to a team of bob and carol, to a link that North has used, and to one that is unused
	UnusedLink             string
	HalfSent, HalfReceived string // from alice to bob

	// Only the archives of b613c1b and later have these.
	Revoked      string // from alice to bob and carol, who is revoked
	Told, Untold string // from carol to alice, whose watch has received both; its hook has failed on the events of Untold
	Awaited      string // from carol to bob, who has signed; the hook of carol's `status --wait` has failed on its events
}

var (
	reel, halfSent = filepath.Join(desk, "reel"), filepath.Join(desk, "half-sent")
	halfReceived   = filepath.Join(desk, "half-received")
	ingest         = filepath.Join(desk, "ingest")
	roughCut       = filepath.Join(desk, "rough-cut")
)

const halfDoneBytes = 600_000

func TestReleasedWorkGoesOn(t *testing.T) {
	ct.Quick(t)
	if *addUnderWay != "" {
		t.Run("store", func(t *testing.T) { storeWork(t, filepath.Join("testdata", "under-way", *addUnderWay+".zip")) })
	}
	archives := ct.Must(filepath.Glob("testdata/under-way/*.zip"))(t)
	ct.Check(t, ct.Want("there is stored data", len(archives) > 0, true))
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			c, stored := restoreAtDesk[workIndex](t, archive, ingest, watched)
			alice, bob := c.User("alice"), c.User("bob")
			for _, id := range []string{stored.Houses, stored.HalfReceived} {
				awaitCopies(t, alice, id)
			}
			awaitSecondEpoch(t, c)
			provesWithFiles(t, c, filepath.Join(c.Dir, "files.proof"))
			provesAfresh(t, c, archive, stored.Proved)

			receivesReel(t, c.User("carol"), stored.Houses)
			receivesReel(t, stranger(c, "north"), stored.Houses)
			receivesReel(t, stranger(c, "south"), stored.UnusedLink)
			ct.Check(t, ct.Want("the houses' delivery", ct.Must(alice.Status(t.Context(), stored.Houses))(t).State, "delivered"))

			sent := ct.Must(alice.Send(t.Context(), halfSent, "bob", "--timeout", stepTimeout.String()))(t)
			ct.Check(t, ct.Want("the resumed send", sent.Delivery, stored.HalfSent))
			sameFile(t, ct.Must(bob.Receive(t.Context(), sent.Delivery, t.TempDir(), "--timeout", stepTimeout.String()))(t).Path, halfSent)
			fresh := filepath.Join(t.TempDir(), "proof")
			ct.Check(t, alice.Run(t.Context(), "proof", sent.Delivery, "--with-files", "--out", fresh).Err())
			ct.Check(t, c.Operator().Run(t.Context(), "verify", fresh, "--network", c.NetworkFile, "--files", halfSent).Err())

			got := ct.Must(bob.Receive(t.Context(), stored.HalfReceived, ingest, "--timeout", stepTimeout.String()))(t)
			sameFile(t, got.Path, halfReceived)
			ct.Check(t, ct.Want(fmt.Sprintf("%d bytes fetched of %d are fewer than all", got.ReceivedBytes, got.Bytes), got.ReceivedBytes < got.Bytes, true))

			if stored.Revoked != "" {
				revocationStands(t, c, stored)
				hooksCatchUp(t, c, archive, stored)
			}
		})
	}
}

// revocationStands repeats a send from which carol was revoked, and checks that she still gets nothing.
func revocationStands(t *testing.T, c *cluster.Cluster, stored workIndex) {
	t.Helper()
	alice, carol := c.User("alice"), c.User("carol")
	awaitCopies(t, alice, stored.Revoked)
	before := len(ct.Must(alice.Sent(t.Context()))(t))
	refusesAPart := func() {
		t.Helper()
		ct.Fails(t, alice.Run(t.Context(), "send", filepath.Join(roughCut, "frames"), "--to", "carol"), 1, "you have revoked carol in delivery "+stored.Revoked[:12])
	}
	refusesAPart()       // by the package's name
	defer refusesAPart() // and by its path, once the repeated send has migrated the journal
	again := alice.Run(t.Context(), "send", roughCut, "--to", "bob", "--to", "carol", "--timeout", stepTimeout.String())
	ct.Check(t, ct.Want("the repeated send names the stored delivery", strings.Contains(again.Stdout+again.Stderr, stored.Revoked[:12]), true))
	ct.Check(t, ct.Want("alice's deliveries", len(ct.Must(alice.Sent(t.Context()))(t)), before))
	carol.ID = ct.Must(cluster.Last[struct{ ID string }](carol.JSON(t.Context(), "id")))(t).ID // that of the stored home
	ct.Check(t, ct.Want("carol", ct.Must(alice.Status(t.Context(), stored.Revoked))(t).Of(carol), "revoked"))
	ct.Fails(t, carol.Run(t.Context(), "receive", stored.Revoked, "--out", t.TempDir(), "--timeout", stepTimeout.String()), 3)
	receivesReel(t, c.User("bob"), stored.Revoked)
}

func provesWithFiles(t *testing.T, c *cluster.Cluster, proof string) {
	t.Helper()
	verified := c.Operator().JSON(t.Context(), "verify", proof, "--network", c.NetworkFile, "--files", reel)
	ct.Check(t, ct.Want("what is proved", ct.Must(cluster.Last[cluster.Status](verified))(t).State, "delivered"))
}

func sameFile(t *testing.T, got, want string) {
	t.Helper()
	ct.Check(t, ct.Want(got+" is what was sent", slices.Equal(ct.Must(os.ReadFile(got))(t), ct.Must(os.ReadFile(want))(t)), true))
}

func stranger(c *cluster.Cluster, name string) *cluster.User {
	return &cluster.User{Binary: c.Binary, Home: filepath.Join(c.Dir, "users", name)}
}

// takeDesk waits until no other run has the fixed ports and folder, and writes the senders' files there.
func takeDesk(t *testing.T) {
	t.Helper()
	ct.Eventually(t, 5*stepTimeout, func() error { // a run with ports of its own may share the folder
		unlock, err := disk.Lock(desk+".lock", "a test")
		if err == nil {
			t.Cleanup(unlock)
		}
		return err
	})
	ct.Eventually(t, 5*stepTimeout, func() error {
		guard, err := new(net.ListenConfig).Listen(t.Context(), "tcp", fmt.Sprint("127.0.0.1:", guardPort))
		if err == nil {
			t.Cleanup(func() { ct.Check(t, errors.Join(os.RemoveAll(desk), guard.Close())) })
		}
		return err
	})
	ct.Check(t, os.RemoveAll(desk))
	writeReel(t, reel)
	ct.Check(t, sample.File(halfSent, halfDoneBytes, 1))
	ct.Check(t, sample.File(halfReceived, halfDoneBytes, 2))
	writeReel(t, roughCut)
	ct.Check(t, os.WriteFile(hook, []byte(hookScript), 0o700))
}

// fixAddrs gives stopped nodes their fixed ports, and returns the moves.
func fixAddrs(c *cluster.Cluster) (moves []string) {
	for i, node := range c.Nodes() {
		fixed := fmt.Sprint("127.0.0.1:", guardPort+1+i)
		moves, node.Addr = append(moves, node.Addr, fixed), fixed
	}
	return moves
}

// startAtDesk starts a new network at the fixed ports.
func startAtDesk(t *testing.T) *cluster.Cluster {
	t.Helper()
	takeDesk(t)
	c := ct.Start(t, shape)
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
	}
	moveAddrs(t, c.Dir, fixAddrs(c))
	restartAll(t, c)
	return c
}

// restoreAtDesk starts a stored network at the fixed ports, and puts back those of folders that were stored with it.
func restoreAtDesk[Index workIndex | versionsIndex | choicesIndex | unattendedIndex](t *testing.T, archive string, folders ...string) (*cluster.Cluster, Index) {
	t.Helper()
	takeDesk(t)
	stored := ct.Must(zip.OpenReader(archive))(t)
	defer stored.Close()
	var idx Index
	ct.Check(t, json.Unmarshal(ct.Must(fs.ReadFile(stored, "index.json"))(t), &idx))
	c := startEmptied(t)
	fixAddrs(c)
	unpack(t, stored, c.Dir)
	for _, folder := range folders {
		if _, err := fs.Stat(stored, filepath.Base(folder)); err == nil {
			unpack(t, ct.Must(fs.Sub(stored, filepath.Base(folder)))(t), folder)
		}
	}
	restartAll(t, c)
	return c, idx
}

// storeAtDesk stops a network, and saves it with its index and with folders of the desk.
func storeAtDesk[Index workIndex | versionsIndex | choicesIndex | unattendedIndex](t *testing.T, c *cluster.Cluster, archive string, idx Index, folders ...string) {
	t.Helper()
	for _, node := range c.Nodes() {
		ct.Check(t, node.Kill())
	}
	for _, folder := range folders {
		unpack(t, os.DirFS(folder), filepath.Join(c.Dir, filepath.Base(folder)))
	}
	write(t, filepath.Join(c.Dir, "index.json"), ct.Must(json.Marshal(idx))(t))
	pack(t, c.Dir, archive)
}

func storeWork(t *testing.T, archive string) {
	t.Helper()
	c := startAtDesk(t)
	alice, bob := c.User("alice"), c.User("bob")
	idx := workIndex{Proved: ct.Must(alice.Send(t.Context(), reel, "bob", "--title", "Reel 1"))(t).Delivery}
	receivesReel(t, bob, idx.Proved)
	ct.Check(t, alice.Run(t.Context(), "proof", idx.Proved, "--with-files", "--out", filepath.Join(c.Dir, "files.proof")).Err())
	replaceRootKey(t, c)

	houses := ct.Must(cluster.Last[struct {
		Delivery string
		Links    []struct{ Name, Link string }
	}](alice.JSON(t.Context(), "send", reel, "--to-any", "Post=bob,carol", "--to-link", "North", "--to-link", "South")))(t)
	idx.Houses, idx.UnusedLink = houses.Delivery, houses.Links[1].Link
	receivesReel(t, stranger(c, "north"), houses.Links[0].Link)

	idx.Revoked = ct.Must(alice.Send(t.Context(), roughCut, "bob", "--to", "carol"))(t).Delivery
	ct.Check(t, alice.Run(t.Context(), "revoke", idx.Revoked, "--to", "carol").Err())
	leaveEvents(t, c, &idx)

	idx.HalfReceived = ct.Must(alice.Send(t.Context(), halfReceived, "bob"))(t).Delivery
	killHalfway(t, bob, idx.HalfReceived, "--out", ingest)
	idx.HalfSent = killUpload(t, c, halfSent, "--to", "bob")
	storeAtDesk(t, c, archive, idx, ingest, watched)
}

// replaceRootKey begins the network's second epoch.
func replaceRootKey(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	ct.Check(t, c.Operator().Run(t.Context(), "network", "change", "--dir", c.Dir, "--new-key").Err())
	for _, node := range c.Records()[:3] {
		ct.Check(t, c.Operator().Run(t.Context(), "record", "approve", "--dir", node.Dir, filepath.Join(c.Dir, "next.json")).Err())
	}
	awaitSecondEpoch(t, c)
}

func awaitSecondEpoch(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), stepTimeout)
	defer cancel()
	ct.Check(t, ct.Want("the second epoch serves", c.Operator().AwaitEpoch(ctx, c.Dir, 1), true))
}

// killHalfway starts a slow receive, and kills it when it has about half of the data.
func killHalfway(t *testing.T, user *cluster.User, args ...string) {
	t.Helper()
	receiving := user.Start(t.Context(), append([]string{"receive", "--limit", "40kB"}, args...)...)
	ct.Eventually(t, stepTimeout, func() error {
		return ct.Want("half has arrived", regexp.MustCompile(`receiving [4-7]\d%`).MatchString(receiving.Stderr()), true)
	})
	ct.Fails(t, receiving.Kill(), -1)
}

// killUpload starts a slow send of alice's, kills it when a relay has signed for some lots, and returns its delivery.
func killUpload(t *testing.T, c *cluster.Cluster, args ...string) (delivery string) {
	t.Helper()
	alice := c.User("alice")
	sending := alice.Start(t.Context(), append([]string{"send", "--limit", "40kB"}, args...)...)
	ct.Eventually(t, stepTimeout, func() error {
		for _, listed := range ct.Must(alice.Sent(t.Context()))(t) {
			if listed.State == "uploading" {
				delivery = listed.Delivery
				return ct.Want("a relay has signed for some lots", len(c.Relays()[0].Files(delivery+"-*.lot")) > 2, true)
			}
		}
		return errors.New("no upload is on record")
	})
	ct.Fails(t, sending.Kill(), -1)
	return delivery
}
