package baton

import (
	"time"
	"unsafe"

	"baton/internal/core/custody"
	"baton/internal/core/identity"
	"baton/internal/core/listing"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/files/dest"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/role/sender"
	"baton/internal/system/progress"
)

// This file only copies fields between the public types and the internal ones. A public type that is not converted
// here has the same fields as its internal counterpart, so a plain conversion works and the compiler checks it.

// each converts a slice. Nil stays nil and empty stays empty, since JSON tells them apart.
func each[From, To any](from []From, convert func(From) To) []To {
	if from == nil {
		return nil
	}
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}

// optional converts what may be nil.
func optional[From, To any](from *From, convert func(From) To) *To {
	if from == nil {
		return nil
	}
	return new(convert(*from))
}

func idOf(id identity.ID) ID { return ID(id) }

func statusOf(s account.Status) Status {
	return Status{
		Delivery: DeliveryID(s.Delivery), Root: s.Root, From: ID(s.From), FromName: s.FromName, FromMember: s.FromMember,
		FromWithdrawn: s.FromWithdrawn, Bytes: s.Bytes, Copies: s.Copies, Urgent: s.Urgent, Holders: Holders(s.Holders),
		State: State(s.State), Released: s.Released, Custody: Verdict(s.Custody), Checked: checkedOf(s.Checked), Standing: State(s.Standing), Cancelled: s.Cancelled, Declined: s.Declined,
		Offered: s.Offered, HandedOff: s.HandedOff, Expires: s.Expires, ExpiresSeconds: s.ExpiresSeconds, KeepSeconds: s.KeepSeconds, KeepFrom: s.KeepFrom, KeptUntil: s.KeptUntil,
		TimesClaimed: s.TimesClaimed, Partial: s.Partial, Recipients: each(s.Recipients, recipientOf),
		Lineage: lineageOf(s.Lineage), OnlyLent: s.OnlyLent, Versions: each(s.Versions, editionOf), Signers: each(s.Signers, recipientOf), Others: each(s.Others, recipientOf),
		Mine: RecipientState(s.Mine), MyStanding: RecipientState(s.MyStanding), Request: originOf(s.Request),
		AsDeputy: s.AsDeputy, CancelledBy: partyOf(s.CancelledBy), TermsBy: partyOf(s.TermsBy),
	}
}

func (s Status) internal() account.Status {
	return account.Status{
		Delivery: deliveryID(s.Delivery), Root: s.Root, From: identity.ID(s.From), FromName: s.FromName, FromMember: s.FromMember,
		FromWithdrawn: s.FromWithdrawn, Bytes: s.Bytes, Copies: s.Copies, Urgent: s.Urgent, Holders: roster.Filter(s.Holders),
		State: record.State(s.State), Released: s.Released, Custody: placement.Verdict(s.Custody), Checked: s.Checked.internal(), Standing: record.State(s.Standing), Cancelled: s.Cancelled, Declined: s.Declined,
		Offered: s.Offered, HandedOff: s.HandedOff, Expires: s.Expires, ExpiresSeconds: s.ExpiresSeconds, KeepSeconds: s.KeepSeconds, KeepFrom: s.KeepFrom, KeptUntil: s.KeptUntil,
		TimesClaimed: s.TimesClaimed, Partial: s.Partial, Recipients: each(s.Recipients, Recipient.internal),
		Lineage: s.Lineage.internal(), OnlyLent: s.OnlyLent, Versions: each(s.Versions, Edition.internal), Signers: each(s.Signers, Recipient.internal), Others: each(s.Others, Recipient.internal),
		Mine: record.RecipientState(s.Mine), MyStanding: record.RecipientState(s.MyStanding),
		Request:  account.Origin{ID: s.Request.ID, Name: s.Request.Name, By: identity.ID(s.Request.By)},
		AsDeputy: s.AsDeputy, CancelledBy: s.CancelledBy.internal(), TermsBy: s.TermsBy.internal(),
	}
}

// head is like [Status.internal], but leaves out the recipients, so that it is cheap enough to call while sorting.
func (s Status) head() account.Status {
	s.Recipients = nil
	return s.internal()
}

