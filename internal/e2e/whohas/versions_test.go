package whohas

import (
	"cmp"
	"fmt"
	"slices"
)

// A story has second versions, but no third. Whether that borrows from the second is the program's choice.

// ended reports whether nobody can have d any more, though its data may stay for a later version.
func (d *delivery) ended() bool { return d.released || d.cancelled || d.timedOut }

// lent reports whether a later version keeps d's data on the relays.
func (d *delivery) lent() bool { return d.later != nil && d.later.borrows && !d.later.released }

// heirs returns the seats of a second version: all that are good, and each person once. The owner of
// a link needs no new one, and is a team of one under its name.
func (d *delivery) heirs() (seats []*seat) {
	for _, links := range []bool{false, true} {
		for _, s := range d.where(func(s *seat) bool { return s.good() && (s.house.kind == "link") == links }) {
			heir := &seat{house: s.house, holder: s.holder}
			if links && s.holder != "" {
				heir.house.kind = "team"
			} else if links {
				heir.guard = d.strictestGuard()
			}
			if s.holder == "" || !slices.ContainsFunc(seats, func(other *seat) bool { return other.holder == s.holder }) {
				seats = append(seats, heir)
			}
		}
	}
	return seats
}

// strictestGuard returns the terms of the links that take the place of the unused ones.
func (d *delivery) strictestGuard() (g guard) {
	for _, s := range d.where(func(s *seat) bool { return s.good() && s.holder == "" }) {
		if g.locked = g.locked || s.guard.locked; s.guard.lapse > 0 {
			g.lapse = min(cmp.Or(g.lapse, s.guard.lapse), s.guard.lapse)
		}
	}
	return g
}

// revokeHeirs takes the owners of links off the later version, which names them only for that.
func (m *model) revokeHeirs(d *delivery, revoked []*seat) {
	for _, link := range revoked {
		if link.house.kind == "link" && d.later != nil && !d.later.ended() && anyGood(d.later.seatsIn(house{"team", link.house.name, link.holder})) {
			m.revokeSeats(d.later, d.later.seatsOf(link.holder))
		}
	}
}

// cameByLink reports whether a line is the team of one that a link's owner has become, which reports show as the link.
func (d *delivery) cameByLink(line []*seat) bool {
	s := line[0]
	return d.earlier != nil && len(line) == 1 && s.house.kind == "team" &&
		slices.ContainsFunc(d.earlier.seatsIn(house{kind: "link", name: s.house.name}), func(link *seat) bool { return link.holder == s.holder })
}

// replace sends a second version to the same houses. Run again, it reports that one.
func (m *model) replace() int {
	first := m.current()
	if first.earlier != nil {
		return exitDone
	}
	seats := first.heirs()
	if len(seats) == 0 || slices.ContainsFunc(seats, func(s *seat) bool { return m.withdrawn[s.holder] }) {
		return exitUsage
	}
	first.later = &delivery{
		cut: m.cut, keep: m.keep, downloads: map[string]*download{}, seats: seats, settled: m.now,
		earlier: first, borrows: !first.ended(), revocationsBefore: first.revocations,
	}
	m.deliveries = append(m.deliveries, first.later)
	return exitDone
}

// repeatable reports whether the send of a second version has nothing new to do.
func (d *delivery) repeatable() bool {
	return d.state() == "in_custody" && d.revocations == 0 && d.earlier.revocations == d.revocationsBefore &&
		!slices.ContainsFunc(slices.Concat(d.seats, d.earlier.seats), func(s *seat) bool { return s.guard != guard{} })
}

// mayRefuse reports whether adding h could give it bytes that only the earlier version has.
func (d *delivery) mayRefuse(h house) bool {
	return d.borrows && (h.kind == "link" || slices.ContainsFunc(h.people(), func(who string) bool { return !anyGood(d.earlier.seatsOf(who)) }))
}

func (d *delivery) idOrNone() string {
	if d == nil {
		return ""
	}
	return d.id
}

func (d *delivery) compareLineage(got status) string {
	return cmp.Or(differ("replaces", got.Replaces, d.earlier.idOrNone()), differ("replaced_by", got.ReplacedBy, d.later.idOrNone()))
}

// compareLatest judges which version each person is said to have.
func (p *play) compareLatest(got status, d *delivery) string {
	if d.earlier == nil && d.later == nil {
		return ""
	}
	for _, line := range got.Recipients {
		if houseOf(line).kind != "person" || line.Revoked {
			continue
		}
		who, latest := p.personWith(line.ID), ""
		for _, version := range []*delivery{d.earlier, d, d.later} {
			if version != nil && version.downloads[who] != nil && version.downloads[who].state == "complete" {
				latest = version.id
			}
		}
		if line.Latest != latest {
			return fmt.Sprintf("latest: it says that %s has %.8q, and should say %.8q", who, line.Latest, latest)
		}
	}
	return ""
}
