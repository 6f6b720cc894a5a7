package baton

import (
	"unsafe"

	"baton/internal/core/listing"
	"baton/internal/core/roster"
	"baton/internal/files/dest"
	"baton/internal/role/account"
	"baton/internal/role/recipient"
	"baton/internal/system/progress"
)

// This file copies between the public types and the internal ones, and works nothing out. A type
// that is not here has the same fields as its twin, and the compiler checks its plain conversion.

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

func statusOf(s account.Status) Status {
	return Status{
		Delivery: s.Delivery, Root: s.Root, From: s.From, FromName: s.FromName, FromMember: s.FromMember,
		FromWithdrawn: s.FromWithdrawn, Bytes: s.Bytes, Copies: s.Copies, Holders: Holders(s.Holders), Replaces: s.Replaces,
		ReplacedBy: s.ReplacedBy, LaterCancelled: s.LaterCancelled, Versions: s.Versions, Others: each(s.Others, recipientOf),
		State: s.State, Released: s.Released, Custody: s.Custody, Standing: s.Standing, Cancelled: s.Cancelled, Offered: s.Offered,
		HandedOff: s.HandedOff, Expires: s.Expires, KeepSeconds: s.KeepSeconds, KeptUntil: s.KeptUntil, TimesClaimed: s.TimesClaimed,
		Partial: s.Partial, Recipients: each(s.Recipients, recipientOf), Mine: s.Mine, MyStanding: s.MyStanding,
	}
}

func (s Status) internal() account.Status {
	return account.Status{
		Delivery: s.Delivery, Root: s.Root, From: s.From, FromName: s.FromName, FromMember: s.FromMember,
		FromWithdrawn: s.FromWithdrawn, Bytes: s.Bytes, Copies: s.Copies, Holders: roster.Filter(s.Holders), Replaces: s.Replaces,
		ReplacedBy: s.ReplacedBy, LaterCancelled: s.LaterCancelled, Versions: s.Versions, Others: each(s.Others, Recipient.internal),
		State: s.State, Released: s.Released, Custody: s.Custody, Standing: s.Standing, Cancelled: s.Cancelled, Offered: s.Offered,
		HandedOff: s.HandedOff, Expires: s.Expires, KeepSeconds: s.KeepSeconds, KeptUntil: s.KeptUntil, TimesClaimed: s.TimesClaimed,
		Partial: s.Partial, Recipients: each(s.Recipients, Recipient.internal), Mine: s.Mine, MyStanding: s.MyStanding,
	}
}

// head is [Status.internal] without the recipients, for what is asked once for each of them or in a sort.
func (s Status) head() account.Status {
	s.Recipients, s.Others = nil, nil
	return s.internal()
}

func recipientOf(r account.Recipient) Recipient {
	return Recipient{
		ID: r.ID, Name: r.Name, Member: r.Member, State: r.State, Percent: r.Percent, Collected: r.Collected, Time: r.Time,
		Revoked: r.Revoked, Standing: r.Standing, Stalled: r.Stalled, Withdrawn: r.Withdrawn, Latest: r.Latest,
		ByEarlierLink: r.ByEarlierLink, Link: r.Link, Owner: r.Owner, LinkLapses: r.LinkLapses, Lapsed: r.Lapsed,
		Team: each(r.Team, recipientOf),
	}
}

func (r Recipient) internal() account.Recipient {
	return account.Recipient{
		ID: r.ID, Name: r.Name, Member: r.Member, State: r.State, Percent: r.Percent, Collected: r.Collected, Time: r.Time,
		Revoked: r.Revoked, Standing: r.Standing, Stalled: r.Stalled, Withdrawn: r.Withdrawn, Latest: r.Latest,
		ByEarlierLink: r.ByEarlierLink, Link: r.Link, Owner: r.Owner, LinkLapses: r.LinkLapses, Lapsed: r.Lapsed,
		Team: each(r.Team, Recipient.internal),
	}
}

func custodyOf(c account.Custody) Custody {
	return Custody{
		Delivery: c.Delivery, Verdict: c.Verdict, Text: c.Text, Lots: c.Lots, Copies: c.Copies, MinCopies: c.MinCopies,
		ShortLots: c.ShortLots, EndangeredLots: c.EndangeredLots, LostLots: c.LostLots, SilentHolders: c.SilentHolders,
		Holders: each(c.Holders, func(h account.Holder) Holder { return Holder(h) }), ByLot: c.ByLot,
	}
}

func (w Who) internal() account.Who {
	return account.Who{
		People: w.People, Lists: w.Lists, Teams: each(w.Teams, func(t Team) account.Team { return account.Team(t) }), Links: w.Links,
		LinkExpires: w.LinkExpires, LinkPassphrase: w.LinkPassphrase,
	}
}

func previewOf(p account.Preview) Preview {
	return Preview{
		Delivery: p.Delivery, From: p.From, FromName: p.FromName, FromMember: p.FromMember, LinkLapses: p.LinkLapses,
		Listing: listingOf(p.Listing), Replaces: p.Replaces, ReplacedBy: p.ReplacedBy, Changes: optional(p.Changes, changesOf),
	}
}

func changesOf(c recipient.Changes) Changes { return Changes{c.Since, c.Added, c.Changed, c.Removed} }

func inTheWayOf(e *dest.InTheWay) *InTheWay {
	return &InTheWay{
		error: e, Entries: e.Entries, Extra: e.Extra, Blocked: e.Blocked, Earlier: e.Earlier,
	}
}

func progressOf(s progress.Snapshot) Progress {
	return Progress{s.Delivery, s.Phase, s.Done, s.Total, s.Waiting, Turn(s.Turn)}
}

// A listing may have millions of entries, so its two forms share them. The pointers'
// conversions compile only while the two kinds of entry have the same fields.

func listingOf(l *listing.Listing) *Listing {
	if l == nil {
		return nil
	}
	return &Listing{l.Name, l.Title, l.Note, unsafe.Slice((*Entry)(unsafe.SliceData(l.Entries)), len(l.Entries)), l.Recipe} //nolint:gosec // see above
}

func (l *Listing) internal() *listing.Listing {
	if l == nil {
		return nil
	}
	entries := unsafe.Slice((*listing.Entry)(unsafe.SliceData(l.Entries)), len(l.Entries)) //nolint:gosec // see above
	return &listing.Listing{Name: l.Name, Title: l.Title, Note: l.Note, Entries: entries, Recipe: l.recipe}
}
