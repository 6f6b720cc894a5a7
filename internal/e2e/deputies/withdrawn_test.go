package deputies

import (
	"testing"
	"time"

	"baton"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestADeliveryWaitsForTheLinkOfAWithdrawnDeputy(t *testing.T) {
	const scale = 3600
	inStudioWith(t, cluster.Options{TimeScale: scale}, func(t *testing.T, s *studio) {
		s.run(s.alice, "deputy", "add", "dora")
		id, files := s.send("--keep", "24s")
		s.link(s.dora, id, "North")
		ct.Receive(t, s.bob, id, files)
		s.withdraw("dora")
		s.says(s.run(s.alice, "status", id), "its link is void")
		time.Sleep(100 * time.Hour / scale)
		if status := last[baton.Status](t, s.alice, "status", id); status.State != baton.InCustody || !status.Recipients[1].Withdrawn {
			t.Fatalf("four days later it is %+v", status)
		}
		ct.Receive(t, s.house(), s.link(s.alice, id, "North again"), files)
	})
}
