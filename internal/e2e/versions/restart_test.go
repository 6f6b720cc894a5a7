package versions_test

import (
	"testing"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestARerunKeepsTheTermsOfAnUploadWhoseSourceChangedUnderIt(t *testing.T) {
	inStudio(t, func(s *studio) {
		flags := []string{"--to", "bob", "--expires", "2d", "--volunteers", ct.Volunteers(s, 0, 1, 2)}
		first, finish := s.sendSlowly(flags...)
		s.edit("expire", first, "--expires", "30d")
		s.edit("widen", first, "--volunteers", ct.Volunteers(s, 3))
		s.render(frame(frames))
		ct.Fails(s, finish(), 5, "the source changed")
		s.hasTerms(s.send(flags...), 30*day, day, 4)
	})
}

func TestACorrectionThatStartsAnewLeavesOutWhoeverWasRevokedDuringIt(t *testing.T) {
	for _, c := range []struct {
		name    string
		inFirst bool // the revocation is made in the earlier version, and not in the upload
		flags   []string
	}{{"in the earlier version", true, nil}, {"in the upload", false, nil}, {"despite --again", false, []string{"--again"}}} {
		t.Run(c.name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				v1 := s.send("--to", "bob,carol", "--to-link", "North", "--to-any", "South=dave")
				s.correct()
				first, finish := s.sendSlowly(append(c.flags, "--replaces", v1.id, "--to", "bob,carol", "--to-link", "North", "--to-any", "South=dave")...)
				s.edit("revoke", map[bool]string{true: v1.id, false: first}[c.inFirst], "--to", "carol", "--to-link", "North", "--to-any", "South")
				s.loseLots(v1.id)
				run := finish()
				ct.Check(s, run.Err())
				equal(s, "the first try", s.status(s.alice, first).State, baton.Cancelled)
				v2 := s.status(s.alice, v1.id).ReplacedBy.String()
				for _, r := range s.status(s.alice, v2).Recipients {
					equal(s, "whether "+r.Name+" is revoked", r.Standing == baton.Revoked, r.Name != "bob")
				}
				s.receive(s.bob, v2, s.TempDir())
				ct.Fails(s, s.carol.Run(s.Context(), "receive", v2, "--out", s.TempDir()), 3)
				ct.Fails(s, s.dave.Run(s.Context(), "receive", v2, "--out", s.TempDir()), 3)
			})
		})
	}
}

func TestACorrectionDoesNotStartAnewForNobody(t *testing.T) {
	inStudio(t, func(s *studio) {
		v1 := s.send("--to", "bob,carol")
		s.correct()
		_, finish := s.sendSlowly("--replaces", v1.id, "--to", "carol")
		s.edit("revoke", v1.id, "--to", "carol")
		s.loseLots(v1.id)
		ct.Fails(s, finish(), 1, "revoked")
	})
}
