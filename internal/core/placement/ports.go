package placement

import (
	"slices"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
)

// Every byte that a recipient gets passes an open port: its holder's, or a middle relay's. An outbound-only
// holder replaces middle relays that fail, so its copy is cut off only with the network's last open port.

// countVolunteers counts the volunteers of r who have a relay which fits, up to most.
func countVolunteers(r *roster.Roster, most int, fits func(*roster.Relay) bool) int {
	relays, found := r.Relays(), make([]string, 0, most)
	for i := 0; i < len(relays) && len(found) < most; i++ {
		if fits(&relays[i]) && !slices.Contains(found, relays[i].Volunteer) {
			found = append(found, relays[i].Volunteer)
		}
	}
	return len(found)
}

// answering narrows fits to the relays that are not silent, since the roster lists a dead relay for another minute.
// silent may be nil.
func answering(fits func(*roster.Relay) bool, silent func(identity.ID) bool) func(*roster.Relay) bool {
	return func(r *roster.Relay) bool { return fits(r) && (silent == nil || !silent(r.ID)) }
}

// CheckPorts returns an error of class [fault.Later] unless r has enough volunteers with an open port. With enough, a
// lot's last holder can still be reached after all its other holders are lost.
func CheckPorts(copies int, r *roster.Roster) error { return CheckAnsweringPorts(copies, r, nil) }

// CheckAnsweringPorts is [CheckPorts] without the relays that are silent.
func CheckAnsweringPorts(copies int, r *roster.Roster, silent func(identity.ID) bool) error {
	open := countVolunteers(r, copies, answering((*roster.Relay).Reachable, silent))
	if open == copies {
		return nil
	}
	listed := countVolunteers(r, copies, (*roster.Relay).Reachable)
	if listed == copies { // the ports are there, and the trouble may well be at this end
		return fault.WithHint(
			fault.Later.Errorf("this computer gets an answer from %d of the volunteers with an open port, and %d copies need %d", open, copies, copies),
			"check this computer's connection, or wait for those relays to return")
	}
	return fault.WithHint(
		fault.ForLackOfRelays(fault.Later.Errorf("only %d of the volunteers that are up have an open port, and %d copies need %d: all the others are reached through them", listed, copies, copies)),
		"try again when more volunteers have opened a port, or ask for fewer --copies")
}

// PortsRest reports whether the volunteers' hours leave fewer open ports in some hour than the copies have at present.
func PortsRest(copies int, r *roster.Roster, hour int) bool {
	working := countVolunteers(r, copies, func(relay *roster.Relay) bool { return !relay.Away.Has(hour) && relay.Reachable() })
	return working < countVolunteers(r, copies, (*roster.Relay).Reachable)
}

// Exposed returns counts as recipients see them: no lot has more copies than there are volunteers with an open port.
// Repair uses the unadjusted counts, since a further copy would not help.
func (c *Counter) Exposed(counts []Count, silent func(identity.ID) bool) []Count {
	open := countVolunteers(c.whole, c.Copies, answering((*roster.Relay).Reachable, silent))
	if open == c.Copies {
		return counts
	}
	counts, lone := slices.Clone(counts), LonePort(c.whole, silent)
	for i := range counts {
		n := &counts[i]
		if n.Copies, n.Anywhere = min(n.Copies, open), min(n.Anywhere, open); lone {
			n.Sure = min(n.Sure, 1)
		}
	}
	return counts
}

// LonePort reports whether the loss of one volunteer would leave r no relay that recipients can call.
func LonePort(r *roster.Roster, silent func(identity.ID) bool) bool {
	return countVolunteers(r, 2, answering(func(relay *roster.Relay) bool { return !relay.OutboundOnly() }, silent)) < 2
}

// hasPortsForAll reports whether every lot can be given a reachable holder, with no volunteer over its share. It
// allows for an upload giving each lot up to two reachable holders while they last.
func hasPortsForAll(g geometry.Geometry, share int, r *roster.Roster) bool {
	need := (2*g.Width() + share - 1) / max(share, 1)
	return share >= g.Width() || countVolunteers(r, need, (*roster.Relay).Reachable) == need
}
