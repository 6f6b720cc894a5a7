package record

import (
	"slices"

	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// A Summary is the part of a [Record] whose cost does not depend on the number of recipients.
type Summary struct {
	State   State
	Seal    *statement.Seal
	Release statement.Release
}

// Summary is zero for an empty set.
func (s *Set) Summary() Summary {
	if r := s.head(); r != nil {
		return Summary{r.State, r.Seal, r.Release}
	}
	return Summary{}
}

// A census counts the lines of a record.
type census struct {
	unrevoked         int
	pending, unsigned int // pending lines are a subset of the unrevoked, and unsigned lines of the pending
}

// add counts lines, or with a step of -1 takes them out.
func (c *census) add(lines []Recipient, step int) {
	count := func(n *int, holds bool) {
		if holds {
			*n += step
		}
	}
	for i := range lines {
		line := &lines[i]
		count(&c.unrevoked, !line.Revoked)
		count(&c.pending, line.Pending())
		count(&c.unsigned, line.unsigned())
	}
}

// A tally is the cached census of one set. Sets that are derived from that set update it incrementally.
type tally struct {
	census
	outline *outline
	own     table
}

// count returns the set's census. It recounts only the houses whose members have signed something since the last tally.
func (s *Set) count() census {
	f, last := s.frame(), s.tally.Load()
	if last == nil || last.outline != s.outline {
		last = &tally{outline: s.outline, own: s.own}
		last.add(f.lines(&s.own), 1)
		s.tally.Store(last)
	}
	if last.own == s.own {
		return last.census
	}
	now, counted := &tally{last.census, s.outline, s.own}, map[int]bool{}
	for it := range s.own.since(&last.own) {
		for _, at := range f.blank.signers[it.author] {
			if places := f.houseOf(at); !counted[places[0]] {
				counted[places[0]] = true
				now.add(f.house(places, &last.own), -1)
				now.add(f.house(places, &s.own), 1)
			}
		}
	}
	s.tally.Store(now)
	return now.census
}

// head returns the record without its recipients and its times, or nil if s is empty.
func (s *Set) head() *Record {
	if s.admitted == nil {
		return nil
	}
	r := s.frame().blank
	r.Recipients, r.census = nil, s.count()
	r.settle(s.ending())
	return &r
}

// houseOf returns the indexes of the lines that sign for each other: all of the team of line at, or else only at.
func (f *frame) houseOf(at int) []int {
	if team := f.blank.Recipients[at].Team; team != "" {
		return f.teams[team]
	}
	return []int{at}
}

// house returns the lines at places, with their signers' statements in own applied. A receipt counts for its
// signer's whole team, unless that signer is revoked.
func (f *frame) house(places []int, own *table) []Recipient {
	lines, signed, trusted := make([]Recipient, len(places)), false, false
	for i, at := range places {
		line := &lines[i]
		*line = f.blank.Recipients[at]
		for _, it := range own.group(groupOf(line.Signer())) {
			line.fold(it)
		}
		if line.Team != "" && line.State == Complete {
			signed, trusted = true, trusted || !line.Revoked
		}
	}
	for i := range lines {
		lines[i].signedFor, lines[i].served = signed, trusted || lines[i].State == Complete
	}
	return lines
}

// lines returns all lines, with their signers' statements in own applied.
func (f *frame) lines(own *table) []Recipient {
	lines := slices.Clone(f.blank.Recipients)
	for at := range lines {
		if places := f.houseOf(at); places[0] == at {
			for i, line := range f.house(places, own) {
				lines[places[i]] = line
			}
		}
	}
	return lines
}

// line returns one of [Record.Recipients], as it stands before any release.
func (s *Set) line(at int) Recipient {
	f := s.frame()
	places := f.houseOf(at)
	return f.house(places, &s.own)[slices.Index(places, at)]
}

// signsFor reports whether fits is true of any line for which signer signs.
func (s *Set) signsFor(signer identity.ID, fits func(Recipient) bool) bool {
	return slices.ContainsFunc(s.frame().blank.signers[signer], func(at int) bool { return fits(s.line(at)) })
}

// named returns the line of a key, if it has one.
func (s *Set) named(key identity.ID) (Recipient, bool) {
	at, known := s.frame().blank.index[key]
	if !known {
		return Recipient{}, false
	}
	return s.line(at), true
}
