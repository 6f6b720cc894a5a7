package studio

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

// deliver ends the test unless path arrives identical, and is itself unchanged.
func (s scene) deliver(path string, flags ...string) (sent, got cluster.Transfer) {
	s.t.Helper()
	want := ct.Must(sample.Describe(path))(s.t)
	sent = s.send(path, flags...)
	ct.Check(s.t, want.Check(path))
	return sent, ct.Receive(s.t, s.bob, sent.Delivery, want)
}

func TestNamesKeepTheirBytes(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{
		"e\u0301.dpx": "decomposed", "\u00e9.dpx": "composed", "\xfe": "one", "\xff": "two", "link": treetest.Symlink("a\xed\xa6"),
	})
	want, sent := ct.Must(sample.Describe(reel))(t), s.send(reel)
	got := ct.Must(s.bob.Receive(t.Context(), sent.Delivery, ct.MemoryDir(t), "--timeout", stepTimeout.String()))(t)
	ct.Check(t, errors.Join(want.Check(reel), want.Check(got.Path)))
	paths := map[string]bool{}
	for _, entry := range ct.Must(cluster.Lines[struct{ Type, Path string }](s.bob.JSON(t.Context(), "show", sent.Delivery)))(t) {
		paths[entry.Type+entry.Path] = true
	}
	ct.Check(t, ct.Want("the number of distinct lines of JSON", len(paths), 7))
}

func TestNoNameActsOnTheTerminal(t *testing.T) {
	s := newScene(t)
	const nasty = "a\rb\x1b[2Jx two\nlines \u202e"
	reel := s.folder(treetest.Files{"a\rb": "1", "\x1b[2Jx": "2", "two\nlines": "3", "\u202egpj.exe": "4", "-rf": "5"})
	runs := []cluster.Result{s.run(s.alice, line("contact", "add", "a"+nasty+"z", s.carol.ID))}
	sent, got := s.deliver(reel, "--title", nasty, "--to", s.carol.ID)
	shown := s.run(s.bob, line("show", sent.Delivery))
	var labels []string
	for line := range strings.Lines(shown.Stdout) {
		label, _, _ := strings.Cut(strings.TrimSpace(line), " ")
		labels = append(labels, label)
	}
	ct.Check(t, ct.Want("the first word of each line", strings.Join(labels, ","), "folder,1,1,1,1,1,,files,from,member,title"))
	ct.Check(t, os.Remove(filepath.Join(got.Path, "a\rb")))
	runs = append(runs, sent.Run, got.Run, shown, s.try(s.bob, "check", sent.Delivery, got.Path), s.bob.JSON(t.Context(), "show", sent.Delivery),
		s.run(s.alice, line("status", sent.Delivery)), s.run(s.alice, line("contact", "list")), s.run(s.alice, line("group", "add", "all", s.carol.ID)))
	for _, run := range runs {
		if said := run.Stdout + run.Stderr; strings.ContainsAny(said, "\r\x1b\u202e") || strings.Contains(said, "two\nlines") {
			t.Errorf("baton %q wrote %q", run.Args, said)
		}
	}
	inside := *s.alice
	inside.Dir = reel
	dashed := ct.Must(cluster.Last[cluster.Transfer](s.try(&inside, "send", "--json", "--to", "bob", "--", "-rf")))(t)
	ct.Receive(t, s.bob, dashed.Delivery, ct.Must(sample.Describe(filepath.Join(reel, "-rf")))(t))
}

func TestEmptyThingsArriveAndAreSignedFor(t *testing.T) {
	s := newScene(t)
	for _, path := range []string{
		s.folder(treetest.Files{"a": "", "b": "one", "c": "", "d/e/f": treetest.Folder, "g": "two", "h": ""}), s.file("empty", ""), s.folder(nil),
	} {
		sent, _ := s.deliver(path)
		proof := filepath.Join(t.TempDir(), "proof")
		s.run(s.bob, line("proof", sent.Delivery, "--out", proof))
		s.run(s.Operator(), line("verify", proof, "--network", s.NetworkFile), "complete")
	}
}

func TestLinksAreNeverFollowedNorFIFOsOpened(t *testing.T) {
	s := newScene(t)
	files := treetest.Files{"dangling": treetest.Symlink("nowhere"), "self": treetest.Symlink("self"), "here": treetest.Symlink("."), "out": treetest.Symlink("../marker")}
	reel := s.folder(files)
	ct.Check(t, os.WriteFile(filepath.Join(reel, "..", "marker"), []byte("not to be sent"), 0o644))
	ct.Check(t, syscall.Mkfifo(filepath.Join(reel, "pipe"), 0o644))
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob"), 5, "pipe", "--exclude")
	ct.Fails(t, s.try(s.alice, "send", reel, "--to", "bob", "--exclude", "pipe"), 5, "reel/out", "--follow-links")
	s.wantNothingSent()
	sent, out := s.send(reel, "--exclude", "pipe", "--keep-links"), ct.MemoryDir(t)
	ct.Fails(t, sent.Run, 0, "warning: reel/out")
	ct.Check(t, ct.Want("the bytes sent", sent.Bytes, 0))
	s.run(s.bob, line("receive", sent.Delivery, "--out", out))
	treetest.Expect(t, filepath.Join(out, "reel"), files)
}

