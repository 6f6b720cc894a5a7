package baton

import (
	"time"

	"baton/internal/core/placement"
)

// A Status is what a delivery's record says. The handoff, the receipts and the terms are dated
// by the record nodes, unless TimesClaimed. Other times are by their authors' clocks.
type Status struct {
	Delivery DeliveryID `json:"delivery"`
	Root     string     `json:"root"` // "" until the upload is sealed
	From     ID         `json:"from"`
	FromName string     `json:"from_name,omitempty"`
	// FromMember is the name under which the network admitted the sender.
	FromMember string `json:"from_member,omitempty"`
	// Request names the upload link by which it came, if it did.
	Request Origin `json:"request,omitzero"`
	// FromWithdrawn tells a recipient who has joined, in the status of one live delivery, that the sender has no good invite left.
	FromWithdrawn bool  `json:"from_withdrawn,omitempty"`
	Bytes         int64 `json:"bytes"`
	Copies        int   `json:"copies"`
	// Holders are the only relays that may hold it, if its sender has restricted that.
	Holders Holders `json:"held_only_on,omitzero"`

	State    State `json:"state"`    // by all that is signed
	Released bool  `json:"released"` // the relays may delete the data
	// OnlyLent says that it has ended, and that the relays keep its data only because a later version needs it.
	OnlyLent bool `json:"kept_for_later_version,omitempty"`
	// Custody says how well the relays hold it. Only [Client.Judge] sets it.
	Custody Verdict `json:"custody,omitempty"`
	// Checked says what Custody rests on, if the relays could be asked.
	Checked Checked `json:"checked,omitzero"`
	// Standing is State without the receipts of revoked recipients. It is the one to show and act on.
	Standing State `json:"standing"`
	// Cancelled says that it was cancelled before any release. If it was delivered it stays so, and only the data goes.
	Cancelled bool `json:"cancelled,omitempty"`
	// Declined says that the maker of its upload link has done that. Otherwise the sender or a deputy has.
	Declined bool `json:"declined,omitempty"`
	// AsDeputy says that the viewer is a deputy of the sender, and may change it.
	AsDeputy bool `json:"as_deputy,omitempty"`
	// CancelledBy is the deputy who has cancelled it, and TermsBy the one who has last changed Expires or KeepSeconds. Each is zero for the sender.
	CancelledBy Party `json:"cancelled_by,omitzero"`
	TermsBy     Party `json:"terms_by,omitzero"`

	Offered        time.Time `json:"offered"`
	HandedOff      time.Time `json:"handed_off,omitzero"`
	Expires        time.Time `json:"expires,omitzero"`
	ExpiresSeconds float64   `json:"expires_seconds,omitempty"` // the term that gives Expires, also before the handoff
	KeepSeconds    float64   `json:"keep_seconds"`
	KeepFrom       time.Time `json:"keep_from,omitzero"`      // once it is delivered: the last receipt, naming or revocation
	KeptUntil      time.Time `json:"kept_until,omitzero"`     // KeepSeconds after that, or Expires if that is sooner
	TimesClaimed   bool      `json:"times_claimed,omitempty"` // a delivery of format 1, which has no stamps

	Lineage
	// Versions are all of its package's that the user may see, the oldest first. Others have signed for one of those, and are
	// not among Recipients. Only the status of one delivery and a [Report] have these two, and [Recipient.HasVersion].
	Versions []Edition   `json:"versions,omitempty"`
	Others   []Recipient `json:"others,omitempty"`

	// Partial says that Recipients has only the reader's own, and that there may be others.
	Partial    bool           `json:"partial,omitempty"`
	Recipients []Recipient    `json:"recipients"`
	Mine       RecipientState `json:"my_state,omitempty"` // if the viewer is a recipient
	MyStanding RecipientState `json:"my_standing,omitempty"`
}

// Signed counts the recipients that have signed, and all that must. Revoked ones are in neither.
func (s Status) Signed() (complete, named int) { return s.internal().Signed() }

// Unsigned returns the recipients whose receipt is missing: those that have not signed, and are not revoked.
// A delivery that was cancelled, replaced or never handed off has none.
func (s Status) Unsigned() []Recipient { return each(s.internal().Unsigned(), recipientOf) }

// Having returns those for whom a version is the latest that they have signed for.
func (s Status) Having(version DeliveryID) []Recipient {
	return each(s.internal().Having(deliveryID(version)), recipientOf)
}

// Arrived reports whether every recipient who is not revoked has signed, and there is one.
func (s Status) Arrived() bool { return s.head().Arrived() }

// InDanger reports whether [Client.Judge] has found it endangered or lost.
func (s Status) InDanger() bool { return s.head().InDanger() }

// Sent returns when it was handed off, or until then when its sender began.
func (s Status) Sent() time.Time { return s.head().Sent() }

