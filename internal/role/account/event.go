package account

import (
	"fmt"

	"baton/internal/core/placement"
	"baton/internal/core/record"
)

// An EventKind says what has happened to a delivery.
type EventKind string

// What a record shows, for a sender.
const (
	HandedOff       EventKind = "handed_off"
	Collected       EventKind = "collected"
	Signed          EventKind = "signed"
	RecipientFailed EventKind = "recipient_failed"
	Revoked         EventKind = "revoked"
	Delivered       EventKind = "delivered"
	Cancelled       EventKind = "cancelled"
	Expired         EventKind = "expired"
	Endangered      EventKind = "endangered" // these two only in a status that was judged
	Lost            EventKind = "lost"
)

// An Event is one thing that has happened to a delivery.
type Event struct {
	Kind   EventKind
	Status Status
	About  *Recipient // if it concerns one of several
}

// ID is the same whenever, and in whichever run, the event is noticed.
func (e Event) ID() string {
	if e.About != nil {
		return fmt.Sprintf("%s.%s.%s", e.Status.Delivery, e.Kind, e.About.ID)
	}
	return fmt.Sprintf("%s.%s", e.Status.Delivery, e.Kind)
}

// Events returns all that s shows to have happened, with causes before effects.
func (s Status) Events() (events []Event) {
	add := func(happened bool, kind EventKind, about *Recipient) {
		if happened {
			events = append(events, Event{kind, s, about})
		}
	}
	add(!s.HandedOff.IsZero(), HandedOff, nil)
	for _, r := range s.Recipients {
		add(r.Collected, Collected, &r)
		add(r.State == record.Failed, RecipientFailed, &r)
		add(r.State == record.Complete, Signed, &r)
		add(r.State == record.Revoked, Revoked, &r)
	}
	add(s.Custody == placement.Endangered, Endangered, nil)
	add(s.Custody == placement.Lost, Lost, nil)
	add(s.Arrived(), Delivered, nil)
	add(s.State == record.Cancelled, Cancelled, nil)
	add(s.State == record.Expired, Expired, nil)
	return events
}