func recipientOf(r account.Recipient) Recipient {
	return Recipient{
		ID: ID(r.ID), Name: r.Name, Member: r.Member, State: RecipientState(r.State), Percent: r.Percent, Collected: r.Collected, Time: r.Time,
		Revoked: r.Revoked, RevokedAt: r.RevokedAt, Added: r.Added, Standing: RecipientState(r.Standing), Stalled: r.Stalled, Paused: r.Paused, HasPart: r.HasPart, Withdrawn: r.Withdrawn,
		Link: r.Link, Owner: ID(r.Owner), Page: r.Page, Browser: r.Browser, LinkLapses: r.LinkLapses, Lapsed: r.Lapsed, Team: each(r.Team, recipientOf),
		StillAwaited: r.StillAwaited, HasVersion: r.HasVersion, HasDelivery: DeliveryID(r.HasDelivery),
		Reason: Reason(r.Reason), ReasonText: r.ReasonText,
		AddedBy: partyOf(r.AddedBy), RevokedBy: partyOf(r.RevokedBy),
	}
}

func (r Recipient) internal() account.Recipient {
	return account.Recipient{
		ID: identity.ID(r.ID), Name: r.Name, Member: r.Member, State: record.RecipientState(r.State), Percent: r.Percent, Collected: r.Collected, Time: r.Time,
		Revoked: r.Revoked, RevokedAt: r.RevokedAt, Added: r.Added, Standing: record.RecipientState(r.Standing), Stalled: r.Stalled, Paused: r.Paused, HasPart: r.HasPart, Withdrawn: r.Withdrawn,
		Link: r.Link, Owner: identity.ID(r.Owner), Page: r.Page, Browser: r.Browser, LinkLapses: r.LinkLapses, Lapsed: r.Lapsed, Team: each(r.Team, Recipient.internal),
		StillAwaited: r.StillAwaited, HasVersion: r.HasVersion, HasDelivery: deliveryID(r.HasDelivery),
		Reason: statement.Cause(r.Reason), ReasonText: r.ReasonText,
		AddedBy: r.AddedBy.internal(), RevokedBy: r.RevokedBy.internal(),
	}
}

func partyOf(p account.Party) Party { return Party{ID: ID(p.ID), Name: p.Name, Member: p.Member} }

func (p Party) internal() account.Party {
	return account.Party{ID: identity.ID(p.ID), Name: p.Name, Member: p.Member}
}

func deputyOf(d account.Deputy) Deputy {
	return Deputy{Party: partyOf(d.Party), Since: d.Since, Withdrawn: d.Withdrawn}
}

func lineageOf(l account.Lineage) Lineage {
	return Lineage{Version: l.Version, Replaces: DeliveryID(l.Replaces), ReplacedBy: DeliveryID(l.ReplacedBy), BorrowsFrom: DeliveryID(l.BorrowsFrom), ChangesOnly: l.ChangesOnly}
}

func (l Lineage) internal() account.Lineage {
	return account.Lineage{Version: l.Version, Replaces: deliveryID(l.Replaces), ReplacedBy: deliveryID(l.ReplacedBy), BorrowsFrom: deliveryID(l.BorrowsFrom), ChangesOnly: l.ChangesOnly}
}

func editionOf(e account.Edition) Edition {
	return Edition{e.Version, DeliveryID(e.Delivery), State(e.Standing)}
}

func (e Edition) internal() account.Edition {
	return account.Edition{Version: e.Version, Delivery: deliveryID(e.Delivery), Standing: record.State(e.Standing)}
}

func changesOf(c recipient.Changes) Changes {
	return Changes{DeliveryID(c.Since), c.Added, c.Changed, c.Removed, c.InFolder}
}

func custodyOf(c account.Custody) Custody {
	return Custody{
		Delivery: DeliveryID(c.Delivery), Verdict: Verdict(c.Verdict), Text: c.Text, Checked: checkedOf(c.Checked), Lots: c.Lots, Copies: c.Copies, MinCopies: c.MinCopies,
		ShortLots: c.ShortLots, EndangeredLots: c.EndangeredLots, LostLots: c.LostLots, SilentHolders: c.SilentHolders,
		Holders: each(c.Holders, holderOf), ByLot: c.ByLot,
	}
}

func checkedOf(c account.Checked) Checked {
	return Checked{
		At: c.At, Text: c.Text, Copies: c.Copies, Holders: c.Holders, Sampled: c.Sampled,
		Dated: c.Dated, OldestReadSeconds: c.OldestReadSeconds, Overdue: c.Overdue, Refusing: c.Refusing,
	}
}

