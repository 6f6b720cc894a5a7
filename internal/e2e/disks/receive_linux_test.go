package disks

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// frameText fills the files of a reel, so that a disk can tell their blocks.
const frameText = "a frame of film "

func reel(t *testing.T, files, fileBytes int) (string, sample.Manifest) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "the-reel")
	ct.Check(t, os.Mkdir(dir, 0o700))
	for i := range files {
		content := bytes.Repeat(fmt.Appendf(nil, "%s%d", frameText, i), fileBytes/len(frameText))[:fileBytes]
		ct.Check(t, os.WriteFile(filepath.Join(dir, fmt.Sprintf("frame-%04d.dpx", i)), content, 0o600))
	}
	return dir, ct.Must(sample.Describe(dir))(t)
}

func smallNetwork(t *testing.T) *cluster.Cluster {
	t.Helper()
	return ct.Start(t, cluster.Options{Relays: 3, Records: 1})
}

// receiveAtLast reruns a receive on a repaired disk. An error that the system has
// kept from the failure may end one more run.
func receiveAtLast(t *testing.T, user *cluster.User, id, out string, flags ...string) cluster.Transfer {
	t.Helper()
	got, err := user.Receive(t.Context(), id, out, flags...)
	if err != nil {
		t.Log(err)
		got = ct.Must(user.Receive(t.Context(), id, out, flags...))(t)
	}
	return got
}

func TestAReceiveThatIsRerunAfterAFailedSyncSignsOnlyForWhatIsOnTheDevice(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		kind             baddisk.Kind
		files, fileBytes int
		failing          string
	}{
		"contents on ext4":    {baddisk.Ext4, 5, 300_000, frameText},
		"contents on xfs":     {baddisk.XFS, 5, 300_000, frameText},
		"contents on btrfs":   {baddisk.Btrfs, 5, 300_000, frameText},
		"zeros at the end":    {baddisk.XFS, 1, 3_000_000, frameText},
		"many files":          {baddisk.Ext4, 400, 5_000, frameText},
		"a large file":        {baddisk.Ext4, 1, 5_000_001, frameText},
		"the names of files":  {baddisk.NoJournal, 200, 5_000, "frame-0003.dpx"},
		"the package's place": {baddisk.NoJournal, 5, 5_000, "next-to-the-package"},
		"with a user's file":  {baddisk.NoJournal, 5, 5_000, "next-to-the-package"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, c := baddisk.New(t, scene.kind), smallNetwork(t)
			path, want := reel(t, scene.files, scene.fileBytes)
			if file := filepath.Join(path, "frame-0000.dpx"); name == "zeros at the end" {
				edit(t, file, func(p []byte) []byte { clear(p[1000:]); return p })
				want = ct.Must(sample.Describe(path))(t)
			}
			id, bob, out := send(t, c, path), c.User("bob"), filepath.Join(d.Dir, "in")
			ct.Check(t, baddisk.Run("mkdir", "-p", filepath.Join(out, "next-to-the-package")))
			ct.Check(t, baddisk.Run("sync", "-f", out))
			d.Fail(baddisk.Holding(scene.failing))
			if scene.failing == "next-to-the-package" { // only the rename is lost
				d.Fail(func(p []byte) bool { return baddisk.Holding(scene.failing)(p) && baddisk.Holding("the-reel")(p) })
			}
			ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out), 5, "input/output error")
			_ = baddisk.Run("sync", "-f", out) // all that is pending fails too
			d.StopFailing()
			mine := filepath.Join(out, "the-reel", "notes")
			if name == "with a user's file" {
				ct.Check(t, os.WriteFile(mine, nil, 0o600))
			}
			got := receiveAtLast(t, bob, id, out)
			d.PowerCut()
			if name == "with a user's file" {
				ct.Check(t, os.Remove(mine))
			}
			ct.Check(t, want.Check(got.Path))
		})
	}
}

func TestASendThatIsRerunAfterItsJournalFailedGoesOn(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
	alice := c.User("alice")
	ct.Check(t, baddisk.Run("mv", alice.Home, filepath.Join(d.Dir, "home")))
	ct.Check(t, baddisk.Run("sync", "-f", d.Dir))
	alice.Home = filepath.Join(d.Dir, "home")
	d.Fail(func(p []byte) bool { // hashes fill a block's start, and have no text among them
		return len(slices.Compact(slices.Sorted(slices.Values(p[:256])))) > 140 && !baddisk.Holding("Listing")(p)
	})
	path, want := ct.Package(t, 0, 20<<20, 6)
	ct.Fails(t, alice.Run(t.Context(), "send", path, "--to", "bob"), 5, "hashes", "input/output error")
	d.StopFailing()
	id := send(t, c, path)
	ct.Check(t, ct.Want("the deliveries", len(ct.Must(alice.Sent(t.Context()))(t)), 1))
	ct.Receive(t, c.User("bob"), id, want)
}

