package versions_test

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestChangesAloneUpdateTheCopiesThatWereSignedFor(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, bobs, carols := s.send("--to", "bob", "--to-any", "South=carol,dave", "--keep", "0"), s.TempDir(), s.TempDir()
		s.receive(s.bob, v1.id, bobs)
		ct.Fails(s, s.alice.Run(s.Context(), "send", s.reel, "--replaces", v1.id, "--changes-only"), 2, "these have not", "carol", "dave")
		s.receive(s.carol, v1.id, carols)
		s.awaitEmptyRelays()
		s.correct()
		v2 := s.send("--replaces", v1.id, "--changes-only")
		s.atMost("uploaded", v2.SentBytes, little)
		equal(s, "the handoff says so", v2.ChangesOnly, true)
		s.run(s.bob, []string{"status", v2.id}, "only the changes")
		ct.Fails(s, s.dave.Run(s.Context(), "status", v2.id), 3)
		ct.Fails(s, s.alice.Run(s.Context(), "add", v2.id, "--to", "dave"), 2, "these have not: dave")
		ct.Fails(s, s.alice.Run(s.Context(), "add", v2.id, "--to-link", "North"), 2, "these have not: North")
		s.receive(s.bob, v2.id, bobs, "--overwrite")
		s.receive(s.carol, v2.id, s.TempDir())

		s.awaitEmptyRelays()
		s.render(frame(9))
		v3 := s.send("--replaces", v2.id, "--changes-only")
		s.atMost("uploaded for the third", v3.SentBytes, little)
		s.receive(s.bob, v3.id, bobs, "--overwrite")
		s.receive(s.carol, v3.id, carols, "--overwrite")
	})
}

func TestOneWhoHasLostTheEarlierFilesIsToldWhichAndSignsNothing(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, out := s.send("--to", "bob"), s.TempDir()
		mine := s.receive(s.bob, v1.id, out).Path
		s.correct()
		v2 := s.send("--replaces", v1.id, "--changes-only")
		delivered := s.files(mine)
		ct.Check(s, os.Remove(filepath.Join(mine, frame(12))))
		s.write(filepath.Join(mine, frame(35)), strings.Repeat("x", frameBytes))
		before := s.files(mine)
		ct.Fails(s, s.bob.Run(s.Context(), "receive", v2.id, "--out", out, "--overwrite"), 5, frame(12)+": is missing", frame(35)+": has changed", "without --changes-only")
		equal(s, "the folder is as it was", maps.Equal(before, s.files(mine)), true)
		equal(s, "bob's state", s.status(s.bob, v2.id).Mine, baton.Failed)

		for _, name := range []string{frame(12), frame(35)} {
			s.write(filepath.Join(mine, name), delivered[string(filepath.Separator)+name])
		}
		s.receive(s.bob, v2.id, out, "--overwrite")
		ct.Check(s, os.RemoveAll(mine))
		s.receive(s.bob, s.send("--replaces", v2.id).id, out)
	})
}
