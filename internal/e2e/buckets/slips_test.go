package buckets

import (
	"testing"

	ct "baton/internal/lab/kit/clustertest"
)

func TestABucketRefusesTheSlipsThatAFolderDoes(t *testing.T) {
	onBoth(t, func(s *scene) {
		second := frames(1, 2)
		earlier := s.send(frames(1, 2, 3))
		id := s.correct(earlier, second)
		s.receive(id)
		ct.Fails(s, s.try(earlier), 5, "got version 2", "--overwrite")
		ct.Fails(s, s.bob.Run(s.Context(), "receive", earlier, "--out", s.into.At("in/reel"), "--overwrite"), 2, "own folder")
		s.wantObjects(s.into, "in/reel/", second)
	})
}
