package versions_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/treetest"
)

func TestAnUpdatesLastLinesNameItsOldFiles(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		equal(s, "the old files of a first receive", s.receive(s.bob, v1.id, out).OldFiles, "")
		s.correct()
		s.run(s.bob, []string{"receive", s.send("--replaces", v1.id).id, "--out", out, "--overwrite"}, "are kept in\n  "+filepath.Join(out, "baton-old-files-"))
	})
}

func TestAFileThatIsGivenUpForAFirstVersionIsKept(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		mine := filepath.Join(out, "reel", frame(3))
		s.write(mine, "my grade")
		got := s.receive(s.bob, v1.id, out, "--replace", mine)
		equal(s, "what is kept", fmt.Sprint(treetest.Read(s, filepath.Join(got.OldFiles, "reel"))), fmt.Sprint(treetest.Files{frame(3): "my grade"}))
		equal(s, "it lists changes", got.Changes != nil, false)
	})
}

func TestAColleaguesUpdateKeepsAFileThatWasPutBack(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, shared := s.send("--to", "bob,carol"), s.TempDir()
		s.receive(s.carol, v1.id, shared)
		reel := s.receive(s.bob, v1.id, shared).Path
		cut := treetest.Files{frame(20): treetest.Read(s, reel)[frame(20)]}
		s.correct()
		v2 := s.send("--replaces", v1.id)
		hers := s.receive(s.carol, v2.id, shared, "--overwrite").OldFiles
		ct.Check(s, os.Rename(filepath.Join(hers, "reel", frame(20)), filepath.Join(reel, frame(20))))
		his := s.receive(s.bob, v2.id, shared, "--overwrite").OldFiles
		equal(s, "his update has kept it, in a folder of its own", his != hers && maps.Equal(treetest.Read(s, filepath.Join(his, "reel")), cut), true)
	})
}
