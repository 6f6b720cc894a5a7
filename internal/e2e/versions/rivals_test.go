package versions_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

func TestTwoCorrectionsAtOnceAreBothAccountedFor(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1, other, bobs := s.send("--to", "bob,carol,dave"), filepath.Join(s.TempDir(), "reel"), s.TempDir()
		ct.Check(s, os.CopyFS(other, os.DirFS(s.reel)))
		s.write(filepath.Join(other, frame(7)), "another correction")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--limit", "20kB")
		s.awaitUpload()
		sending.Kill()
		rival := ct.Must(s.alice.Send(s.Context(), other, "carol,dave", "--replaces", v1.id))(s).Delivery
		v2 := s.send("--replaces", v1.id)
		s.receive(s.bob, v2.id, bobs)
		s.run(s.carol, []string{"receive", rival, "--out", s.TempDir()})

		for _, id := range []string{v1.id, v2.id, rival} {
			status, has := s.status(s.alice, id), map[string]string{}
			for _, version := range status.Versions {
				for _, r := range status.Having(version.Delivery) {
					has[r.Name] += version.Delivery.String()
				}
			}
			equal(s, "who has which", fmt.Sprint(has), fmt.Sprint(map[string]string{"bob": v2.id, "carol": rival}))
		}
		s.run(s.alice, []string{"revoke", v2.id, "--to", "carol"}, rival[:12], "is still for carol")
		s.edit("revoke", rival, "--to", "dave")
		ct.Check(s, os.Remove(filepath.Join(s.reel, "030b.dpx")))
		v3 := s.send("--replaces", v2.id)
		s.receive(s.bob, v3.id, bobs, "--overwrite")
		ct.Fails(s, s.dave.Run(s.Context(), "status", v3.id), 3)
	})
}

func TestARevocationDuringTheUploadAlsoReachesThoseWhomTheSendNames(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol,dave")
		s.edit("revoke", v1.id, "--to", "dave")
		s.correct()
		sending := s.alice.Start(s.Context(), "send", s.reel, "--replaces", v1.id, "--to", "bob,carol,dave", "--again", "--limit", "20kB")
		v2 := s.awaitUpload()
		s.edit("revoke", v1.id, "--to", "carol")
		ct.Check(s, sending.Wait().Err())
		ct.Fails(s, s.carol.Run(s.Context(), "receive", v2, "--out", s.TempDir()), 3, "revoked")
		s.receive(s.dave, v2, s.TempDir())
	})
}

func TestARevocationThatComesTooLateNamesTheLiveVersion(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob")
		s.edit("cancel", v1.id)
		s.correct()
		v2 := s.send("--replaces", v1.id)
		ct.Fails(s, s.alice.Run(s.Context(), "revoke", v1.id, "--to", "bob"), 1, v2.Delivery.Short(), "is still for bob")
	})
}
