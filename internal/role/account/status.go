package account

import (
	"context"
	"sync"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/record"
	"baton/internal/core/roster"
	"baton/internal/core/statement"
	"baton/internal/home"
)

// A Status is what a record says, in the form that people and scripts get.
// The handoff, the receipts and the terms are dated by the record nodes, unless
// TimesClaimed. Other times are by their authors' clocks.
type Status struct {
	Delivery delivery.ID `json:"delivery"`
	Root     string      `json:"root"` // "" until the upload is sealed
	From     identity.ID `json:"from"`
	FromName string      `json:"from_name,omitempty"`
	// FromMember is the name under which the network admitted the sender.
	FromMember string `json:"from_member,omitempty"`
	// Request names the upload link by which it came, if it did.
	Request Origin `json:"request,omitzero"`
	// FromWithdrawn tells a recipient who has joined, in the status of one delivery, that the sender has no valid invite left.
	FromWithdrawn bool  `json:"from_withdrawn,omitempty"`
	Bytes         int64 `json:"bytes"`
	Copies        int   `json:"copies"`
	// Urgent says that the sender has asked the recipients to fetch it first.
	Urgent bool `json:"urgent,omitempty"`
	// Holders are the only relays that may hold it, if its sender has restricted that.
	Holders roster.Filter `json:"held_only_on,omitzero"`

	State    record.State `json:"state"`    // by all that is signed
	Released bool         `json:"released"` // the relays may delete the data
	// OnlyLent says that it has ended, and that the relays keep its data only because a later version needs it.
	OnlyLent bool `json:"kept_for_later_version,omitempty"`
	// Custody says how well the relays hold it. Only [Account.Judge] sets it.
	Custody placement.Verdict `json:"custody,omitempty"`
	// Checked says what Custody rests on, if the relays could be asked.
	Checked Checked `json:"checked,omitzero"`
	// Standing is the effective state: State, with the receipts of revoked recipients left out. Show it and act on
	// it, rather than State.
	Standing record.State `json:"standing"`
	// Cancelled says that the delivery was cancelled before it was released. If it was already delivered, it keeps
	// that state, and only its data is deleted.
	Cancelled bool `json:"cancelled,omitempty"`
	// Declined says that the maker of the upload link cancelled the delivery, rather than the sender or a deputy.
	Declined bool `json:"declined,omitempty"`
	// AsDeputy says that the viewer is a deputy of the sender, and may change it.
	AsDeputy bool `json:"as_deputy,omitempty"`
	// CancelledBy is the deputy who has cancelled it, and TermsBy the one who has last changed Expires or KeepSeconds. Each is zero for the sender.
	CancelledBy Party `json:"cancelled_by,omitzero"`
	TermsBy     Party `json:"terms_by,omitzero"`

	Offered        time.Time `json:"offered"`
	HandedOff      time.Time `json:"handed_off,omitzero"`
	Expires        time.Time `json:"expires,omitzero"`
	ExpiresSeconds float64   `json:"expires_seconds,omitempty"` // the period from which Expires is computed; known even before the handoff
	KeepSeconds    float64   `json:"keep_seconds"`
	KeepFrom       time.Time `json:"keep_from,omitzero"`      // once it is delivered: the last receipt, naming or revocation
	KeptUntil      time.Time `json:"kept_until,omitzero"`     // KeepSeconds after that, or Expires if that is sooner
	TimesClaimed   bool      `json:"times_claimed,omitempty"` // a delivery of format 1, which has no timestamps

	Lineage
	// Versions are the versions of the package that the reader may see, the oldest first. Signers has a line for each
	// key that has signed for one of those, and Others has the signers that are not among Recipients. Only
	// [Viewer.Among] sets these three, and [Recipient.HasVersion].
	Versions []Edition   `json:"versions,omitempty"`
	Signers  []Recipient `json:"signers,omitempty"`
	Others   []Recipient `json:"others,omitempty"`

	// Partial says that Recipients has only the reader's own, and that there may be others.
	Partial    bool                  `json:"partial,omitempty"`
	Recipients []Recipient           `json:"recipients"`
	Mine       record.RecipientState `json:"my_state,omitempty"` // if the viewer is a recipient
	MyStanding record.RecipientState `json:"my_standing,omitempty"`

	passing     bool // Custody has not lasted long enough for an event of its own
	signedLater bool // it is replaced, and each of its recipients has signed for it or for a later version
}

