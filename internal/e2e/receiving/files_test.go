package receiving

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
)

func (s scene) overwriteHead(path string) {
	file := ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(s)
	ct.Must(file.WriteString("TAGGED"))(s)
	ct.Check(s, file.Close())
}

// arrived waits until a staged file begins with head, and returns its path.
func (s scene) arrived(out, pattern, head string) (path string) {
	ct.Eventually(s, stepTimeout, func() error {
		for _, path = range ct.Must(filepath.Glob(filepath.Join(out, ".baton-*", "tree", "reel", pattern)))(s) {
			if data, _ := os.ReadFile(path); bytes.HasPrefix(data, []byte(head)) {
				return nil
			}
		}
		return fmt.Errorf("no %s has arrived", pattern)
	})
	return path
}

func TestWhatAnotherProgramDoesToPartialDataIsUndone(t *testing.T) {
	s := newScene(t)
	const head = "a frame of film "
	frames, master := treetest.Files{}, treetest.Files{"master.mov": strings.Repeat(head, 1<<19)}
	for i := range 100 {
		frames[fmt.Sprint(i, ".dpx")] = strings.Repeat(head, 5000)
	}
	for name, c := range map[string]struct {
		files  treetest.Files
		meddle func(s scene, path string)
	}{
		"a finished file is tagged": {frames, scene.overwriteHead},
		"a growing file is tagged":  {master, scene.overwriteHead},
		"a tagger keeps the time": {frames, func(s scene, path string) {
			before := ct.Must(os.Stat(path))(s).ModTime()
			s.overwriteHead(path)
			ct.Check(s, os.Chtimes(path, time.Time{}, before))
		}},
		"a file is replaced": {master, func(s scene, path string) {
			ct.Check(s, os.WriteFile(path+".new", make([]byte, len(master["master.mov"])), 0o644))
			ct.Check(s, os.Rename(path+".new", path))
		}},
		"a conflict copy appears": {frames, func(s scene, path string) {
			ct.Check(s, os.WriteFile(path+" (conflicted copy)", []byte(head), 0o644))
		}},
	} {
		s.play(name, func(s scene) {
			source, out := s.reel(c.files), s.TempDir()
			running := s.start(s.bob, "receive", s.send(source), "--out", out, "--limit", "1500kB")
			c.meddle(s, s.arrived(out, "*", head))
			run := running.Wait()
			ct.Fails(s, run, 0, "another program")
			ct.Check(s, ct.Must(sample.Describe(source))(s).Check(filepath.Join(out, "reel")))
		})
	}
}

func TestFilesThatAreNotInThePackage(t *testing.T) {
	s := newScene(t)
	s.play("a dropped frame is named", func(s scene) {
		id, old := s.send(s.reel(treetest.Files{"1.dpx": "one", "2.dpx": "new"})), s.reel(treetest.Files{"1.dpx": "one", "2.dpx": "2", "3.dpx": "3"})
		run := s.receive(id, filepath.Dir(old), "--overwrite", "--json")
		ct.Fails(s, run, 0, "not in the package", "3.dpx")
		ct.Check(s, ct.Want("the result names it", strings.Contains(run.Stdout, "3.dpx"), true))
		ct.Fails(s, s.start(s.bob, "check", id, old).Wait(), 4, "3.dpx", "not sent")
		ct.Check(s, os.Remove(filepath.Join(old, "3.dpx")))
		ct.Check(s, s.start(s.bob, "check", id, old).Wait().Err())
	})
	s.play("the advice for a file of one's own replaces no edit", func(s scene) {
		id := s.send(s.reel(treetest.Files{"cut.edl": "theirs", "new.wav": "sound"}))
		mine := treetest.Files{"cut.edl": "edited", "notes.txt": "mine"}
		dir := s.reel(mine)
		run := s.receive(id, filepath.Dir(dir))
		ct.Fails(s, run, 5, "notes.txt", "--add-beside")
		s.wantUnsaid(run, "--overwrite")
		ct.Fails(s, s.receive(id, filepath.Dir(dir), "--add-beside"), 5, "cut.edl: has other content")
		treetest.Expect(s.T, dir, mine)
	})
}

func TestVerifyBlamesNoIntactFile(t *testing.T) {
	s := newScene(t)
	files := treetest.Files{"sound.wav": strings.Repeat("s", 24<<20)}
	for i := range 40 {
		files[fmt.Sprintf("%02d.dpx", i)] = strings.Repeat("f", 300_000)
	}
	source, proof := s.reel(files), filepath.Join(s.TempDir(), "proof")
	ct.Check(s, s.start(s.alice, "proof", s.send(source), "--with-files", "--out", proof).Wait().Err())
	changed := []string{"01.dpx", "09.dpx", "30.dpx"}
	for _, name := range changed {
		s.overwriteHead(filepath.Join(source, name))
	}
	run := s.start(s.bob, "verify", proof, "--network", s.NetworkFile, "--files", source).Wait()
	ct.Fails(s, run, 4, changed...)
	ct.Check(s, ct.Want("the frames that are named", strings.Count(run.Stderr, ".dpx"), len(changed)))
	s.wantUnsaid(run, "sound.wav")
}

func TestAKeptPartIsCheckedThoughItsPiecesHoldOtherFiles(t *testing.T) {
	s := newScene(t)
	const head = "a frame of film "
	files, want := treetest.Files{}, treetest.Files{}
	for i := range 100 {
		name := fmt.Sprint(i, ".dpx")
		want[name] = strings.Repeat(head, 5000)
		files[name], files[name+".json"] = want[name], "{}"
	}
	id, out := s.send(s.reel(files)), s.TempDir()
	running := s.start(s.bob, "receive", id, "--out", out, "--only", "*.dpx", "--limit", "300kB")
	s.arrived(out, "*", head)
	running.Kill()
	s.overwriteHead(s.arrived(out, "*", head))
	ct.Check(t, s.receive(id, out, "--only", "*.dpx").Err())
	treetest.Expect(t, filepath.Join(out, "reel"), want)
}