func (c Checked) internal() account.Checked {
	return account.Checked{At: c.At, Text: c.Text, Checks: custody.Checks{
		Copies: c.Copies, Holders: c.Holders, Sampled: c.Sampled,
		Dated: c.Dated, OldestReadSeconds: c.OldestReadSeconds, Overdue: c.Overdue, Refusing: c.Refusing,
	}}
}

func holderOf(h account.Holder) Holder {
	return Holder{ID: ID(h.ID), Lots: h.Lots, Addr: h.Addr, Volunteer: h.Volunteer, Region: h.Region, Draining: h.Draining, Overdue: h.Overdue}
}

func (w Who) internal() account.Who {
	return account.Who{
		People: w.People, Lists: w.Lists, Teams: each(w.Teams, func(t Team) account.Team { return account.Team(t) }),
		Links: w.Links, LinkExpires: w.LinkExpires, LinkPassphrase: w.LinkPassphrase, Browser: w.Browser, BrowserPage: w.BrowserPage,
	}
}

func whoOf(w account.Who) Who {
	return Who{
		People: w.People, Lists: w.Lists, Teams: each(w.Teams, func(t account.Team) Team { return Team(t) }),
		Links: w.Links, LinkExpires: w.LinkExpires, LinkPassphrase: w.LinkPassphrase, Browser: w.Browser, BrowserPage: w.BrowserPage,
	}
}

func inTheWayOf(e *dest.InTheWay) *InTheWay {
	return &InTheWay{error: e, Entries: obstaclesOf(e), Extra: e.Extra, Blocked: e.Blocked}
}

func differsOf(e *sender.DiffersError) *DiffersError {
	first := e.First
	links := account.Who{}.WithLinkTerms(first.LinkTerms)
	return &DiffersError{
		error: e, Delivery: DeliveryID(e.Delivery), Title: first.Title, Note: first.Note, Copies: first.Copies, Urgent: first.Urgent,
		Holders: Holders(first.Holders), Expires: first.Expires, Keep: first.Keep,
		LinkExpires: links.LinkExpires, LinkPassphrase: links.LinkPassphrase, Browser: links.Browser, BrowserPage: links.BrowserPage,
	}
}

func revokedOf(e *sender.RevokedError) *RevokedError {
	return &RevokedError{error: e, Delivery: DeliveryID(e.Delivery), People: each(e.Who.To, idOf), Links: e.Who.Links}
}

func progressOf(s progress.Snapshot) Progress {
	return Progress{Delivery: s.Delivery, Phase: s.Phase, Done: s.Done, Total: s.Total, Unread: s.Unread, Waiting: s.Waiting, Turn: Turn(s.Turn), LacksRelays: s.LacksRelays}
}

// A listing may have millions of entries, and its methods are called once for each. So the public and the internal
// listing share one slice of entries. TestBothEntriesHaveOneLayout checks that this is safe.

func listingOf(l *listing.Listing) *Listing {
	if l == nil {
		return nil
	}
	entries := unsafe.Slice((*Entry)(unsafe.Pointer(unsafe.SliceData(l.Entries))), len(l.Entries)) //nolint:gosec // see above
	return &Listing{Name: l.Name, Title: l.Title, Note: l.Note, Entries: entries}
}

func (l *Listing) internal() *listing.Listing {
	entries := unsafe.Slice((*listing.Entry)(unsafe.Pointer(unsafe.SliceData(l.Entries))), len(l.Entries)) //nolint:gosec // see above
	return &listing.Listing{Name: l.Name, Title: l.Title, Note: l.Note, Entries: entries}
}

func logEntryOf(id deliveryID, a account.Action) LogEntry {
	return LogEntry{
		Time: a.Time, order: a.Order, Clock: Clock(a.Clock), Delivery: DeliveryID(id), Kind: EventKind(a.Kind), Source: SourceRecord,
		By: ID(a.By.ID), ByName: a.By.Name, ByMember: a.By.Member, Recipient: ID(a.Whom.ID), RecipientName: a.Whom.Name, RecipientMember: a.Whom.Member,
		ExpiresSeconds: optional(a.Expires, time.Duration.Seconds), KeepSeconds: optional(a.Keep, time.Duration.Seconds), Holders: Holders(a.Holders), Other: DeliveryID(a.Other),
		Reason: Reason(a.Reason), ReasonText: a.Reason.Explain(),
	}
}
