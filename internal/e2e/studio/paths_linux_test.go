package studio

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestSeveralPathsGoAsOneFolder(t *testing.T) {
	s := newScene(t)
	mix := filepath.Join(s.folder(treetest.Files{"mix/a.wav": "left", "mix/scratch": "no", "mix/first": treetest.Symlink("a.wav")}), "mix")
	master, notes := s.file("master.mov", "picture"), s.file("Notes", "n")
	flags := line(notes, mix, "--name", "Reel 1", "--exclude", filepath.Base(mix)+"/scratch")

	dry := s.alice.JSON(t.Context(), append(line("send", master, "--dry-run"), flags...)...)
	planned := ct.Must(cluster.Last[struct{ Files, Bytes int }](dry))(t)
	if planned.Files != 3 || planned.Bytes != 12 || !strings.Contains(dry.Stdout, `"Reel 1/mix/a.wav"`) {
		t.Errorf("the dry run says %s", dry.Stdout)
	}
	ct.Fails(t, s.try(s.alice, "send", master, "--dry-run", "--to", "nobody"), 2, "nobody")
	ct.Fails(t, s.try(s.alice, "send", master, notes, "--to", "bob"), 2, "--name")
	ct.Fails(t, s.try(s.alice, "send", master, s.file("master.mov", "other"), "--name", "x", "--to", "bob"), 2, "called master.mov")
	ct.Fails(t, s.try(s.alice, "send", master, notes+"s", "--name", "x", "--to", "bob"), 5, "Notess")
	for _, name := range line("a/b", "..", "") {
		ct.Fails(t, s.try(s.alice, "send", master, "--name", name, "--to", "bob"), 2)
	}
	astray := s.folder(treetest.Files{"beside": treetest.Symlink("../master.mov")})
	ct.Fails(t, s.try(s.alice, "send", master, astray, "--name", "x", "--to", "bob"), 5, filepath.Join(astray, "beside"), "--follow-links")
	s.wantNothingSent()

	sent, out := s.send(master, flags...), ct.MemoryDir(t)
	ct.Check(t, ct.Want("a repeated send's delivery", s.send(master, flags...).Delivery, sent.Delivery))
	s.run(s.bob, line("receive", sent.Delivery, "--out", out))
	treetest.Expect(t, filepath.Join(out, "Reel 1"), treetest.Files{
		"master.mov": "picture", "Notes": "n", "mix": treetest.Folder, "mix/a.wav": "left", "mix/first": treetest.Symlink("a.wav"),
	})
}

func TestASendResumesThoughEveryTimeAndModeHasChanged(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"a": strings.Repeat("one", 2e6), "b": strings.Repeat("two", 2e6)})
	running, delivery := s.sending(reel)
	ct.Eventually(t, stepTimeout, func() error {
		client, err := baton.Open(s.alice.Home)
		if err != nil {
			return err
		}
		defer client.Close()
		id := ct.Must(client.Sent(t.Context()))(t)[0].Delivery
		return ct.Want("the unfinished upload's name", client.Label(id).Name, "reel")
	})
	running.Kill()
	for _, name := range line("a", "b") {
		ct.Check(t, os.Chtimes(filepath.Join(reel, name), time.Time{}, time.Now().Add(time.Hour)))
		ct.Check(t, os.Chmod(filepath.Join(reel, name), 0o400))
	}
	sent, out := s.send(reel), t.TempDir()
	ct.Check(t, ct.Want("the delivery", sent.Delivery, delivery))
	ct.Fails(t, sent.Run, 0, "times or permissions changed")
	s.run(s.bob, line("receive", delivery, "--out", out))
	treetest.Expect(t, filepath.Join(out, "reel"), treetest.Files{"a": strings.Repeat("one", 2e6), "b": strings.Repeat("two", 2e6)})
}

func TestAFileWhoseDataIsBesideItIsNamed(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"Helvetica": "", "fetched": "x"})
	if err := unix.Setxattr(filepath.Join(reel, "Helvetica"), "user.com.apple.ResourceFork", []byte("glyphs"), 0); err != nil {
		t.Skip("this file system has no extended attributes: ", err)
	}
	ct.Check(t, unix.Setxattr(filepath.Join(reel, "fetched"), "user.xdg.origin.url", []byte("x"), 0))
	run := s.send(reel).Run
	if ct.Fails(t, run, 0, "resource fork", "Helvetica"); strings.Contains(run.Stderr, "fetched") {
		t.Errorf("a system's own note is named: %s", run.Stderr)
	}
}
