package checker

import (
	"testing"

	"baton/internal/lab/rig/history"
)

func TestARestrictedDeliveryStaysOnItsRelays(t *testing.T) {
	seenOnFirst := func(delivery string, allowed ...string) func(story) {
		return func(s story) {
			s["job"].Job.Allowed = allowed
			s["seen"] = &history.Event{Seen: &history.Seen{Node: "relay-0", Delivery: delivery}}
		}
	}
	wantCaught(t, map[string]plant{
		"not restricted":      {seenOnFirst("d"), nil},
		"on an allowed relay": {seenOnFirst("d", "relay-0"), nil},
		"on another":          {seenOnFirst("d", "relay-1"), []Rule{Strayed}},
		"another delivery":    {seenOnFirst("e", "relay-1"), nil},
	})
}