// A Recipient is one line of a [Status]: a person, a link or a team. A team shows the state of the member who has
// got furthest. A link shows the state of its owner, once it has one.
type Recipient struct {
	ID        identity.ID           `json:"id"`
	Name      string                `json:"name,omitempty"`
	Member    string                `json:"member,omitempty"` // the name under which the network admitted it
	State     record.RecipientState `json:"state"`
	Percent   int                   `json:"percent"`
	Collected bool                  `json:"key_collected"`
	Time      time.Time             `json:"time,omitzero"`     // of the statement that gave it its State
	Revoked   bool                  `json:"revoked,omitempty"` // also if it has signed
	Added     time.Time             `json:"added,omitzero"`    // when it was last named
	RevokedAt time.Time             `json:"revoked_at,omitzero"`
	// AddedBy and RevokedBy are the deputies who did that. Each is zero for the sender.
	AddedBy   Party `json:"added_by,omitzero"`
	RevokedBy Party `json:"revoked_by,omitzero"`
	// Standing is the effective state: like State, except that a revoked recipient shows as revoked even if it has
	// signed. Show it and act on it, rather than State.
	Standing record.RecipientState `json:"standing"`
	// Reason says why the recipient's receive failed, and ReasonText says that in words.
	Reason     statement.Cause `json:"reason,omitempty"`
	ReasonText string          `json:"reason_text,omitempty"`
	// Stalled says that the recipient is receiving, but has reported no progress for a long time: half an hour, on
	// most networks.
	Stalled bool `json:"stalled,omitempty"`
	// Paused says that the recipient is receiving, and that its download waits in its queue. It is never Stalled too.
	Paused bool `json:"paused,omitempty"`
	// HasPart says that the recipient's latest download was of some chosen files, and has finished. Its State is
	// receiving, and it is never Stalled.
	HasPart bool `json:"has_part,omitempty"`
	// Withdrawn tells a sender, in the status of one delivery, that the recipient has no valid invite left.
	// For an unused link, it says that of the deputy who made it.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// StillAwaited tells the sender of a replaced version that the recipient has not signed, and that no later version
	// takes its place for them.
	StillAwaited bool `json:"still_awaited,omitempty"`
	// HasVersion is the latest version of the package that ID has signed for, if there are several.
	HasVersion int `json:"has_version,omitempty"`
	// HasDelivery is that version. Two corrections that were sent at once have one number.
	HasDelivery delivery.ID `json:"has_delivery,omitzero"`

	Link  bool        `json:"link,omitempty"`
	Owner identity.ID `json:"owner,omitzero"` // the key that has used the link
	Team  []Recipient `json:"team,omitempty"`
	// LinkLapses is when a link that is still unused can no longer be used, and Lapsed says that this time has come.
	LinkLapses time.Time `json:"link_lapses,omitzero"`
	Lapsed     bool      `json:"lapsed,omitempty"`
	// Page is the address of the page on which the sender has let a browser use the link.
	Page string `json:"page,omitempty"`
	// Browser is the word of the link's owner that it is a browser. Its receipt then means that the files were
	// saved and checked, and not that they were synced to the disk.
	Browser bool `json:"browser,omitempty"`
}

// A Viewer is who looks at a record. The zero value is a stranger.
type Viewer struct {
	ID       identity.ID
	Contacts home.Contacts
	home     *home.Home
}