// copyBadly copies a folder to a disk whose cache then holds it, and whose device does not.
func copyBadly(t *testing.T, d *baddisk.Disk, path string) string {
	t.Helper()
	d.Fail(baddisk.Holding(frameText))
	ct.Check(t, baddisk.Run("cp", "-r", path, d.Dir))
	if baddisk.Run("sync", "-f", d.Dir) == nil {
		t.Fatal("the copy was synced")
	}
	copied := filepath.Join(d.Dir, filepath.Base(path))
	for _, file := range ct.Must(filepath.Glob(filepath.Join(copied, "*")))(t) {
		_ = baddisk.Run("sync", file) // the system reports each failure only once
	}
	d.StopFailing()
	return copied
}

func TestFilesThatAreRightOnlyInTheCacheAreNotSignedFor(t *testing.T) {
	t.Parallel()
	path, want := reel(t, 3, 300_000)
	for name, try := range map[string]func(t *testing.T, bob *cluster.User, id, copied string){
		"all are there": func(t *testing.T, bob *cluster.User, id, copied string) {
			ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", filepath.Dir(copied)), 5, "frame-000")
		},
		"some are there": func(t *testing.T, bob *cluster.User, id, copied string) {
			ct.Check(t, baddisk.Run("rm", filepath.Join(copied, "frame-0000.dpx")))
			ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", filepath.Dir(copied)), 5, "frame-000")
		},
		"they are checked": func(t *testing.T, bob *cluster.User, id, copied string) {
			ct.Receive(t, bob, id, want)
			run := bob.Run(t.Context(), "check", id, copied)
			ct.Fails(t, run, max(run.Code, 4), "frame-000") // some kernels give zeros, and some an error
		},
		"a player keeps them in the cache": func(t *testing.T, bob *cluster.User, id, copied string) {
			for _, name := range ct.Must(filepath.Glob(filepath.Join(copied, "*")))(t) {
				file := ct.Must(os.Open(name))(t)
				defer file.Close()
				mapped := ct.Must(unix.Mmap(int(file.Fd()), 0, 300_000, unix.PROT_READ, unix.MAP_SHARED|unix.MAP_POPULATE))(t)
				defer func() { ct.Check(t, unix.Munmap(mapped)) }()
			}
			ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", filepath.Dir(copied)), 5, "never reached the disk")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
			id := send(t, c, path, "--keep", "1h")
			try(t, c.User("bob"), id, copyBadly(t, d, path))
			got := receiveAtLast(t, c.User("bob"), id, d.Dir, "--overwrite")
			d.PowerCut()
			ct.Check(t, want.Check(got.Path))
		})
	}
}

func TestARerunDoesNotTakeAnAbsentDriveForAFreshStart(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
	path, want := ct.Package(t, 4, 12<<20, 1)
	id, bob, out := send(t, c, path, "--keep", "1h"), c.User("bob"), filepath.Join(d.Dir, "in")
	refused := func() {
		t.Helper()
		d.Unplug()
		ct.Fails(t, bob.Run(t.Context(), "receive", id, "--out", out), 5, d.Dir, "not mounted")
		ct.Check(t, ct.Want("the entries in the mount point", len(ct.Must(os.ReadDir(d.Dir))(t)), 0))
		d.Plug()
	}
	running, _ := startReceiving(t, bob, id, out)
	running.Kill()
	refused()
	ct.Check(t, want.Check(ct.Must(bob.Receive(t.Context(), id, out))(t).Path))
	refused()

	// Neither another place, nor a download that was deleted, is held up.
	ct.Check(t, baddisk.Run("rm", "-r", out))
	ct.Check(t, want.Check(ct.Must(bob.Receive(t.Context(), id, out))(t).Path))
	d.Unplug()
	ct.Receive(t, bob, id, want)
}

func TestAWatchThatIsStartedAgainWithoutItsDriveWritesNothing(t *testing.T) {
	t.Parallel()
	d, c := baddisk.New(t, baddisk.Ext4), smallNetwork(t)
	watch := []string{"watch", "--from", "alice", "--out", filepath.Join(d.Dir, "in"), "--once"}
	ct.Check(t, c.User("bob").Run(t.Context(), watch...).Err())
	path, _ := reel(t, 1, 1000)
	send(t, c, path)
	d.Unplug()
	ct.Fails(t, c.User("bob").Run(t.Context(), watch...), 5, d.Dir, "not mounted")
	ct.Check(t, ct.Want("the entries in the mount point", len(ct.Must(os.ReadDir(d.Dir))(t)), 0))
	d.Plug()
	ct.Check(t, c.User("bob").Run(t.Context(), watch...).Err())
}
