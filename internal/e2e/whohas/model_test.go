package whohas

import (
	"cmp"
	"slices"
	"time"
)

// The model follows docs/guide.md and docs/record.md, and uses none of baton's code.

// The exit codes of docs/scripting.md.
const (
	exitDone     = 0
	exitFailed   = 1
	exitUsage    = 2
	exitNotYours = 3
	exitFiles    = 5
)

// A seat is one key that a delivery names: a person, alone or in a team, or a link.
type seat struct {
	house     house  // without members
	holder    string // the person, or the link's owner
	secret    string // the link
	guard     guard
	issued    time.Time // no later than when its time began to run
	lapsed    bool
	claimed   time.Time
	revokedAt int // counts the revocations from 1; 0 while it is good
}

func (s *seat) good() bool { return s.revokedAt == 0 }

// mayLapse reports whether s is a link with a time that is still running.
func (s *seat) mayLapse() bool { return s.guard.lapse > 0 && s.holder == "" && !s.lapsed }

// A download is what one person has done about one delivery, under whatever seat.
type download struct {
	state  string
	hasKey bool
	parts  map[string]bool // in the person's folder
	signed time.Time
}

type delivery struct {
	id          string
	cut         int // of the files
	seats       []*seat
	downloads   map[string]*download
	revocations int

	keep, expires        time.Duration
	settled, expiresFrom time.Time // no later than when the two terms began
	cancelled, released  bool
	timedOut             bool // while it was lent
	usedOnly             bool

	earlier, later    *delivery // versions
	borrows           bool
	revocationsBefore int // the earlier version's, at the send
}

// A model is all that the sender has done, and what came of it.
type model struct {
	deliveries []*delivery
	contacts   map[string]string // people by name
	withdrawn  map[string]bool
	to         []house       // the send command's
	keep       time.Duration // likewise
	guard      guard         // likewise
	cut        int           // counts the edits of the files, which keep their sizes
	turned     bool          // to the version before the newest delivery
	now        time.Time     // just before the step
}

// current returns the delivery that steps and views are about.
func (m *model) current() *delivery {
	newest := m.deliveries[len(m.deliveries)-1]
	if m.turned {
		return newest.earlier
	}
	return newest
}

func (m *model) nameOf(who string) string {
	for name, person := range m.contacts {
		if person == who {
			return name
		}
	}
	return ""
}

// fits reports whether one delivery can be for all of houses: it names each person once,
// alone or in one team, and no team has the name of a link.
func fits(houses []house) bool {
	for _, a := range houses {
		for _, b := range houses {
			shared := slices.ContainsFunc(a.people(), func(who string) bool { return slices.Contains(b.people(), who) })
			if shared && a.name != b.name || a.name != "" && a.name == b.name && a.kind != b.kind {
				return false
			}
		}
	}
	return true
}

func (d *delivery) where(is func(*seat) bool) []*seat {
	return slices.DeleteFunc(slices.Clone(d.seats), func(s *seat) bool { return !is(s) })
}

func (d *delivery) seatsOf(who string) []*seat {
	return d.where(func(s *seat) bool { return s.holder == who })
}

// seatsIn returns the seats that h has had.
func (d *delivery) seatsIn(h house) []*seat {
	return d.where(func(s *seat) bool {
		return s.house.kind == h.kind && s.house.name == h.name && (h.kind == "link" || slices.Contains(h.people(), s.holder))
	})
}

func anyGood(seats []*seat) bool { return slices.ContainsFunc(seats, (*seat).good) }

func (d *delivery) hasKey(who string) bool { return d.downloads[who] != nil && d.downloads[who].hasKey }

// signedState is the state of a seat by its holder's statements alone.
func (d *delivery) signedState(s *seat) string {
	if got := d.downloads[s.holder]; got != nil {
		return got.state
	}
	return "waiting"
}

// standing is the state of the furthest of seats. One who is revoked counts for nothing.
func (d *delivery) standing(seats ...*seat) string {
	for _, state := range []string{"complete", "receiving", "failed", "waiting"} {
		if slices.ContainsFunc(seats, func(s *seat) bool { return s.good() && d.signedState(s) == state }) {
			return state
		}
	}
	return "revoked"
}