// Viewer returns the user, with the contacts as they are now.
func (a *Account) Viewer() (Viewer, error) {
	contacts, err := a.Home.Contacts()
	return Viewer{a.Home.Key.ID(), contacts, a.Home}, err
}

// Status returns r as v sees it.
func (v Viewer) Status(r *record.Record) Status {
	s := Status{
		Delivery: r.ID, From: r.Sender, FromName: v.Contacts.NameOf(r.Sender), FromMember: r.SenderName, Partial: r.Slice != identity.ID{},
		Bytes: v.sizeOf(r), Copies: r.Admitted.Copies, Urgent: r.Admitted.Urgent,
		State: r.State, Released: len(r.Release) > 0, OnlyLent: r.OnlyLent(), Cancelled: endsByCancel(r), Declined: endsByCancel(r) && r.Declined,
		Offered: record.Claimed(r.Admitted.Time), HandedOff: r.HandedOff, Expires: r.ExpiresAt,
		Holders: r.Holders, ExpiresSeconds: r.Expires.Seconds(), KeepSeconds: r.Keep.Seconds(), TimesClaimed: r.Admitted.Format == statement.Format1,
		Recipients: v.houses(r), Request: OriginOf(r), Lineage: LineageOf(r.Lineage),
		AsDeputy: r.ShownToDeputy(v.ID), CancelledBy: v.deputyParty(r, r.CancelledBy), TermsBy: v.deputyParty(r, r.TermsBy),
	}
	if r.Seal != nil {
		s.Root = r.Seal.Root.String()
	}
	if !r.KeptUntil.IsZero() {
		s.KeepFrom, s.KeptUntil = r.KeepFrom, r.KeepFrom.Add(r.Keep)
		if !s.Expires.IsZero() && s.Expires.Before(s.KeptUntil) {
			s.KeptUntil = s.Expires
		}
	}
	if me, named := r.Recipient(v.ID); named {
		s.Mine, s.MyStanding = me.State, standingOf(me)
	}
	s.Standing = standing(r)
	return s
}

// Status is [Account.Read] as the user sees it.
func (a *Account) Status(ctx context.Context, id delivery.ID, node string) (Status, error) {
	viewer, err := a.Viewer()
	if err != nil {
		return Status{}, err
	}
	read, err := a.Read(ctx, id, node)
	if err != nil {
		return Status{}, withListHint(err)
	}
	return a.statusOf(ctx, viewer, read)
}

// Now returns the record nodes' time, or this machine's if they don't answer.
func (a *Account) Now(ctx context.Context) time.Time { return a.clock.Now(ctx) }

// markStalled sets Stalled and Lapsed as of now. A download that advances signs several times within one lease,
// and dates that by the record nodes' time.
func (a *Account) markStalled(ctx context.Context, statuses ...Status) {
	timeout := record.LeaseDuration(a.Home.Network)
	now := sync.OnceValue(func() time.Time { return a.clock.Now(ctx) })
	for _, s := range statuses {
		s.eachPerson(func(r *Recipient) {
			r.Stalled = r.State == record.Receiving && !r.HasPart && now().Sub(r.Time) > timeout
			r.Paused = r.Paused && !r.Stalled // a queue that still runs says so again within that time
			r.Lapsed = !r.Revoked && !r.LinkLapses.IsZero() && !now().Before(r.LinkLapses)
		})
	}
}

// FoundStatus is like [Account.Status], for work that has done nothing since [Account.Find],
// whose read it uses.
func (a *Account) FoundStatus(ctx context.Context, id delivery.ID, node string) (Status, error) {
	found, _ := a.ahead.takeRecord(id)
	if found == nil || node != "" {
		return a.Status(ctx, id, node)
	}
	viewer, err := a.Viewer()
	if err != nil {
		return Status{}, err
	}
	return a.statusOf(ctx, viewer, found)
}
