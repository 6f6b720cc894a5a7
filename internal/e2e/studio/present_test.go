package studio

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func randomFiles(count, bytes int) treetest.Files {
	files, content := treetest.Files{}, make([]byte, bytes)
	for i := range count {
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(content)
		files[fmt.Sprintf("%03d.dpx", i)] = string(content)
	}
	return files
}

func TestWhatIsAlreadyThereIsNotFetchedAgain(t *testing.T) {
	const each = 8_000_000
	s, files := newScene(t), randomFiles(4, each)
	sent := s.send(s.folder(files), "--to", "carol")
	fetch := func(who, out string, atMost int64, flags ...string) {
		t.Helper()
		got := ct.Must(s.User(who).Receive(t.Context(), sent.Delivery, out, flags...))(t)
		if got.ReceivedBytes > atMost {
			t.Errorf("%s received %d bytes with %q", who, got.ReceivedBytes, flags)
		}
		treetest.Expect(t, got.Path, files)
		s.wantState(sent.Delivery, s.User(who), "complete")
	}
	bobs, carols := t.TempDir(), t.TempDir()
	s.run(s.bob, line("receive", sent.Delivery, "--out", bobs, "--only", "00[012].dpx"))
	fetch("bob", bobs, 2*each)

	ct.Check(t, os.WriteFile(filepath.Join(bobs, "reel/001.dpx"), []byte("!"+files["001.dpx"][1:]), 0o644))
	fetch("bob", bobs, each, "--overwrite")

	s.run(s.carol, line("receive", sent.Delivery, "--out", carols, "--only", "00[012].dpx"))
	s.wantState(sent.Delivery, s.carol, "receiving")
	fetch("carol", carols, 2*each, "--only", "003.dpx")
}

func TestOnlyTheFileThatDiffersIsNamed(t *testing.T) {
	s, files, out := newScene(t), randomFiles(300, 1000), t.TempDir()
	sent := s.send(s.folder(files), "--to", "carol")
	s.run(s.bob, line("receive", sent.Delivery, "--out", out))
	for _, content := range []string{files["000.dpx"], "short"} {
		ct.Check(t, os.WriteFile(filepath.Join(out, "reel/150.dpx"), []byte(content), 0o644))
		for code, args := range ct.InOrder(map[int][]string{5: {"receive", sent.Delivery, "--out", out}, 4: {"check", sent.Delivery, filepath.Join(out, "reel")}}) {
			run := s.try(s.bob, args...)
			if ct.Fails(t, run, code, "150.dpx"); strings.Count(run.Stderr, ".dpx") != 1 {
				t.Errorf("%s says:\n%s", args[0], run.Stderr)
			}
		}
	}
	// A part that makes the folder look whole signs for nothing that is wrong.
	ct.Check(t, os.WriteFile(filepath.Join(out, "reel/150.dpx"), []byte(files["000.dpx"]), 0o644))
	s.run(s.carol, line("receive", sent.Delivery, "--out", out, "--only", "001.dpx"), "150.dpx", "only a part")
	s.wantState(sent.Delivery, s.carol, "receiving")
}