// lines returns the seats of each line of a status. A team has one line for all.
func (d *delivery) lines() (lines [][]*seat) {
	for _, s := range d.seats {
		if at := slices.IndexFunc(lines, func(line []*seat) bool { return s.house.kind == "team" && line[0].house == s.house }); at >= 0 {
			lines[at] = append(lines[at], s)
		} else {
			lines = append(lines, []*seat{s})
		}
	}
	return lines
}

func (d *delivery) count() (signed, named int) {
	for _, line := range d.lines() {
		if d.standing(line...) == "complete" {
			signed++
		}
		if anyGood(line) {
			named++
		}
	}
	return signed, named
}

func (d *delivery) state() string {
	switch signed, named := d.count(); {
	case signed > 0 && signed == named:
		return "delivered"
	case d.cancelled:
		return "cancelled"
	case d.released || d.timedOut:
		return "expired"
	}
	return "in_custody"
}

// due returns the earliest time at which the data may go, or the time of one that is lent run out, if that is within the story.
func (d *delivery) due() (at time.Time, soon bool) {
	var times []time.Time
	if d.ended() && !d.lent() {
		times = append(times, time.Time{})
	}
	if d.state() == "delivered" && d.keep < long && !d.lent() {
		times = append(times, d.settled.Add(d.keep))
	}
	if d.expires == short && !d.ended() {
		times = append(times, d.expiresFrom.Add(d.expires))
	}
	if d.released || len(times) == 0 {
		return at, false
	}
	return slices.MinFunc(times, time.Time.Compare), true
}

func (m *model) mayReceive(who string) bool {
	d := m.current()
	return !d.ended() && !m.withdrawn[who] && anyGood(d.seatsOf(who))
}

// Each of the methods below takes a step, and returns the exit code that it must have.

// send is the first send or a rerun. It makes a delivery unless the last one serves.
func (m *model) send(again bool, keep time.Duration) int {
	if len(m.deliveries) > 0 && !again {
		d := m.current()
		if d.state() == "in_custody" && d.cut == m.cut && slices.ContainsFunc(m.to, func(h house) bool { return anyGood(d.seatsIn(h)) }) {
			if slices.ContainsFunc(m.to, func(h house) bool { return d.contradicts(h, m.guard) }) {
				return exitUsage
			}
			if keep != m.keep {
				d.keep, m.keep = keep, keep
			}
			return exitDone
		}
		for _, h := range m.to {
			seats := d.seatsIn(h)
			if !anyGood(seats) || h.kind == "team" && slices.ContainsFunc(seats, func(s *seat) bool { return !s.good() }) {
				return exitFailed
			}
		}
	}
	if slices.ContainsFunc(m.to, m.namesWithdrawn) {
		return exitUsage
	}
	m.keep = keep
	m.deliveries = append(m.deliveries, &delivery{cut: m.cut, keep: keep, downloads: map[string]*download{}})
	for _, h := range m.to {
		m.add(h, m.guard)
	}
	return exitDone
}

func (m *model) namesWithdrawn(h house) bool {
	return slices.ContainsFunc(h.people(), func(who string) bool { return m.withdrawn[who] })
}

// contradicts reports whether h has a link that stands, and was issued on other terms.
func (d *delivery) contradicts(h house, g guard) bool {
	return h.kind == "link" && slices.ContainsFunc(d.seatsIn(h), func(s *seat) bool {
		return s.good() && (g.locked != s.guard.locked || g.lapse != 0 && g.lapse != s.guard.lapse)
	})
}

