package placement

import (
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/roster"
)

// Every byte that a recipient gets passes an open port: its holder's, or a middle relay's. An outbound-only
// holder replaces middle relays that fail, so its copy is cut off only with the network's last open port.

// countVolunteers counts those of r that have a relay which fits, up to most.
func countVolunteers(r *roster.Roster, most int, fits func(*roster.Relay) bool) int {
	relays, found := r.Relays(), make([]string, 0, most)
	for i := 0; i < len(relays) && len(found) < most; i++ {
		if fits(&relays[i]) && !slices.Contains(found, relays[i].Volunteer) {
			found = append(found, relays[i].Volunteer)
		}
	}
	return len(found)
}

// CheckPorts reports whether r has so many volunteers with an open port that the loss of
// all but one of a lot's holders can't cut the last one off. If not, the error is of class [fault.Later].
func CheckPorts(copies int, r *roster.Roster) error {
	open := countVolunteers(r, copies, (*roster.Relay).Reachable)
	if open == copies {
		return nil
	}
	return fault.WithHint(
		fault.Later.Errorf("only %d of the volunteers that are up have an open port, and %d copies need %d: all the others are reached through them", open, copies, copies),
		"try again when more volunteers have opened a port, or ask for fewer --copies")
}

// Exposed returns counts as recipients stand to them: no lot has more copies than there are
// volunteers with an open port. Repair goes by the plain counts, since no further copy helps.
func (c *Counter) Exposed(counts []Count) []Count {
	open := countVolunteers(c.whole, c.Copies, (*roster.Relay).Reachable)
	if open == c.Copies {
		return counts
	}
	counts, lone := slices.Clone(counts), LonePort(c.whole)
	for i := range counts {
		n := &counts[i]
		if n.Copies, n.Anywhere = min(n.Copies, open), min(n.Anywhere, open); lone {
			n.Sure = min(n.Sure, 1)
		}
	}
	return counts
}

// LonePort reports whether the loss of one volunteer would leave r no relay that recipients can call.
func LonePort(r *roster.Roster) bool {
	return countVolunteers(r, 2, func(relay *roster.Relay) bool { return !relay.OutboundOnly() }) < 2
}

// hasPortsForAll reports whether every lot can be given a reachable holder, with no volunteer over its share.
// An upload gives a lot up to two of them while they last.
func hasPortsForAll(g geometry.Geometry, share int, r *roster.Roster) bool {
	need := (2*g.Width() + share - 1) / max(share, 1)
	return share >= g.Width() || countVolunteers(r, need, (*roster.Relay).Reachable) == need
}
