package account

import (
	"cmp"
	"context"
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/series"
	"baton/internal/core/statement"
	"baton/internal/system/wait"
)

// What a record shows besides the kinds that hooks are told of.
const (
	Offered       EventKind = "offered"
	Added         EventKind = "added"
	TermsChanged  EventKind = "terms_changed"
	Widened       EventKind = "widened"
	DeputyAdded   EventKind = "deputy_added"
	DeputyRemoved EventKind = "deputy_removed"
	LinkUsed      EventKind = "link_used"
	FetchedAgain  EventKind = "fetched_again"
	NewVersion    EventKind = "new_version"
	Replaced      EventKind = "replaced"
)

// A Clock says whose clock a time comes from.
type Clock string

// The clocks.
const (
	NodesClock  Clock = "record_nodes"
	SignerClock Clock = "signer"
	LocalClock  Clock = "local"
	NoClock     Clock = "unknown" // the time is that of the statement that it follows
)

// A Party is a key, with the viewer's name for it and the name in its invite.
type Party struct {
	ID     identity.ID `json:"id"`
	Name   string      `json:"name,omitempty"`
	Member string      `json:"member,omitempty"`
}

// An Action is one signed thing that somebody did to a delivery.
type Action struct {
	Kind  EventKind
	Time  time.Time // as a status shows it
	Order time.Time // by which it is sorted
	Clock Clock
	By    Party       // the statement's signer, or for a link its owner
	Whom  Party       // who was added or revoked
	Other delivery.ID // the version that it replaces, or is replaced by

	Expires, Keep *time.Duration // the terms that it sets
	Holders       roster.Filter  // that it adds

	Reason statement.Cause // for a failure
}

// actions returns the history in a record's acts, oldest first. noted has this home's times for statements without one.
func (v Viewer) actions(r *record.Record, acts []record.Act, noted map[digest.Hash]time.Time) (all []Action) {
	slices.SortStableFunc(acts, func(a, b record.Act) int { return cmp.Compare(turnOf(a), turnOf(b)) })
	reader := chronicle{Viewer: v, record: r, named: map[identity.ID]bool{}, after: map[identity.ID]time.Time{}, collected: map[identity.ID]time.Time{}, signed: map[identity.ID]time.Time{}, appointed: map[identity.ID]time.Time{}}
	for _, act := range acts {
		if _, is := act.Body.(statement.Collected); is {
			reader.collected[act.Author] = act.Time
		} else if _, is := act.Body.(statement.Complete); is {
			reader.signed[act.Author] = act.Time
		} else if b, is := act.Body.(statement.Appointment); is {
			reader.appointed[b.Deputy.ID] = cmp.Or(reader.appointed[b.Deputy.ID], act.Time)
		}
	}
	for _, act := range acts {
		all = append(all, reader.tell(act, reader.date(act, noted[act.Hash]))...)
	}
	slices.SortStableFunc(all, func(a, b Action) int { return a.Order.Compare(b.Order) })
	return all
}

// A Historian reads the histories of deliveries. It is safe for concurrent use.
type Historian struct {
	*Account
	Viewer Viewer
	Noted  map[digest.Hash]time.Time // this home's times for statements without one

	kept   *pasts
	asking wait.Mutex
	words  map[identity.ID]map[identity.ID]record.Deputation // by member
}

// History returns the actions in a delivery's record, and then the removals and returns of its deputies.
// A deputy learns only of her own, and a recipient of none.
func (h *Historian) History(ctx context.Context, id delivery.ID) ([]Action, error) {
	p, err := h.past(ctx, id)
	if err != nil || len(p.Deputies) == 0 {
		return p.Actions, err
	}
	all := slices.Clip(p.Actions)
	words, err := h.wordsOf(ctx, p.Sender)
	for _, deputy := range p.Deputies {
		a := all[slices.IndexFunc(all, func(a Action) bool { return a.Kind == DeputyAdded && a.Whom.ID == deputy })]
		for _, turn := range words[deputy].TurnsSince(a.Time) {
			if a.Kind, a.Time, a.Order = DeputyAdded, turn.Time, slices.MaxFunc([]time.Time{a.Order, turn.Time}, time.Time.Compare); turn.Removed {
				a.Kind = DeputyRemoved
			}
			all = append(all, a)
		}
	}
	return all, err
}

