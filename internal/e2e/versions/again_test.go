package versions_test

import (
	"testing"
	"time"

	"baton"
	ct "baton/internal/lab/kit/clustertest"
)

func TestAgainLeavesAnUploadThatWasBegunWithoutIt(t *testing.T) {
	for name, change := range map[string]func(*studio){"the same files": func(*studio) {}, "other files": (*studio).correct} {
		t.Run(name, func(t *testing.T) {
			inStudio(t, func(s *studio) {
				sending := s.alice.Start(s.Context(), "send", s.reel, "--to", "bob", "--limit", "20kB")
				first := s.awaitUpload()
				s.edit("add", first, "--to", "carol")
				sending.Kill()
				change(s)
				second := s.send("--to", "bob", "--again")
				equal(s, "the first upload", s.status(s.alice, first).State, baton.Uploading)
				ct.Fails(s, s.carol.Run(s.Context(), "receive", second.id, "--out", s.TempDir()), 3)
			})
		})
	}
}

func TestANewDeliveryNamesThoseWhoWereAddedToAFinishedOne(t *testing.T) {
	inStudio(t, func(s *studio) {
		s.edit("add", s.send("--to", "bob").id, "--to", "carol")
		s.run(s.alice, []string{"send", s.reel, "--to", "bob", "--again"}, "the new one is not for carol")
	})
}

func TestAgainLeavesAnUploadWhoseFilesHaveOtherBytesOfTheSameSize(t *testing.T) {
	inStudio(t, func(s *studio) {
		sending := s.alice.Start(s.Context(), "send", s.reel, "--to", "bob", "--limit", "20kB")
		first := s.awaitUpload()
		time.Sleep(5 * time.Second)
		sending.Kill()
		s.render(frame(0))
		second := s.send("--to", "bob", "--again")
		equal(s, "the first upload", s.status(s.alice, first).State, baton.Uploading)
		s.receive(s.bob, second.id, s.TempDir())
	})
}
