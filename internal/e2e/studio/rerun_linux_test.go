package studio

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

// sending starts a slow send of path, and returns once a relay has begun on it.
func (s scene) sending(path string, flags ...string) (running *cluster.Process, delivery string) {
	s.t.Helper()
	running = s.alice.Start(s.t.Context(), append(line("--json", "send", path, "--to", "bob", "--keep", "1h", "--limit", "200kB"), flags...)...)
	ct.Eventually(s.t, stepTimeout, func() error {
		for _, sent := range ct.Must(s.alice.Sent(s.t.Context()))(s.t) {
			if delivery = sent.Delivery; sent.State == "uploading" && len(s.Relays()[0].Files(delivery+"-*")) > 0 {
				return nil
			}
		}
		return errors.New("no upload is under way")
	})
	return running, delivery
}

func (s scene) wantDelivery(delivery, state string) {
	s.t.Helper()
	ct.Check(s.t, ct.Want("the delivery's state", ct.Must(s.alice.Status(s.t.Context(), delivery))(s.t).State, state))
}

func TestARepeatedSendReportsTheEarlierDelivery(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"a": "one"})
	file := filepath.Join(reel, "a")
	rewrite := func(content string) { // with the same size and time
		ct.Check(t, os.WriteFile(file, []byte(content), 0o600))
		ct.Check(t, os.Chtimes(file, time.Time{}, time.Unix(1e9, 0)))
	}
	rewrite("one")
	last := s.send(reel)
	after := func(what string, same bool, flags ...string) {
		t.Helper()
		sent := s.send(reel, flags...)
		ct.Check(t, ct.Want(what+": the delivery is the same", sent.Delivery == last.Delivery && sent.Root == last.Root, same))
		s.wantDelivery(sent.Delivery, "in_custody")
		last = sent
	}
	after("no change", true)
	rewrite("one")
	after("the same bytes written again", true)
	earlier := last.Delivery
	rewrite("two")
	after("other bytes", false)
	s.wantDelivery(earlier, "in_custody")
	twin := last.Delivery
	after("--again", false, "--again")
	after("the run after --again", true)
	s.run(s.alice, line("cancel", twin))
	s.run(s.alice, line("cancel", last.Delivery))
	after("a cancellation", false)
	for _, relay := range s.Relays() {
		ct.Check(t, relay.Kill())
	}
	ct.Must(s.AddRelays(t.Context(), 3))(t)
	after("the loss of every holder", true)
	s.run(s.bob, line("receive", last.Delivery, "--out", t.TempDir()))
	after("the last receipt", false)
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob", "--keep", "1h", "--title", "v2"), 2, "--again")
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob", "--keep", "1h", "--expires", "9d"), 2, "baton expire")
	after("refused reruns", true)
	s.run(s.alice, line("revoke", last.Delivery, "--to", "bob"))
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob", "--keep", "1h"), 1, "you have revoked bob")
	after("a revocation, and --again", false, "--again")
}

func TestASendWithAgainResumes(t *testing.T) {
	s := newScene(t)
	path, _ := ct.Package(t, 0, 20e6, 1)
	s.send(path)
	running, second := s.sending(path, "--again")
	running.Kill()
	ct.Check(t, ct.Want("the resumed delivery", s.send(path, "--again").Delivery, second))
}

// A plug makes the folder drive appear at a path, and go away from it.
type plug func(t *testing.T, drive, at string) (unplug func())

func byRenaming(t *testing.T, drive, at string) func() {
	ct.Check(t, errors.Join(os.Remove(at), os.Rename(drive, at)))
	return func() { ct.Check(t, errors.Join(os.Rename(at, drive), os.Mkdir(at, 0o755))) }
}

