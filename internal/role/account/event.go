package account

import (
	"fmt"
	"slices"
	"strconv"

	"baton/internal/core/placement"
	"baton/internal/core/record"
)

// An EventKind says what has happened to a delivery.
type EventKind string

// What a record shows, for a sender. Each verdict on its custody is a kind too.
const (
	HandedOff       EventKind = "handed_off"
	Collected       EventKind = "collected"
	Signed          EventKind = "signed"
	RecipientFailed EventKind = "recipient_failed"
	Revoked         EventKind = "revoked"
	Delivered       EventKind = "delivered"
	Cancelled       EventKind = "cancelled"
	Expired         EventKind = "expired"
	Replaced        EventKind = "replaced"
)

// An Event is one thing that has happened to a delivery.
type Event struct {
	Kind   EventKind
	Status Status
	About  *Recipient // if it concerns one of several
	Turn   string     // tells it from others of its kind, if that can happen again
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
	return id
}

// Events returns all that s shows to have happened, with causes before effects. told reports
// whether the event with an id has been told, by which it knows what verdict was told last.
func (s Status) Events(told func(id string) bool) (events []Event) {
	add := func(happened bool, kind EventKind) {
		if happened {
			events = append(events, Event{Kind: kind, Status: s})
		}
	}
	var ofRecipients []Event
	for line, r := range s.Recipients {
		ofRecipients = append(ofRecipients, s.eventsOf(line, r)...)
	}
	// A certificate can reach the record after its holders have gone. While that is all
	// there is to tell, the handoff waits for the relays.
	relied := s.Custody == placement.Safe || s.Custody == placement.Short
	add(!s.HandedOff.IsZero() && (relied || !s.held() || len(ofRecipients) > 0), HandedOff)
	events = append(events, ofRecipients...)
	if last, turns := s.lastVerdict(told); s.Custody != "" && s.Custody != last {
		events = append(events, s.verdictEvent(s.Custody, turns))
	}
	if s.Standing == record.Delivered { // which it is again after an add, with more receipts
		receipts := slices.DeleteFunc(slices.Clone(s.Recipients), func(r Recipient) bool { return r.State != record.Complete })
		events = append(events, Event{Kind: Delivered, Status: s, Turn: strconv.Itoa(len(receipts))})
	}
	if s.Replaced() {
		events = append(events, Event{Kind: Replaced, Status: s, Turn: s.ReplacedBy.Short()})
	}
	add(s.Standing == record.Cancelled, Cancelled)
	add(s.Standing == record.Expired, Expired)
	return events
}

// eventsOf returns those of one line of s. A team has them for each member.
func (s Status) eventsOf(line int, house Recipient) (events []Event) {
	add := func(happened bool, kind EventKind, about Recipient) {
		var turn string
		if about.Link { // one key may own several
			turn = strconv.Itoa(line)
		}
		if about.State == record.Failed && kind == RecipientFailed || about.State == record.Revoked && kind == Revoked {
			turn += "t" + strconv.FormatInt(about.Time.UnixMilli(), 10)
		}
		if happened {
			events = append(events, Event{kind, s, &about, turn})
		}
	}
	people := []Recipient{house}
	if house.Team != nil {
		people = house.Team
	}
	for _, r := range people {
		r.Name, r.Team = house.Name, house.Team
		add(r.Collected, Collected, r)
		add(r.Standing == record.Failed, RecipientFailed, r)
		add(r.Standing == record.Complete, Signed, r)
	}
	add(house.Standing == record.Revoked, Revoked, house)
	return events
}

// verdictEvent returns the change to v that follows so many others.
func (s Status) verdictEvent(v placement.Verdict, turns int) Event {
	e := Event{Kind: EventKind(v), Status: s}
	if turns > 0 {
		e.Turn = strconv.Itoa(turns + 1)
	}
	return e
}

// lastVerdict follows the changes that have been told. Before any, a delivery is taken for safe.
func (s Status) lastVerdict(told func(id string) bool) (last placement.Verdict, turns int) {
	verdicts := []placement.Verdict{placement.Lost, placement.Endangered, placement.Short, placement.Safe, Unknown}
	for last = placement.Safe; ; turns++ {
		at := slices.IndexFunc(verdicts, func(v placement.Verdict) bool { return told(s.verdictEvent(v, turns).ID()) })
		if at < 0 {
			return last, turns
		}
		last = verdicts[at]
	}
}
