package whohas

import (
	"cmp"
	"slices"
	"time"
)

// The model follows docs/reference.md and docs/design/record.md, and uses none of baton's code.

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
	claimed   time.Time
	revokedAt int   // counts the revocations from 1; 0 while it is good
	alone     bool  // a revocation that holds was of nobody else
	terms     []int // of its team, in which it was named. One ends when all its members are revoked

	deputyAdded, deputyRevoked bool
}

func (s *seat) good() bool { return s.revokedAt == 0 }

// seenFrom returns s as it is shown to the holder of some seats, or nil. A former
// teammate who has since been named in a new team of that name stays revoked there.
func (s *seat) seenFrom(own []*seat) *seat {
	shares := func(term int) bool {
		return slices.ContainsFunc(own, func(mine *seat) bool { return mine.house.kind == "team" && slices.Contains(mine.terms, term) })
	}
	switch {
	case slices.Contains(own, s), len(s.terms) > 0 && shares(slices.Max(s.terms)):
		return s
	case slices.ContainsFunc(s.terms, shares):
		former := *s
		former.revokedAt = 1
		return &former
	}
	return nil
}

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
	terms       int

	firstKeep            time.Duration // that its send asked for
	keep, expires        time.Duration
	settled, expiresFrom time.Time // no later than when the two terms began
	cancelled, released  bool
	appointed            bool // the deputy has been given its keys
	removedSince         bool // she has been removed since then, and can no longer cancel
	usedOnly             bool
	withdrawn            map[string]bool // the model's
}

// A model is all that the sender has done, and what came of it.
type model struct {
	deliveries           []*delivery
	current              *delivery         // that the last send made or reported
	contacts             map[string]string // people by name
	withdrawn            map[string]bool
	to                   []house       // the send command's
	keep                 time.Duration // likewise
	cut                  int           // counts the edits of the files
	now                  time.Time     // just before the step
	deputed, everDeputed bool          // the sender has a deputy, or has had one
	byDeputy             bool          // she takes the step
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
	case d.released:
		return "expired"
	}
	return "in_custody"
}

// awaitsNewKey reports whether a seat is revoked that nobody has signed for, and that only a withdrawn key
// could use. The sender then has three days to name another.
func (d *delivery) awaitsNewKey() bool {
	return slices.ContainsFunc(d.lines(), func(line []*seat) bool {
		return d.standing(line...) != "complete" && slices.ContainsFunc(line, func(s *seat) bool {
			return !s.good() && d.signedState(s) != "complete" && d.withdrawn[cmp.Or(s.holder, sender)]
		})
	})
}

// mayBeFetched reports whether a download's lease may put off the release. Only a cancellation overrides that.
func (d *delivery) mayBeFetched() bool { return !d.cancelled && len(d.downloads) > 0 }

// due returns the earliest time at which the data may go, if that is within the story.
func (d *delivery) due() (at time.Time, soon bool) {
	var times []time.Time
	if d.cancelled {
		times = append(times, time.Time{})
	}
	if d.state() == "delivered" && d.keep < long && !d.awaitsNewKey() {
		times = append(times, d.settled.Add(d.keep))
	}
	if d.expires == short {
		times = append(times, d.expiresFrom.Add(d.expires))
	}
	if d.released || len(times) == 0 {
		return at, false
	}
	return slices.MinFunc(times, time.Time.Compare), true
}

func (m *model) mayReceive(who string) bool {
	d := m.current
	return !d.released && !m.withdrawn[who] && anyGood(d.seatsOf(who))
}

// Each of the methods below takes a step, and returns the exit code that it must have.

// send is the first send or a rerun. It reports a live delivery of the same files and request, changes none, and
// is refused if they all had other terms. Otherwise it makes a new one, but not for anyone who is revoked in an earlier one.
func (m *model) send(again bool, keep time.Duration) int {
	differs := false
	for _, d := range slices.Backward(m.deliveries) {
		if again || d.state() != "in_custody" || d.cut != m.cut || !anyGood(d.seats) {
			continue
		} else if d.firstKeep == keep {
			m.current, m.keep = d, keep
			return exitDone
		}
		differs = true
	}
	if differs {
		return exitUsage
	} else if !again && slices.ContainsFunc(m.deliveries, m.namesRevoked) {
		return exitFailed
	}
	if slices.ContainsFunc(m.to, m.namesWithdrawn) {
		return exitUsage
	}
	m.keep = keep
	m.current = &delivery{cut: m.cut, keep: keep, firstKeep: keep, downloads: map[string]*download{}, withdrawn: m.withdrawn, appointed: m.deputed}
	m.deliveries = append(m.deliveries, m.current)
	for _, h := range m.to {
		m.add(h)
	}
	return exitDone
}