func byMounting(t *testing.T, drive, at string) func() {
	if err := syscall.Mount(drive, at, "", syscall.MS_BIND, ""); err != nil {
		t.Skip("it needs to mount:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(at, syscall.MNT_DETACH) })
	return func() { ct.Check(t, syscall.Unmount(at, syscall.MNT_DETACH)) }
}

func TestAnAbsentDriveIsNoNewSource(t *testing.T) {
	for name, c := range map[string]struct {
		plug     plug
		at, sent string
		beneath  treetest.Files
	}{
		"an empty folder":       {byRenaming, "mnt", "mnt", treetest.Files{"mnt": treetest.Folder}},
		"stray files beneath":   {byMounting, "mnt", "mnt", treetest.Files{"mnt/stray": "x"}},
		"a folder of that name": {byMounting, "mnt", "mnt/reel-0", treetest.Files{"mnt/reel-0/stray": "x"}},
		"a drive inside":        {byMounting, "job/mnt", "job", treetest.Files{"job/notes": "x", "job/mnt": treetest.Folder}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			top := treetest.Write(t, t.TempDir(), c.beneath)
			drive, _ := ct.Package(t, 1, 20e6, 1)
			at, path := filepath.Join(top, c.at), filepath.Join(top, c.sent)
			rerun := line("send", path, "--to", "bob", "--keep", "1h")
			unplug := c.plug(t, drive, at)
			running, begun := s.sending(path)
			running.Kill()
			unplug()
			ct.Fails(t, s.try(s.alice, rerun...), 5, "mounted")
			ct.Fails(t, s.try(s.alice, append(rerun, "--again")...), 5, "baton cancel")
			s.wantDelivery(begun, "uploading")

			unplug = c.plug(t, drive, at)
			ct.Check(t, ct.Want("the resumed delivery", s.send(path).Delivery, begun))
			ct.Receive(t, s.bob, begun, ct.Must(sample.Describe(path))(t))
			unplug()
			ct.Fails(t, s.try(s.alice, rerun...), 5, "mounted", "--again")
			ct.Check(t, ct.Want("--again sends what is there", s.send(path, "--again").Bytes < 10, true))
		})
	}
}

// The file is larger than what the sender reads ahead, so its head is read
// before the change and its tail after.
func TestAWriteThroughAMemoryMapNeverMixesVersions(t *testing.T) {
	const size = 300 << 20
	for name, parent := range map[string]string{"disk": "", "memory": "/dev/shm"} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			dir, err := os.MkdirTemp(parent, "baton-mapped-")
			if err != nil {
				t.Skip(err)
			}
			defer os.RemoveAll(dir)
			file := ct.Must(os.Create(filepath.Join(dir, "master")))(t)
			ct.Check(t, file.Truncate(size))
			mapped := ct.Must(syscall.Mmap(int(file.Fd()), 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED))(t)
			defer syscall.Munmap(mapped) //nolint:errcheck // the test is over
			ct.Check(t, file.Close())
			mapped[0], mapped[size-1] = 1, 1

			running := s.start(s.alice, "--json", "send", file.Name(), "--to", "bob", "--keep", "1h", "--limit", "100MB", "--open-files")
			ct.Eventually(t, stepTimeout, func() error { return ct.Want("the head is read", headIsRead(s.alice), true) })
			ct.Check(t, running.Signal(cluster.Pause))
			mapped[0], mapped[size-1] = 2, 2
			ct.Check(t, running.Signal(cluster.Resume))
			if run := running.Wait(); run.Code != 0 {
				ct.Fails(t, run, 5, "changed")
				return
			}
			delivery := ct.Must(cluster.Last[cluster.Transfer](running.Wait()))(t).Delivery
			got := ct.Must(os.ReadFile(ct.Must(s.bob.Receive(t.Context(), delivery, t.TempDir()))(t).Path))(t)
			ct.Check(t, ct.Want("the tail's version", got[size-1], got[0]))
		})
	}
}

// headIsRead reports whether a send has noted the hashes of its first row.
func headIsRead(user *cluster.User) bool {
	journals, _ := filepath.Glob(filepath.Join(user.Home, "work/send/*/hashes"))
	return slices.ContainsFunc(journals, func(path string) bool {
		noted, _ := os.ReadFile(path)
		return len(bytes.Trim(noted[:min(len(noted), 32)], "\x00")) > 0
	})
}

func TestAnAbsentDriveIsNoSourceForAnotherSend(t *testing.T) {
	s := newScene(t)
	drive, _ := ct.Package(t, 1, 1e5, 1)
	at := t.TempDir()
	unplug := byMounting(t, drive, at)
	s.send(filepath.Join(at, "reel-0"))
	unplug()
	whole := line("send", at, "--to", "carol")
	ct.Fails(t, s.try(s.alice, whole...), 5, "no drive is mounted", "--again")
	s.run(s.alice, append(whole, "--again"), "holds no data")
	s.run(s.alice, line("send", at, "--to", "bob")) // the drive is forgotten
}

func TestARepeatedSendLeavesAnEditedTermAndSaysSo(t *testing.T) {
	s := newScene(t)
	for _, term := range [][]string{{"--expires", "60d"}, {"--expires", "0"}, {"--keep", "2h"}, {"--expires", "1h"}, {"--keep", "0"}} {
		reel := s.file("reel", "take one")
		earlier := s.send(reel, "--expires", "30d").Delivery
		s.run(s.alice, append(line("expire", earlier), term...))
		// The warning comes from the record as the run leaves it.
		s.run(s.alice, line("send", reel, "--to", "bob", "--keep", "1h", "--expires", "30d"), earlier, "keeps the terms that you have given it")
	}
}

func TestAnAbsentDriveIsNoPlaceForAnotherDelivery(t *testing.T) {
	s, at := newScene(t), t.TempDir()
	receive := func(name string) []string {
		return line("receive", s.send(s.file(name, name)).Delivery, "--out", filepath.Join(at, "in"))
	}
	unplug := byMounting(t, t.TempDir(), at)
	s.run(s.bob, receive("monday"))
	unplug()
	ct.Fails(t, s.try(s.bob, receive("tuesday")...), 5, "not mounted")
	ct.Check(t, ct.Want("the entries in the mount point", len(ct.Must(os.ReadDir(at))(t)), 0))
}