// A Recipient is one line of a [Status]: a person, a link or a team. A team's is that
// of its member who is furthest, and a link's is that of its owner once it has one.
type Recipient struct {
	ID        ID             `json:"id"`
	Name      string         `json:"name,omitempty"`
	Member    string         `json:"member,omitempty"` // the name under which the network admitted it
	State     RecipientState `json:"state"`
	Percent   int            `json:"percent"`
	Collected bool           `json:"key_collected"`
	Time      time.Time      `json:"time,omitzero"`     // of the statement that gave it its State
	Revoked   bool           `json:"revoked,omitempty"` // also if it has signed
	Added     time.Time      `json:"added,omitzero"`    // when it was last named
	RevokedAt time.Time      `json:"revoked_at,omitzero"`
	// AddedBy and RevokedBy are the deputies who did that. Each is zero for the sender.
	AddedBy   Party `json:"added_by,omitzero"`
	RevokedBy Party `json:"revoked_by,omitzero"`
	// Standing is State, but revoked also if it has signed. It is the one to show and act on.
	Standing RecipientState `json:"standing"`
	// Reason says why one who has failed did so, and ReasonText says that in words. Earlier releases gave none.
	Reason     Reason `json:"reason,omitempty"`
	ReasonText string `json:"reason_text,omitempty"`
	// Stalled says that one who is receiving has signed no progress for long: half an hour, on most networks.
	Stalled bool `json:"stalled,omitempty"`
	// Withdrawn tells a sender, in the status of one delivery, that the recipient has no good invite left.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// HasVersion is the latest version of the package that it has signed for, if there are several.
	HasVersion int `json:"has_version,omitempty"`
	// HasDelivery is that version. Two corrections that were sent at once have one number.
	HasDelivery DeliveryID `json:"has_delivery,omitzero"`

	Link  bool        `json:"link,omitempty"`
	Owner ID          `json:"owner,omitzero"` // the key that has used the link
	Team  []Recipient `json:"team,omitempty"`
	// LinkLapses is when a link that is still unused can no longer be used, and Lapsed says that this time has come.
	LinkLapses time.Time `json:"link_lapses,omitzero"`
	Lapsed     bool      `json:"lapsed,omitempty"`
}

// Since returns when r got its Standing.
func (r Recipient) Since() time.Time { return r.internal().Since() }

// Used reports whether r is a link that has an owner.
func (r Recipient) Used() bool { return r.internal().Used() }

// Takers returns the members of a team who have collected the key or signed, and so may have the files.
func (r Recipient) Takers() []Recipient { return each(r.internal().Takers(), recipientOf) }

// SignedThoughRevoked reports whether the record has a receipt of r's that counts for nothing.
func (r Recipient) SignedThoughRevoked() bool { return r.internal().SignedThoughRevoked() }

// Custody is what a delivery's holders said just now.
type Custody struct {
	Delivery       DeliveryID `json:"delivery"`
	Verdict        Verdict    `json:"verdict"` // or [NotHandedOff] or [Released]
	Text           string     `json:"text"`    // what the verdict means
	Checked        Checked    `json:"checked,omitzero"`
	Lots           int        `json:"lots"`
	Copies         int        `json:"copies"` // that the sender asked for
	MinCopies      int        `json:"min_copies"`
	ShortLots      int        `json:"short_lots"`      // with fewer than Copies
	EndangeredLots int        `json:"endangered_lots"` // of those, with one sure source or none
	LostLots       int        `json:"lost_lots"`       // of those, that can be neither copied nor rebuilt just now
	SilentHolders  int        `json:"silent_holders"`  // that the network lists as up, and that gave no answer
	Holders        []Holder   `json:"holders"`
	ByLot          []int      `json:"-"` // each lot's copies
}

// Checked says what a verdict rests on, and when that was checked. No query can read terabytes, so damage
// that is younger than the holders' last full read may be unseen, and so may a holder that would refuse a download.
type Checked struct {
	At      time.Time `json:"at"`
	Text    string    `json:"text"`            // the figures in words
	Copies  int       `json:"copies_signed"`   // that count, of the lot that has fewest
	Holders int       `json:"holders"`         // that the asker knows of
	Sampled int       `json:"sampled_holders"` // of those, that have answered the asker themselves
	// Dated of the sampled holders say when they last read all their lots. OldestReadSeconds is the age of the oldest such read.
	Dated             int `json:"dated_holders"`
	OldestReadSeconds int `json:"oldest_read_seconds"`
	// These holders are sources, and count as no copy.
	Overdue  int `json:"overdue_holders"`  // by their own word, their scrub is far behind
	Refusing int `json:"refusing_holders"` // a recipient has lately told the keepers that they refuse downloads
}

// Explain is [Explain] for a verdict that rests on c.
func (c Checked) Explain(v Verdict) string { return c.internal().Explain(placement.Verdict(v)) }

// A Holder is a relay that has signed for lots.
type Holder struct {
	ID        ID     `json:"id"`
	Lots      int    `json:"lots"`
	Addr      string `json:"addr"`
	Volunteer string `json:"volunteer"`
	Region    string `json:"region"`
	Draining  bool   `json:"draining"`
	Overdue   bool   `json:"overdue,omitempty"` // its scrub is far behind, so it counts as no copy
}
