package whohas

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"pgregory.net/rapid"

	"baton/internal/lab/cluster"
)

// The deputy is no recipient, and has the sender's contacts.
const deputy = "dora"

// withDeputy gives half of the stories a deputy, who is named and removed at any point, and tries half of the edits.
func withDeputy(t *rapid.T, steps []step) (with []step) {
	if !rapid.Bool().Draw(t, "") {
		return steps
	}
	for i, s := range steps {
		if i == 0 && pick(t, true, true, true, false) {
			with = append(with, step{verb: "deputy", how: "add"})
		} else if how := pick(t, "", "", "", "", "", "", "", "add", "add", "remove"); how != "" {
			with = append(with, step{verb: "deputy", how: how})
		}
		s.byDeputy = (s.verb == "cancel" || slices.Contains(edits, s.verb)) && rapid.Bool().Draw(t, "")
		with = append(with, s)
	}
	return with
}

func (s step) editor() string {
	if s.byDeputy {
		return deputy
	}
	return sender
}

// depute names the deputy, for the live deliveries and all later ones, or removes her.
func (m *model) depute(how string) int {
	if m.deputed = how == "add"; !m.deputed && !m.everDeputed {
		return exitUsage
	}
	m.everDeputed = true
	for _, d := range m.deliveries {
		d.removedSince = d.removedSince || d.appointed && !m.deputed
		d.appointed = d.appointed || m.deputed && !d.released
	}
	return exitDone
}

func (m *model) manages(d *delivery) bool { return m.deputed && d.appointed }

// isAnothersLink reports whether h is a good link that whoever takes the step has not issued.
func (m *model) isAnothersLink(h house) bool {
	return h.kind == "link" && slices.ContainsFunc(m.current.seatsIn(h), func(s *seat) bool { return s.good() && s.deputyAdded != m.byDeputy })
}

func (p *play) joinDeputy() error {
	p.users[deputy] = &cluster.User{Binary: p.Binary, Home: filepath.Join(p.dir, deputy)}
	invite := p.operate(p.ctx, "invite", "--user", p.inviteOf(deputy))
	joined, err := cluster.Last[struct{ ID string }](p.run(deputy, "join", strings.TrimSpace(invite.Stdout)))
	p.users[deputy].ID = joined.ID
	for _, who := range members {
		err = errors.Join(err, p.run(deputy, "contact", "add", who, p.idOf(who)).Err())
	}
	return errors.Join(invite.Err(), err)
}

func (p *play) editContacts(s step, args ...string) bool {
	args = append([]string{"contact"}, args...)
	return p.exits(s, p.run(sender, args...), exitDone) && p.exits(s, p.run(deputy, args...), exitDone)
}

// viewDeputy judges the deputy's list, which must also say which edits are hers.
func (p *play) viewDeputy() string {
	if !p.everDeputed {
		return ""
	}
	ran := p.run(deputy, "sent")
	all, err := cluster.Lines[status](ran)
	if err != nil {
		return fails(err)
	}
	d := p.current
	got, difference := listed(all, slices.DeleteFunc(slices.Clone(p.deliveries), func(d *delivery) bool { return !p.manages(d) }), d)
	if difference != "" || !p.manages(d) {
		return difference
	}
	var said, want []string
	for _, line := range got.Recipients {
		people := line.Team
		if people == nil {
			people = []recipient{line}
		}
		for _, r := range people {
			said = append(said, fmt.Sprintln(houseOf(line), p.personWith(r.ID), r.AddedBy.Member == p.inviteOf(deputy), r.RevokedBy.Member == p.inviteOf(deputy)))
		}
	}
	for _, s := range d.seats {
		want = append(want, fmt.Sprintln(s.house, s.holder, s.deputyAdded, s.deputyRevoked))
	}
	return cmp.Or(p.compare(got, d, true), differ("authors", sorted(said), sorted(want)))
}