func (m *model) add(h house, g guard) int {
	d := m.current()
	clashes := func(s *seat) bool {
		other := s.house
		if other.kind != "link" {
			other.members = s.holder
		}
		freed := d.earlier != nil && h.kind == "link" && !s.good() // a second version's teams may have been links
		return !freed && !fits([]house{h, other})
	}
	switch {
	case d.ended():
		return exitFailed
	case slices.ContainsFunc(d.seats, clashes):
		return exitUsage
	}
	for _, s := range d.seatsIn(h) {
		if s.lapsed && s.good() { // a new link replaces it
			m.revokeSeats(d, []*seat{s})
		}
	}
	if d.contradicts(h, g) {
		return exitUsage
	} else if h.kind == "link" && !anyGood(d.seatsIn(h)) {
		d.seats, d.settled = append(d.seats, &seat{house: h, guard: g, issued: m.now}), m.now
	}
	var named []*seat
	for _, who := range h.people() {
		s := &seat{house: house{kind: h.kind, name: h.name}, holder: who}
		if had := d.seatsIn(house{h.kind, h.name, who}); len(had) > 0 {
			if s = had[0]; s.good() || len(h.people()) > 1 && d.revokedAlone(s) {
				continue
			}
		}
		if named = append(named, s); m.withdrawn[who] {
			return exitUsage
		}
	}
	for _, s := range named {
		if s.revokedAt, d.settled = 0, m.now; !slices.Contains(d.seats, s) {
			d.seats = append(d.seats, s)
		}
	}
	return exitDone
}

// revokedAlone reports whether the team of s has gone on without it.
func (d *delivery) revokedAlone(s *seat) bool {
	return slices.ContainsFunc(d.seats, func(other *seat) bool {
		return other.house == s.house && (other.good() || other.revokedAt > s.revokedAt)
	})
}

// revoke takes all that a name means: a contact, a link and a team. Without a name it takes a person.
func (m *model) revoke(name, who string) int {
	d := m.current()
	who = cmp.Or(m.contacts[name], who)
	meant := d.where(func(s *seat) bool { return name != "" && s.house.name == name || who != "" && s.holder == who })
	for _, s := range meant { // whoever is revoked in person or with a team also loses the links that they have used
		if s.house.kind != "link" {
			meant = append(meant, d.seatsOf(s.holder)...)
		}
	}
	m.revokeHeirs(d, meant) // also if d has ended
	switch {
	case len(meant) == 0:
		return exitUsage
	case d.ended() && anyGood(meant):
		return exitFailed
	}
	m.revokeSeats(d, meant)
	return exitDone
}

func (m *model) revokeSeats(d *delivery, seats []*seat) {
	d.revocations++
	for _, s := range seats {
		if s.good() {
			s.revokedAt, d.settled = d.revocations, m.now
		}
	}
}

func (m *model) setTerm(verb string, term time.Duration) int {
	switch d := m.current(); {
	case d.ended():
		return exitFailed
	case verb == "keep":
		d.keep = term
	default:
		d.expires, d.expiresFrom = term, m.now
	}
	return exitDone
}

func (m *model) cancel() int {
	d := m.current()
	d.cancelled = d.cancelled || !d.ended()
	return exitDone
}

// useLink gives a link to the first who uses it, and then receives. A look, or a try that fails on its folder, uses none.
func (m *model) useLink(link *seat, who, how string) int {
	d := m.current()
	open := link.holder == "" && link.good() && !link.lapsed && !d.ended() && !m.withdrawn[who] && !m.withdrawn[sender]
	switch {
	case how == "no passphrase" || how == "wrong passphrase":
		return exitUsage
	case open && how == "look":
		return exitDone
	case open && how == "fails" && !*released:
		return exitFiles
	case open:
		link.holder, link.claimed, d.settled = who, m.now, m.now
	case link.holder != who || !link.good():
		return exitNotYours
	case how == "look" && d.standing(link) == "complete" && !m.withdrawn[who]: // also once the data is gone
		return exitDone
	}
	return m.receive(who, how)
}

func (m *model) receive(who, how string) int {
	if !m.mayReceive(who) {
		return exitNotYours
	} else if how == "look" {
		return exitDone
	}
	d := m.current()
	if d.downloads[who] == nil {
		d.downloads[who] = &download{parts: map[string]bool{}}
	}
	got, state, code := d.downloads[who], "complete", exitDone
	switch how {
	case "fails":
		state, code = "failed", exitFiles
	case "only a", "only b":
		if got.parts[how], d.usedOnly = true, true; len(got.parts) < 2 {
			state = "receiving"
		}
	}
	got.hasKey = got.hasKey || how != "fails"
	if state == "complete" {
		clear(got.parts) // the folder is taken away
	}
	if got.state != "complete" {
		if got.state = state; state == "complete" {
			got.signed, d.settled = m.now, m.now
		}
	}
	return code
}