func (h *Historian) past(ctx context.Context, id delivery.ID) (Past, error) {
	if p, current := h.kept.current(id, h.Noted); current {
		return p, nil
	}
	r, err := h.Prove(ctx, id)
	if err != nil {
		return Past{}, err
	}
	p, err := h.Viewer.Past(r, h.Noted)
	if err == nil {
		h.kept.add(r, p)
	}
	return p, err
}

func (h *Historian) wordsOf(ctx context.Context, member identity.ID) (map[identity.ID]record.Deputation, error) {
	h.asking.Lock()
	defer h.asking.Unlock()
	if h.words == nil {
		h.words = map[identity.ID]map[identity.ID]record.Deputation{}
	} else if known := h.words[member]; known != nil {
		return known, nil
	}
	words, err := h.deputations(ctx, member)
	if err == nil {
		h.words[member] = words
	}
	return words, err
}

// turnOf puts the offer and the appointments first, then the edits as their signers numbered them, and then what
// recipients signed, in the order of a download. That order decides between lines that are sorted by the same time.
func turnOf(act record.Act) int {
	switch act.Body.(type) {
	case statement.Offer, statement.Appointment:
		return 0
	case statement.Cancellation: // that of a deputy or an upload link's maker has a fixed number
		return record.MaxSeq
	case statement.LinkClaim, statement.Collected:
		return record.MaxSeq + 1
	case statement.Failed:
		return record.MaxSeq + 2
	case statement.Complete:
		return record.MaxSeq + 3
	case statement.Progress: // the log shows only that of a signer who fetches again
		return record.MaxSeq + 4
	}
	return act.Seq
}

// A chronicle goes through a record's statements in turn.
type chronicle struct {
	Viewer
	record    *record.Record
	named     map[identity.ID]bool
	handedOff time.Time                 // the Order of the handoff
	edited    time.Time                 // the Order of the last edit
	after     map[identity.ID]time.Time // for each recipient, the Order of what its statements rest on
	collected map[identity.ID]time.Time
	signed    map[identity.ID]time.Time
	appointed map[identity.ID]time.Time
}

// date returns act's signer and times. Clocks disagree, so its Order is never before that of the statements that
// it depends on.
func (s *chronicle) date(act record.Act, noted time.Time) Action {
	a, earliest := Action{Clock: SignerClock, By: s.party(act.Author)}, s.after[act.Author]
	_, appoints := act.Body.(statement.Appointment) // only the deputy's own edits rest on that
	isEdit := turnOf(act) <= record.MaxSeq
	if isEdit {
		earliest = slices.MaxFunc([]time.Time{s.edited, s.appointed[act.Author]}, time.Time.Compare)
	} else if s.handedOff.After(earliest) {
		earliest = s.handedOff
	}
	// The record nodes date a link's use only with its receipt. Its owner collects the key right after it.
	claim, isClaim := act.Body.(statement.LinkClaim)
	if isClaim {
		if at := s.collected[claim.OwnerID()]; !at.IsZero() && s.after[claim.OwnerID()].IsZero() {
			act.Time, act.Timestamped = at, false
		}
	}
	switch {
	case act.Timestamped:
		a.Clock = NodesClock
	case act.Time.IsZero() && !noted.IsZero():
		act.Time, a.Clock = noted, LocalClock
	case act.Time.IsZero():
		act.Time, a.Clock = earliest, NoClock
	}
	if a.Time, a.Order = act.Shown(), s.notAfterReceipt(act); earliest.After(a.Order) {
		a.Order = earliest
	}
	if isEdit && !appoints {
		s.edited = a.Order
	} else if isClaim {
		s.after[claim.OwnerID()] = cmp.Or(s.after[claim.OwnerID()], a.Order)
	}
	return a
}

