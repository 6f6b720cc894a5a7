package versions_test

import (
	"testing"
	"time"

	ct "baton/internal/lab/kit/clustertest"
)

// A node's clock stands while it is down, so only the first node finds the expiry due.
func TestNoRecordNodeSignsALendersExpiryAlone(t *testing.T) {
	inStudio(t, func(s *studio) {
		const term = 20 * time.Minute
		v1 := s.send("--to", "bob")
		s.correct()
		s.patch(v1, v1)
		s.edit("expire", v1.id, "--expires", term.String())
		due := time.Now().Add(term)
		for _, node := range s.Records()[1:] {
			ct.Check(s, node.Kill())
			time.Sleep(3 * time.Minute)
			ct.Check(s, node.Restart(s.Context()))
			time.Sleep(30 * time.Second)
		}
		time.Sleep(time.Until(due) + time.Minute)
		s.edit("expire", v1.id, "--expires", "0")
		ct.Check(s, s.Records()[1].Kill())
		s.edit("add", v1.id, "--to", "carol")
	})
}
