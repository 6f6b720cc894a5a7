package disks

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"baton/internal/lab/cluster"
	"baton/internal/lab/kit/baddisk"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

// retouch changes some bytes at two thirds of a file.
func retouch(t *testing.T, path string) {
	edit(t, path, func(p []byte) []byte {
		p[len(p)*2/3]++
		return p
	})
}

// moved runs a command, and returns the bytes that it has read and written by any call, sockets included.
func moved(t *testing.T, user *cluster.User, args ...string) (read, written float64) {
	shell := exec.CommandContext(t.Context(), "sh", append([]string{"-c", `"$@" >&2 && cat /proc/$$/io`, "sh", user.Binary}, args...)...)
	var said bytes.Buffer
	shell.Stderr, shell.Env = &said, append(os.Environ(), "BATON_HOME="+user.Home)
	counts, err := shell.Output()
	if err != nil {
		t.Fatal(err, said.String())
	}
	ct.Must(fmt.Sscanf(string(counts), "rchar: %f\nwchar: %f", &read, &written))(t)
	return read, written
}

// One read gives the unchanged bytes, and one shows that the file is the earlier version's.
func TestASmallChangeToALargeFileCostsTwoReadsAndAtMostOneCopy(t *testing.T) {
	t.Parallel()
	const size, slack = 48e6, 0.25
	for _, scene := range []struct {
		baddisk.Kind
		copies float64
	}{{baddisk.Ext4, 1}, {baddisk.XFS, 0}, {baddisk.Btrfs, 0}} {
		t.Run(scene.Name, func(t *testing.T) {
			t.Parallel()
			d, c, dir := baddisk.New(t, scene.Kind), smallNetwork(t), t.TempDir()
			alice, bob, master := c.User("alice"), c.User("bob"), filepath.Join(dir, "master")
			ct.Check(t, sample.File(filepath.Join(dir, "cues"), 1001, 1)) // so that no piece begins at a block
			ct.Check(t, sample.File(master, size, 2))
			v1 := send(t, c, dir, "--copies", "1")
			mine := ct.Must(bob.Receive(t.Context(), v1, d.Dir))(t).Path
			retouch(t, master)
			read, _ := moved(t, alice, "send", dir, "--replaces", v1)
			t.Logf("the send has read the file %.3f times", read/size)
			v2 := ct.Must(cluster.Last[cluster.Transfer](alice.JSON(t.Context(), "send", dir, "--replaces", v1)))(t).Delivery
			read, written := moved(t, bob, "receive", v2, "--out", d.Dir, "--overwrite")
			if t.Logf("the update has read it %.3f times, and written it %.3f times", read/size, written/size); read/size > 2+slack || written/size > scene.copies+slack {
				t.Fail()
			}
			d.PowerCut()
			ct.Check(t, ct.Must(sample.Describe(dir))(t).Check(mine))
		})
	}
}

// The relays have only the changes, so the folder holds the only copy of the rest. The device takes a few more writes in each round.
func TestAnUpdateOutlastsAPowerCutAtAnyMoment(t *testing.T) {
	t.Parallel()
	for _, kind := range []baddisk.Kind{baddisk.Ext4, baddisk.XFS, baddisk.Btrfs} {
		t.Run(kind.Name, func(t *testing.T) {
			t.Parallel()
			d, c, dir := baddisk.New(t, kind), smallNetwork(t), t.TempDir()
			alice, bob, seed := c.User("alice"), c.User("bob"), uint64(0)
			path := func(name any) string { return filepath.Join(dir, fmt.Sprint(name)) }
			render := func(name any, bytes int64) {
				seed++
				ct.Check(t, sample.File(path(name), bytes, seed))
			}
			for writes, ended := 0, false; !ended; writes += 1 + writes/8 {
				ct.Check(t, os.RemoveAll(path("new")))
				render("master", 5e6)
				for frame := range 4 {
					render(frame, 400_000)
				}
				v1 := send(t, c, dir, "--copies", "1", "--keep", "0")
				mine := ct.Must(bob.Receive(t.Context(), v1, d.Dir))(t).Path
				retouch(t, path("master"))
				render("new", 1000)
				for frame := range 3 { // the first is cut, and the others are renumbered
					ct.Check(t, os.Rename(path(frame+1), path(frame)))
				}
				v2 := ct.Must(cluster.Last[cluster.Transfer](alice.JSON(t.Context(), "send", dir, "--replaces", v1, "--changes-only")))(t).Delivery

				ct.Check(t, baddisk.Run("sync", "-f", d.Dir))
				var tried atomic.Int64
				d.Fail(func([]byte) bool { return tried.Add(1) > int64(writes) })
				_, err := bob.Receive(t.Context(), v2, d.Dir, "--overwrite")
				t.Logf("the cut comes after %d writes; the update had ended: %v", writes, err == nil)
				if d.PowerCut(); err != nil {
					ct.Check(t, ct.Want("signed", ct.Must(alice.Status(t.Context(), v2))(t).Of(bob) == "complete", false))
					ct.Must(bob.Receive(t.Context(), v2, d.Dir, "--overwrite"))(t)
					d.PowerCut()
				}
				ct.Check(t, ct.Must(sample.Describe(dir))(t).Check(mine))
				ct.Check(t, baddisk.Run("rm", "-r", mine))
				ended = err == nil
			}
		})
	}
}