// notAfterReceipt returns act's time, or that of a receipt which rests on act and is dated earlier.
func (s *chronicle) notAfterReceipt(act record.Act) time.Time {
	var receipt time.Time
	switch b := act.Body.(type) {
	case statement.Collected:
		receipt = s.signed[act.Author]
	case statement.LinkClaim:
		if !act.Timestamped { // it has the date of the key's collection
			receipt = s.signed[b.OwnerID()]
		}
	}
	if !receipt.IsZero() && receipt.Before(act.Time) {
		return receipt
	}
	return act.Time
}

// tell completes a for act, once for each recipient that act concerns. A statement that only restates another gives nothing.
func (s *chronicle) tell(act record.Act, a Action) (all []Action) {
	name := func(kind EventKind, id identity.ID) {
		if named := kind == Added; s.named[id] != named {
			s.named[id], a.Kind, a.Whom = named, kind, s.party(id)
			all, s.after[id] = append(all, a), cmp.Or(s.after[id], a.Order)
		}
	}
	switch b := act.Body.(type) {
	case statement.Recipients:
		for _, named := range b.Named {
			name(Added, named.ID)
		}
		return all
	case statement.Revoke:
		for _, id := range b.Revoked {
			name(Revoked, id)
		}
		return all
	case statement.Appointment:
		a.Kind, a.Whom = DeputyAdded, s.party(b.Deputy.ID)
	case statement.Offer:
		a.Kind, a.Expires, a.Keep, a.Holders = Offered, &b.Expires, &b.Keep, b.Holders
	case statement.Certificate:
		if s.handedOff.IsZero() && s.record.Certificate != nil && s.record.Certificate.Seq == b.Seq {
			a.Kind, s.handedOff = HandedOff, a.Order
		}
	case statement.Terms:
		a.Kind, a.Expires, a.Keep = TermsChanged, &b.Expires, &b.Keep
	case statement.Amendment:
		if a.Kind, a.Expires, a.Keep, a.Holders = TermsChanged, b.Expires, b.Keep, b.Holders; !b.Holders.IsZero() {
			a.Kind = Widened
		}
	case statement.Cancel, statement.Cancellation:
		a.Kind = Cancelled
	case statement.Version:
		a.Kind, a.Other, a.Time, a.Clock = NewVersion, b.Replaces, record.Claimed(s.record.Admitted.Time), SignerClock
	case statement.Replacement:
		a.Kind, a.Other = Replaced, b.By
	case statement.LinkClaim:
		a.Kind, a.By, a.Whom = LinkUsed, s.party(b.OwnerID()), a.By
	case statement.Collected:
		a.Kind = Collected
	case statement.Progress:
		if b.Step == statement.ProgressSteps {
			a.Kind = FetchedAgain
		}
	case statement.Failed:
		a.Kind, a.Reason = RecipientFailed, b.Reason()
	case statement.Complete:
		a.Kind = Signed
	}
	if a.Kind == "" {
		return nil
	}
	return []Action{a}
}

func (s *chronicle) party(id identity.ID) Party {
	if s.record.Appointed(id) {
		return s.deputyParty(s.record, id)
	}
	p := Party{ID: id, Name: s.Contacts.NameOf(id)}
	line, named := s.record.Line(id)
	if !named {
		line, _ = s.record.Recipient(id)
	}
	if p.Member = line.Member; id == s.record.Sender {
		p.Member = s.record.SenderName
	} else if s.ID == s.record.Sender || s.record.ShownToDeputy(s.ID) { // who has named its links and teams
		if p.Name = cmp.Or(p.Name, series.House(s.record, line)); p.Name+p.Member == "" {
			p.Name = line.Team
		}
	}
	return p
}