// namesRevoked reports whether the send command names a person or a link that has only revoked seats in d.
func (m *model) namesRevoked(d *delivery) bool {
	revoked := func(seats []*seat) bool { return len(seats) > 0 && !anyGood(seats) }
	return slices.ContainsFunc(m.to, func(h house) bool {
		return h.kind == "link" && revoked(d.seatsIn(h)) || slices.ContainsFunc(h.people(), func(who string) bool { return revoked(d.seatsOf(who)) })
	})
}

func (m *model) namesWithdrawn(h house) bool {
	return slices.ContainsFunc(h.people(), func(who string) bool { return m.withdrawn[who] })
}

func (m *model) add(h house) int {
	d := m.current
	all := []house{h}
	for _, s := range d.seats {
		if all = append(all, s.house); s.house.kind != "link" {
			all[len(all)-1].members = s.holder
		}
	}
	switch {
	case d.released:
		return exitFailed
	case !fits(all), m.isAnothersLink(h):
		return exitUsage
	case h.kind == "link" && !anyGood(d.seatsIn(h)):
		d.seats, d.settled = append(d.seats, &seat{house: h, deputyAdded: m.byDeputy}), m.now
	}
	var named []*seat
	for _, who := range h.people() {
		s := &seat{house: house{kind: h.kind, name: h.name}, holder: who}
		if had := d.seatsIn(house{h.kind, h.name, who}); len(had) > 0 {
			if s = had[0]; s.good() || len(h.people()) > 1 && d.revokedAlone(s) {
				continue
			}
		} else if links := d.seatsOf(who); len(h.people()) > 1 && len(links) > 0 && !anyGood(links) {
			continue
		}
		if named = append(named, s); m.withdrawn[who] {
			return exitUsage
		}
	}
	d.terms++
	term := d.terms
	if sitting := d.where(func(s *seat) bool {
		return h.kind == "team" && s.house == house{kind: h.kind, name: h.name} && s.good()
	}); len(sitting) > 0 {
		term = slices.Max(sitting[0].terms)
	}
	for _, s := range named {
		s.terms = append(s.terms, term)
		s.deputyAdded, s.deputyRevoked = m.byDeputy, false
		if s.revokedAt, s.alone, d.settled = 0, false, m.now; !slices.Contains(d.seats, s) {
			d.seats = append(d.seats, s)
		}
	}
	return exitDone
}

// revokedAlone reports whether s was singled out, or its team has gone on without it.
func (d *delivery) revokedAlone(s *seat) bool {
	return s.alone || slices.ContainsFunc(d.seats, func(other *seat) bool {
		return other.house == s.house && (other.good() || other.revokedAt > s.revokedAt)
	})
}

// revoke takes all that a name means: a contact, a link and a team. Without a name it takes a person.
func (m *model) revoke(name, who string) int {
	d := m.current
	who = cmp.Or(m.contacts[name], who)
	meant := d.where(func(s *seat) bool { return name != "" && s.house.name == name || who != "" && s.holder == who })
	for _, s := range meant { // whoever is revoked in person or with a team also loses the links that they have used
		if s.house.kind != "link" {
			meant = append(meant, d.seatsOf(s.holder)...)
		}
	}
	switch {
	case len(meant) == 0:
		return exitUsage
	case d.released && anyGood(meant):
		return exitFailed
	}
	d.revocations++
	alone := !slices.ContainsFunc(meant, func(s *seat) bool { return s != meant[0] && (s.holder == "" || s.holder != meant[0].holder) })
	for _, s := range meant {
		if s.good() {
			s.revokedAt, s.deputyRevoked, d.settled = d.revocations, m.byDeputy, m.now
		}
		if alone && !s.alone && !d.released {
			s.alone, d.settled = true, m.now
		}
	}
	return exitDone
}

func (m *model) setTerm(verb string, term time.Duration) int {
	switch d := m.current; {
	case d.released:
		return exitFailed
	case verb == "keep":
		d.keep = term
	default:
		d.expires, d.expiresFrom = term, m.now
	}
	return exitDone
}

func (m *model) cancel() int {
	d := m.current
	if m.byDeputy && d.removedSince && !d.cancelled && !d.released {
		return exitFailed
	}
	d.cancelled = d.cancelled || !d.released
	return exitDone
}

func (m *model) mayClaim(link *seat, who string) bool {
	return link.holder == "" && link.good() && !m.current.released && !m.withdrawn[who] && !m.withdrawn[sender]
}

// useLink gives a link to the first who uses it, and then receives.
func (m *model) useLink(link *seat, who, how string) int {
	d := m.current
	if m.mayClaim(link, who) {
		link.holder, link.claimed, d.settled = who, m.now, m.now
	}
	if link.holder != who || !link.good() {
		return exitNotYours
	}
	return m.receive(who, how)
}

func (m *model) receive(who, how string) int {
	if !m.mayReceive(who) {
		return exitNotYours
	}
	d := m.current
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
