package account

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"baton/internal/core/placement"
	"baton/internal/core/record"
)

// An EventKind says what has happened to a delivery.
type EventKind string

// The events that a record shows to a sender. Each verdict on the delivery's custody is a kind of event too.
const (
	HandedOff       EventKind = "handed_off"
	Collected       EventKind = "collected"
	Signed          EventKind = "signed"
	RecipientFailed EventKind = "recipient_failed"
	Revoked         EventKind = "revoked"
	Delivered       EventKind = "delivered"
	Cancelled       EventKind = "cancelled"
	Expired         EventKind = "expired"
)

// An Event is one thing that has happened to a delivery.
type Event struct {
	Kind   EventKind
	Status Status
	About  *Recipient  // if it concerns one of several
	Late   []Recipient // those that are overdue
	Turn   string      // distinguishes it from other events of its kind, if that can happen again
	again  int         // how often it has been reported before, and then undone
}

// ID is the same whenever, and in whichever run, the event is noticed.
func (e Event) ID() string {
	id := fmt.Sprintf("%s.%s", e.Status.Delivery, e.Kind)
	if e.About != nil {
		id += "." + e.About.ID.String()
	}
	if e.Turn != "" {
		id += "." + e.Turn
	}
	if e.again > 0 {
		id += againMark + strconv.Itoa(e.again)
	}
	return id
}

// Events returns the events that s shows to v and that are not yet in h, with causes before effects. It includes
// what has become true again since h reported the opposite.
func (v Viewer) Events(s Status, h History) (events []Event) {
	h = slices.Clip(h)
	add := func(happened bool, e Event, undoneBy func(Told) bool) {
		if !happened {
			return
		}
		if e, news := h.Anew(e, undoneBy); news {
			events, h = append(events, e), append(h, e.ID())
		}
	}
	// A certificate can reach the record after its holders have gone. While there is nothing else to report, the
	// handoff's event waits until the relays confirm it.
	relied := s.Custody == placement.Safe || s.Custody == placement.Short
	stirred := slices.ContainsFunc(s.Recipients, func(r Recipient) bool {
		return r.Collected || r.Standing != record.Waiting && r.Standing != record.Receiving
	})
	add(!s.HandedOff.IsZero() && (relied || !s.held() || stirred), Event{Kind: HandedOff, Status: s}, nil)
	for line := range s.Recipients {
		v.eventsOf(s, line, h, add)
	}
	last, turns := s.lastVerdict(h)
	add(s.Custody != "" && !s.passing && s.Custody != last, s.verdictEvent(s.Custody, turns), nil)
	if end := EventKind(s.Standing); slices.Contains(ends, end) {
		add(true, Event{Kind: end, Status: s}, func(t Told) bool {
			return t.Kind == Signed && !s.signedSecond(t, h) || t.Kind == Revoked || slices.Contains(ends, t.Kind)
		})
	}
	return events
}

// signedSecond reports whether h has a teammate's signature before t's.
func (s Status) signedSecond(t Told, h History) bool {
	return slices.ContainsFunc(s.Recipients, func(house Recipient) bool {
		first := slices.IndexFunc(h, func(id string) bool { return parseID(id).Kind == Signed && parseID(id).isAbout(house.Team, "") })
		return t.isAbout(house.Team, "") && parseID(h[first]).about != t.about
	})
}

// isAbout reports whether t is about one of people, as the owner of a link or, if that is "", in person.
func (t Told) isAbout(people []Recipient, link string) bool {
	ofLink, _, _ := strings.Cut(t.turn, "t")
	return ofLink == link && slices.ContainsFunc(people, func(r Recipient) bool { return r.ID.String() == t.about })
}

// ofMember is the turn of a revocation that leaves the rest of a team.
const ofMember = "team"

// OfMember reports whether e is such a revocation.
func (e Event) OfMember() bool { return e.Turn == ofMember }

// ends are the kinds of events that have the same name as a delivery's final standing.
var ends = []EventKind{Delivered, Cancelled, Expired}

// eventsOf passes the events of one line of s to add. A team has events for each member.
func (v Viewer) eventsOf(s Status, line int, h History, add func(bool, Event, func(Told) bool)) {
	house, link := s.Recipients[line], ""
	if house.Link { // one key may own several
		link = strconv.Itoa(line)
	}
	event := func(kind EventKind, about Recipient) Event {
		turn := link
		if kind == Revoked && slices.ContainsFunc(about.Team, func(r Recipient) bool { return r.RevokedAt.Before(about.RevokedAt) }) {
			turn += "t" + strconv.FormatInt(about.RevokedAt.UnixMilli(), 10) // its line may be that of a member who left before
		} else if about.State == record.Failed && kind == RecipientFailed || about.State == record.Revoked && kind == Revoked {
			turn += "t" + strconv.FormatInt(about.Time.UnixMilli(), 10)
		}
		if about.Name, about.Team = house.Name, house.Team; !v.Manages(s) { // the sender has named its links and teams
			about.Name = v.Contacts.NameOf(about.ID)
		}
		return Event{Kind: kind, Status: s, About: &about, Turn: turn}
	}
	people := []Recipient{house}
	if house.Team != nil {
		people = house.Team
	}
	undoneBy := func(kinds ...EventKind) func(Told) bool {
		return func(t Told) bool { return slices.Contains(kinds, t.Kind) && t.isAbout(people, link) }
	}
	for _, r := range house.Team { // whose signature was told, and the team is awaited again
		e := event(Revoked, r)
		e.Turn = ofMember
		add(r.Standing == record.Revoked && house.Standing != record.Revoked && house.Standing != record.Complete && signedLast(h, house, r), e, undoneBy(Signed))
	}
	for _, r := range people {
		add(r.Collected, event(Collected, r), nil)
		add(r.Standing == record.Failed, event(RecipientFailed, r), undoneBy(Revoked))
		add(r.Standing == record.Complete, event(Signed, r), undoneBy(Revoked))
	}
	add(house.Standing == record.Revoked, event(Revoked, house), undoneBy(Signed, RecipientFailed))
}

// signedLast reports whether h has a member's signature since any revocation of that member, or of the whole team.
func signedLast(h History, team, member Recipient) bool {
	for _, id := range slices.Backward(h) {
		t := parseID(id)
		if own := t.isAbout([]Recipient{member}, ""); own && t.Kind == Signed {
			return true
		} else if t.Kind == Revoked && (own || t.turn != ofMember && t.isAbout(team.Team, "")) {
			return false
		}
	}
	return false
}

// verdictEvent returns the change to v that follows so many others.
func (s Status) verdictEvent(v placement.Verdict, turns int) Event {
	e := Event{Kind: EventKind(v), Status: s}
	if turns > 0 {
		e.Turn = strconv.Itoa(turns + 1)
	}
	return e
}

// lastVerdict returns the last verdict that h has reported, and the number of changes. Before any change, a
// delivery counts as safe.
func (s Status) lastVerdict(h History) (last placement.Verdict, turns int) {
	verdicts := []placement.Verdict{placement.Lost, placement.Endangered, placement.Short, placement.Safe, Unknown}
	for last = placement.Safe; ; turns++ {
		at := slices.IndexFunc(verdicts, func(v placement.Verdict) bool { return slices.Contains(h, s.verdictEvent(v, turns).ID()) })
		if at < 0 {
			return last, turns
		}
		last = verdicts[at]
	}
}
