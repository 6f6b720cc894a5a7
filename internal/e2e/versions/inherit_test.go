package versions_test

import (
	"path/filepath"
	"testing"

	"baton"
)

func TestACorrectionOfSeveralPathsGoesToTheEarlierRecipients(t *testing.T) {
	inStudio(t, func(s *studio) {
		send := []string{"send", filepath.Join(s.reel, frame(1)), filepath.Join(s.reel, frame(2)), "--name", "Pack"}
		v1 := result[baton.Handoff](s, s.alice, append(send, "--to", "bob")...)
		s.write(filepath.Join(s.reel, frame(2)), "corrected")
		v2 := result[baton.Handoff](s, s.alice, append(send, "--replaces", v1.Delivery.String())...)
		got := result[baton.Receipt](s, s.bob, "receive", v2.Delivery.String(), "--out", s.TempDir())
		equal(s, "the corrected file", s.files(filepath.Join(got.Path, frame(2)))[""], "corrected")
	})
}
