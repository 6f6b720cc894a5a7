package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestOnlyAnAbsentRecipientWhoNeverAskedMayGoWithout(t *testing.T) {
	neverComes := func(s story) {
		for name := range s {
			if name != "job" && name != "send" && name != "census" {
				delete(s, name)
			}
		}
		s["setting"] = &history.Event{Setting: &history.Setting{Unwatched: true}}
	}
	absent := func(s story) { s["job"].Job.Absent = []string{"bo"} }
	wantCaught(t, map[string]plant{
		"expected":            {neverComes, []Rule{Lost}},
		"absent":              {func(s story) { neverComes(s); absent(s) }, nil},
		"absent, but it asks": {func(s story) { s.loseDelivery(); absent(s) }, []Rule{Lost}},
	})
}
