package versions

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestThreeVersions(t *testing.T) {
	ct.Quick(t)
	r, out := newReel(t, start(t, cluster.Options{Relays: 4, TimeScale: 20}), 200, 100_000), t.TempDir()
	carol := r.c.User("carol")
	first := r.send("--to", "bob,carol", "--keep", "0", "--note", "Embargo")
	r.receive(r.bob, first.Delivery, out)

	r.recut()
	second := r.send("--replaces", first.Delivery[:8], "--keep", "0")
	r.atMost("uploaded", second.SentBytes, 4*r.frameBytes*2+first.Bytes/100+500_000)
	ct.Check(t, ct.Want("replaces", second.Replaces, first.Delivery))
	ct.Check(t, ct.Want("bytes", second.Bytes, first.Bytes))
	for _, user := range []*cluster.User{r.alice, r.bob, carol} {
		ct.Check(t, ct.Want("replaced by", r.run(user, "status", first.Delivery).ReplacedBy, second.Delivery))
		now := r.run(user, "status", second.Delivery)
		ct.Check(t, ct.Want("the new version", fmt.Sprint(now.Replaces, now.Bytes, now.Custody), fmt.Sprint(first.Delivery, first.Bytes, "safe")))
	}
	if again := r.send("--replaces", first.Delivery, "--keep", "0"); again.Delivery != second.Delivery || !again.Repeated {
		t.Errorf("the same command gives %+v", again)
	}

	shown := r.run(r.bob, "show", second.Delivery)
	r.changes(shown, recutChanges)
	ct.Check(t, ct.Want("what show says", shown.Replaces+shown.Note, first.Delivery+"Embargo"))
	ct.Fails(t, r.try(r.bob, "receive", second.Delivery, "--out", out), 5, "--overwrite")
	got := r.receive(r.bob, second.Delivery, out, "--overwrite")
	r.atMost("downloaded", got.ReceivedBytes, second.SentBytes)
	r.changes(got, recutChanges)
	r.run(r.bob, "check", second.Delivery, got.Path)

	r.render(frame(3), frame(100))
	r.cut("0025b.dpx")
	third := r.send("--replaces", second.Delivery, "--keep", "0")
	r.atMost("uploaded", third.SentBytes, second.SentBytes)
	r.changes(r.receive(r.bob, third.Delivery, out, "--overwrite"), "&{[] [0003.dpx 0100.dpx] [0025b.dpx]}")
	ct.Fails(t, r.try(r.bob, "check", second.Delivery, got.Path), 4, "0025b.dpx")
	whole := r.receive(carol, third.Delivery, t.TempDir())

	damage(t, filepath.Join(got.Path, frame(150)))
	ct.Fails(t, r.try(r.bob, "check", third.Delivery, got.Path), 4, frame(150))
	for _, user := range []*cluster.User{r.alice, carol} {
		proof := filepath.Join(t.TempDir(), "proof")
		r.run(user, "proof", third.Delivery, "--out", proof, "--with-files")
		verify := []string{"verify", proof, "--network", r.c.NetworkFile, "--files"}
		ct.Check(t, r.newcomer().Run(t.Context(), append(verify, whole.Path)...).Err())
		ct.Fails(t, r.newcomer().Run(t.Context(), append(verify, got.Path)...), 4, frame(150))
	}
}