func TestASparseFileArrivesWhole(t *testing.T) {
	s := newScene(t)
	size, path := sized[int64](16<<20, 2<<30), s.file("sparse", strings.Repeat("x", 4096))
	file := ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(t)
	ct.Must(file.WriteAt([]byte(strings.Repeat("y", 4096)), size/2))(t)
	ct.Check(t, file.Truncate(size))
	ct.Check(t, file.Close())
	s.deliver(path)
	ct.Check(t, ct.Want("the size in the inbox", ct.Must(s.bob.Inbox(t.Context()))(t)[0].Bytes, size))
}

func TestAFileSizeLimitIsNamed(t *testing.T) {
	s, out := newScene(t), t.TempDir()
	path, _ := ct.Package(t, 0, 20<<20, 1)
	sent := s.send(path)
	run := s.try(under(s.bob, "-f 10240"), "receive", sent.Delivery, "--out", out)
	ct.Fails(t, run, 5, "master", "limit")
	treetest.Expect(t, out, treetest.Files{})
	s.wantState(sent.Delivery, s.bob, "failed")
	ct.Fails(t, s.try(s.bob, "check", sent.Delivery, out), 3, "not collected the key")
}

func TestOnlyOverwriteReplacesWhatIsInTheWay(t *testing.T) {
	s := newScene(t)
	reel := s.folder(treetest.Files{"same": strings.Repeat("s", 3<<20), "z-changed": strings.Repeat("new", 1<<20), "sub/frame": "frame"})
	out := treetest.Write(t, t.TempDir(), treetest.Files{
		"reel/same": strings.Repeat("s", 3<<20), "reel/z-changed": strings.Repeat("old", 1<<20), "reel/unrelated": "mine",
		"reel/sub": treetest.Symlink("../sibling"), "sibling": treetest.Folder,
	})
	at := ct.Must(os.Stat(filepath.Join(reel, "z-changed")))(t).ModTime()
	ct.Check(t, os.Chtimes(filepath.Join(out, "reel", "z-changed"), at, at))
	before, same := treetest.Read(t, out), ct.Must(os.Stat(filepath.Join(out, "reel", "same")))(t)
	sent := s.send(reel)
	ct.Fails(t, s.try(s.bob, "receive", sent.Delivery, "--out", out), 5, "reel/sub", "reel/z-changed")
	treetest.Expect(t, out, before)

	s.run(s.bob, line("receive", sent.Delivery, "--out", out, "--overwrite"))
	before["reel/z-changed"], before["reel/sub"], before["reel/sub/frame"] = strings.Repeat("new", 1<<20), treetest.Folder, "frame"
	treetest.Expect(t, out, before)
	ct.Check(t, ct.Want("the matching file being kept", os.SameFile(same, ct.Must(os.Stat(filepath.Join(out, "reel", "same")))(t)), true))
}

func TestTheFindersNotesAreNeitherSentNorChecked(t *testing.T) {
	s, out := newScene(t), t.TempDir()
	files := treetest.Files{"ascmhl": treetest.Folder, "ascmhl/0001_reel.mhl": "<hashlist/>"}
	for i := range 10 {
		files[fmt.Sprintf("%02d.dpx", i)] = strings.Repeat(fmt.Sprint(i), 200_000)
	}
	reel := treetest.Write(t, s.folder(files), treetest.Files{".DS_Store": "view"})
	send := s.start(s.alice, "send", "--json", reel, "--to", "bob", "--limit", "2MB")
	for running := true; running; {
		ct.Check(t, os.WriteFile(filepath.Join(reel, ".DS_Store"), []byte(time.Now().String()), 0o644))
		treetest.Write(t, reel, treetest.Files{fmt.Sprint("._", time.Now().UnixNano()): "attributes", "@eaDir/00.dpx/thumb": time.Now().String()})
		select {
		case <-send.Done():
			running = false
		case <-time.After(20 * time.Millisecond):
		}
	}
	ct.Fails(t, send.Wait(), 0, ".DS_Store")
	delivery, got := ct.Must(cluster.Last[cluster.Transfer](send.Wait()))(t).Delivery, filepath.Join(out, "reel")
	s.run(s.bob, line("receive", delivery, "--out", out))
	treetest.Expect(t, got, files)
	treetest.Write(t, got, treetest.Files{".DS_Store": "another view", "._00.dpx": "attributes", "ascmhl/@eaDir/index": "x", ".Trash-1000/files/old": "x"})
	s.run(s.bob, line("receive", delivery, "--out", out))
	s.run(s.bob, line("check", delivery, got), "matches")
	ct.Fails(t, s.try(s.bob, "check", delivery, got+"-unmounted"), 5, "no such file")
	ct.Fails(t, s.try(s.bob, "check", delivery, out), 4, "did you mean "+got)
	ct.Check(t, os.Remove(filepath.Join(got, "04.dpx")))
	ct.Fails(t, s.try(s.bob, "check", delivery, got), 4, "04.dpx")
}
