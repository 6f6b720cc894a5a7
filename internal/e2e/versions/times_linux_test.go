package versions_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/files/dest"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAPartWithoutSumsOfACancelledVersionIsProvedByItsChangeTimes(t *testing.T) {
	if !dest.HasTrueTimes(t.TempDir()) {
		t.Skip("it needs a file system whose change times baton trusts")
	}
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		s.run(s.bob, []string{"receive", v1.id, "--out", out, "--only", "00[56].dpx"})
		s.run(s.bob, []string{"receive", v1.id, "--out", out, "--only", frame(30)})
		painted := filepath.Join(out, "reel", frame(6))
		sent := ct.Must(os.Stat(painted))(s).ModTime()
		s.write(painted, string(make([]byte, frameBytes)))
		ct.Check(s, os.Chtimes(painted, sent, sent))
		s.run(s.bob, []string{"receive", v1.id, "--out", out, "--only", frame(31)})
		s.forgetSums(s.bob)
		for _, note := range ct.Must(filepath.Glob(filepath.Join(s.bob.Home, "work", "received", "*", "part.1.*")))(s) {
			ct.Check(s, os.Rename(note, strings.Replace(note, "part.1.", "arrived.1.", 1))) // as commit 9f0f77b named them
		}
		s.correct()
		s.edit("cancel", v1.id)
		v2 := s.send("--replaces", v1.id)
		s.run(s.bob, []string{"receive", v2.id, "--out", out, "--overwrite", "--only", frame(5)})
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite"), 5, frame(6))
	})
}