// damage flips a byte, and keeps the file's size and time.
func damage(t *testing.T, path string) {
	info, data := ct.Must(os.Stat(path))(t), ct.Must(os.ReadFile(path))(t)
	data[len(data)*9/10] ^= 1
	ct.Check(t, os.WriteFile(path, data, 0o644))
	ct.Check(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}

func TestWhateverBecameOfTheEarlierCopy(t *testing.T) {
	c := start(t, cluster.Options{Relays: 4})
	for name, test := range map[string]struct {
		first  []string
		happen func(t *testing.T, top string)
		extra  []string
	}{
		"deleted": {happen: func(t *testing.T, top string) { ct.Check(t, os.RemoveAll(top)) }},
		"moved":   {happen: func(t *testing.T, top string) { ct.Check(t, os.Rename(top, top+" old")) }},
		"partial": {first: []string{"--only", "001*"}, happen: func(*testing.T, string) {}},
		"damaged": {happen: func(t *testing.T, top string) {
			damage(t, filepath.Join(top, frame(20)))
			ct.Check(t, os.Truncate(filepath.Join(top, frame(9)), 5))
			ct.Check(t, os.Remove(filepath.Join(top, frame(11))))
		}},
		"copied without its times": {happen: func(t *testing.T, top string) {
			ct.Check(t, os.Rename(top, top+" old"))
			ct.Check(t, os.CopyFS(top, os.DirFS(top+" old")))
		}},
		"with the user's own files": {extra: []string{frame(10), "notes.txt"}, happen: func(t *testing.T, top string) {
			damage(t, filepath.Join(top, frame(10)))
			ct.Check(t, os.WriteFile(filepath.Join(top, "notes.txt"), []byte("mine"), 0o644))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r, out := newReel(t, c, 40, 200_000), t.TempDir()
			first := r.send("--to", "bob")
			top := r.run(r.bob, append([]string{"receive", first.Delivery, "--out", out}, test.first...)...).Path
			test.happen(t, top)
			r.recut()
			second := r.send("--replaces", first.Delivery)
			if test.extra != nil {
				got := r.run(r.bob, "receive", second.Delivery, "--out", out, "--overwrite")
				for _, name := range test.extra {
					ct.Check(t, ct.Want("named "+name, slices.Contains(got.Extra, filepath.Join(top, name)), true))
					ct.Check(t, os.Remove(filepath.Join(top, name)))
				}
			}
			r.receive(r.bob, second.Delivery, out, "--overwrite")
		})
	}
}

func TestAFileOfTheUsersWithANewFramesNameIsNotReplaced(t *testing.T) {
	r, out := newReel(t, start(t, cluster.Options{Relays: 3}), 40, 100_000), t.TempDir()
	first := r.send("--to", "bob")
	mine := filepath.Join(r.receive(r.bob, first.Delivery, out).Path, "0025b.dpx")
	ct.Check(t, os.WriteFile(mine, []byte("mine"), 0o644))
	r.recut()
	second := r.send("--replaces", first.Delivery)
	ct.Fails(t, r.try(r.bob, "receive", second.Delivery, "--out", out, "--overwrite"), 5, "0025b.dpx", "move these away")
	ct.Check(t, ct.Want("the user's file", string(ct.Must(os.ReadFile(mine))(t)), "mine"))
	ct.Check(t, os.Remove(mine))
	r.changes(r.receive(r.bob, second.Delivery, out, "--overwrite"), recutChanges)
}

func TestEqualFilesGetTheNewVersionsTimesAndModes(t *testing.T) {
	c := start(t, cluster.Options{Relays: 3})
	for _, patch := range []bool{true, false} {
		r, out := newReel(t, c, 40, 100_000), t.TempDir()
		ct.Check(t, os.WriteFile(filepath.Join(r.path, "empty"), nil, 0o644))
		first := r.send("--to", "bob").Delivery
		top, then := r.receive(r.bob, first, out).Path, time.Unix(1e9, 0)
		if r.recut(); !patch {
			r.run(r.alice, "cancel", first)
		}
		for _, name := range []string{"empty", frame(5)} {
			ct.Check(t, errors.Join(os.Chtimes(filepath.Join(r.path, name), then, then), os.Chmod(filepath.Join(r.path, name), 0o755)))
		}
		r.changes(r.receive(r.bob, r.send("--replaces", first).Delivery, out, "--overwrite"), recutChanges)
		for _, name := range []string{"empty", frame(5)} {
			info := ct.Must(os.Stat(filepath.Join(top, name)))(t)
			ct.Check(t, ct.Want("the time and mode of "+name, fmt.Sprint(info.ModTime(), info.Mode()&0o700), fmt.Sprint(then, os.FileMode(0o700))))
		}
	}
}

func TestShiftedBytesAndRenumberedFramesDoNotTravel(t *testing.T) {
	r, out := newReel(t, start(t, cluster.Options{Relays: 3}), 40, 200_000), t.TempDir()
	r.frameBytes = 20e6
	r.render("master.mov")
	first := r.send("--to", "bob")
	r.receive(r.bob, first.Delivery, out)
	for n := 5; n < 40; n++ {
		ct.Check(t, os.Rename(filepath.Join(r.path, frame(n)), filepath.Join(r.path, frame(n-1))))
	}
	master := filepath.Join(r.path, "master.mov")
	film := ct.Must(os.ReadFile(master))(t)
	ct.Check(t, os.WriteFile(master, slices.Insert(film, 7_000_001, []byte("one more scene")...), 0o644))
	second := r.send("--replaces", first.Delivery)
	r.atMost("uploaded", second.SentBytes, 1e6)
	r.atMost("downloaded", r.receive(r.bob, second.Delivery, out, "--overwrite").ReceivedBytes, 600_000)
	r.atMost("downloaded into another folder", r.receive(r.bob, second.Delivery, t.TempDir()).ReceivedBytes, second.Bytes*11/10)
}

func TestThoseWhomTheEarlierVersionDoesNotName(t *testing.T) {
	r := newReel(t, start(t, cluster.Options{Relays: 4, TimeScale: 20}), 100, 200_000)
	carol, north, south, out := r.c.User("carol"), r.newcomer(), r.newcomer(), t.TempDir()
	first := r.send("--to", "bob", "--to-link", "North")
	r.receive(north, first.Links[0].Link, out)
	r.recut()

	second := r.send("--replaces", first.Delivery)
	ct.Check(t, ct.Want("new links", len(second.Links), 0))
	r.changes(r.receive(north, second.Delivery, out, "--overwrite"), recutChanges)
	ct.Fails(t, r.try(r.alice, "add", second.Delivery, "--to", "carol"), 1, "does not name", "--replaces")
	ct.Fails(t, r.try(r.alice, "add", second.Delivery, "--to-link", "South"), 1, "does not name")

	third := r.send("--replaces", second.Delivery, "--to", "bob", "--to-link", "South")
	r.says(third, "uploaded again", "does not name")
	r.atMost("uploaded", third.SentBytes, first.Bytes/4)
	r.receive(south, third.Links[0].Link, t.TempDir())
	r.run(r.alice, "add", third.Delivery, "--to", "carol")
	r.run(r.alice, "revoke", first.Delivery, "--to", "bob")
	for _, user := range []*cluster.User{carol, r.bob} {
		r.receive(user, third.Delivery, t.TempDir())
		ct.Check(t, ct.Want("custody", r.run(user, "custody", third.Delivery).Verdict, "safe"))
	}
	for _, user := range []*cluster.User{carol, south} {
		ct.Fails(t, r.try(user, "receive", first.Delivery, "--out", t.TempDir()), 3)
	}
	ct.Fails(t, r.try(north, "receive", third.Delivery, "--out", t.TempDir()), 3)
}
