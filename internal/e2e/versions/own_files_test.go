package versions_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAnUpdateJudgesAFolderByItsFiles(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out, foreign := s.send("--to", "bob"), s.TempDir(), s.TempDir()
		mine := s.receive(s.bob, v1.id, out).Path
		s.correct()
		ct.Check(s, os.Rename(s.reel, s.reel+" 2"))
		ct.Check(s, os.Rename(mine, mine+" 2"))
		s.reel, mine = s.reel+" 2", mine+" 2"
		v2 := s.send("--replaces", v1.id)

		s.write(filepath.Join(foreign, "reel 2", frame(5)), "another sender's")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", foreign, "--overwrite"), 5, frame(5), "--replace")

		s.write(filepath.Join(mine, "030b.dpx"), "mine")
		s.run(s.bob, []string{"receive", v2.id, "--out", out, "--overwrite", "--only", frame(5)})
		before := s.files(mine)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite"), 5, "030b.dpx", "--replace")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite", "--replace", "030c.dpx"), 2, "030c.dpx")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite", "--replace", ""), 2)
		equal(s, "a refusal leaves the folder as it was", maps.Equal(before, s.files(mine)), true)
		s.receive(s.bob, v2.id, out, "--overwrite", "--replace", "030b.dpx")
	})
}

func TestReplacingANamedFileDeletesNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		mine := s.receive(s.bob, v1.id, out).Path
		s.correct()
		v2 := s.send("--replaces", v1.id)
		got := result[baton.Receipt](s, s.bob, "receive", v2.id, "--out", out, "--replace", filepath.Join(mine, frame(5)))
		equal(s, "the cut frame is named as left", len(got.Extra) == 1 && got.Extra[0] == filepath.Join(mine, frame(20)), true)
		equal(s, "files listed as removed", len(got.Changes.Removed), 0)
		s.receive(s.bob, v2.id, out, "--overwrite")
	})
}

// Commit 9f0f77b kept only the marks, and a power cut may leave only the sums.
func TestEitherKindOfNoteLetsAnUntouchedFolderUpdate(t *testing.T) {
	for _, lost := range []string{"sums", "marks"} {
		t.Run(lost, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1, out := s.send("--to", "bob"), s.TempDir()
				s.receive(s.bob, v1.id, out)
				notes := ct.Must(filepath.Glob(filepath.Join(s.bob.Home, "work", "received", "*", lost+"*")))(s)
				equal(s, "notes of that kind", len(notes), 1)
				ct.Check(s, os.Remove(notes[0]))
				s.correct()
				s.render(frame(19))
				v2 := s.send("--replaces", v1.id)
				s.run(s.bob, []string{"receive", v2.id, "--out", out, "--overwrite", "--only", frame(19)}) // the cut frame's neighbour
				s.receive(s.bob, v2.id, out, "--overwrite")
			})
		})
	}
}

func TestAPartOfTheChangesReplacesNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		s.receive(s.bob, v1.id, out)
		s.correct()
		v2 := s.send("--replaces", v1.id, "--changes-only")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite", "--only", frame(5)), 5, frame(5), "all of it")
		s.run(s.bob, []string{"receive", v2.id, "--out", s.TempDir(), "--only", frame(5)})
		s.receive(s.bob, v2.id, out, "--overwrite")
	})
}
