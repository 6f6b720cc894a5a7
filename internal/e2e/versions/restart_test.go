package versions_test

import (
	"testing"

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
