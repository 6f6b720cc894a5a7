package baton

import (
	"time"

	"baton/internal/core/placement"
)

// A Status is what a delivery's record says. The handoff, the receipts and the expiry are dated
// by the record nodes, unless TimesClaimed. Other times are by their authors' clocks.
type Status struct {
	Delivery DeliveryID `json:"delivery"`
	Root     string     `json:"root"` // "" until the upload is sealed
	From     ID         `json:"from"`
	FromName string     `json:"from_name,omitempty"`
	// FromMember is the name under which the network admitted the sender.
	FromMember string `json:"from_member,omitempty"`
	// Request names the upload link through which the delivery came, if any.
	Request Origin `json:"request,omitzero"`
	// FromWithdrawn says that the sender has no valid invite left. It is set only in the status of a single live
	// delivery, and only for a recipient who has joined.
	FromWithdrawn bool `json:"from_withdrawn,omitempty"`
	// Bytes is the size of the files. In the first moments of a send only its home knows that. Any other has 0, and
	// so has a proof; see [Status.HasSize].
	Bytes  int64 `json:"bytes"`
	Copies int   `json:"copies"`
	// Urgent says that the sender has asked the recipients to fetch it first.
	Urgent bool `json:"urgent,omitempty"`
	// Holders are the only relays that may hold the delivery, if the sender has set a restriction.
	Holders Holders `json:"held_only_on,omitzero"`

	State    State `json:"state"`    // follows from all signed statements; see Standing
	Released bool  `json:"released"` // the relays may delete the data
	// OnlyLent says that the delivery has ended, and that the relays keep its data only because a later version needs it.
	OnlyLent bool `json:"kept_for_later_version,omitempty"`
	// Custody says how well the relays hold the delivery. Only [Client.Judge] sets this field.
	Custody Verdict `json:"custody,omitempty"`
	// Checked says what Custody rests on, if the relays could be asked.
	Checked Checked `json:"checked,omitzero"`
	// Standing is the effective state: State, except that it can be "revoked" for a reader who is revoked. Show it
	// and act on it, rather than State.
	Standing State `json:"standing"`
	// Cancelled says that the delivery was cancelled before it was released. If it was already delivered, it keeps
	// that state, and only its data is deleted.
	Cancelled bool `json:"cancelled,omitempty"`
	// Declined says that the maker of the upload link cancelled the delivery, rather than the sender or a deputy.
	Declined bool `json:"declined,omitempty"`
	// AsDeputy says that the viewer is a deputy of the sender, and may change the delivery.
	AsDeputy bool `json:"as_deputy,omitempty"`
	// CancelledBy is the deputy who cancelled the delivery, and TermsBy is the deputy who last changed Expires or
	// KeepSeconds. Each is zero if the sender did so.
	CancelledBy Party `json:"cancelled_by,omitzero"`
	TermsBy     Party `json:"terms_by,omitzero"`

	Offered        time.Time `json:"offered"`
	HandedOff      time.Time `json:"handed_off,omitzero"`
	Expires        time.Time `json:"expires,omitzero"`
	ExpiresSeconds float64   `json:"expires_seconds,omitempty"` // the period from which Expires is computed; known even before the handoff
	KeepSeconds    float64   `json:"keep_seconds"`
	KeepFrom       time.Time `json:"keep_from,omitzero"`      // once it is delivered: the last receipt, naming or revocation
	KeptUntil      time.Time `json:"kept_until,omitzero"`     // KeepSeconds after KeepFrom, or Expires if that is sooner
	TimesClaimed   bool      `json:"times_claimed,omitempty"` // a delivery of format 1, which has no timestamps

	Lineage
	// Versions are the versions of the package that the user may see, oldest first. Signers has one entry for each
	// key that has signed for any of them, and is the same in the status of each version. A signer is Revoked if the
	// version that it has, or the last one that names it, revokes it. Others are the signers that are not among
	// Recipients. These fields and [Recipient.HasVersion] are set only in the status of a single delivery and in a [Report].
	Versions []Edition   `json:"versions,omitempty"`
	Signers  []Recipient `json:"signers,omitempty"`
	Others   []Recipient `json:"others,omitempty"`

	// Partial says that Recipients holds only the reader's own entries. The delivery may have other recipients.
	Partial    bool           `json:"partial,omitempty"`
	Recipients []Recipient    `json:"recipients"`
	Mine       RecipientState `json:"my_state,omitempty"` // if the viewer is a recipient
	MyStanding RecipientState `json:"my_standing,omitempty"`
}

// Signed returns how many recipients have signed, and how many must sign. Neither number includes revoked recipients.
func (s Status) Signed() (complete, named int) { return s.internal().Signed() }

// Unsigned returns the recipients whose receipt is missing: those that have not signed, and are not revoked.
// A delivery that was cancelled or never handed off has none, and one that was replaced only those that are
// [Recipient.StillAwaited].
func (s Status) Unsigned() []Recipient { return each(s.internal().Unsigned(), recipientOf) }

// Having returns the Signers for whom version is the latest that they have signed for.
func (s Status) Having(version DeliveryID) []Recipient {
	return each(s.internal().Having(deliveryID(version)), recipientOf)
}

// HasSize reports whether Bytes is known.
func (s Status) HasSize() bool { return s.internal().HasSize() }

// Arrived reports whether every recipient who is not revoked has signed. It is false if all are revoked.
func (s Status) Arrived() bool { return s.head().Arrived() }

// InDanger reports whether [Client.Judge] has found the delivery endangered or lost.
func (s Status) InDanger() bool { return s.head().InDanger() }

// Sent returns the time of the handoff. Before the handoff, it returns when the send began.
func (s Status) Sent() time.Time { return s.head().Sent() }

// A Recipient is one line of a [Status]: a person, a link or a team. A team shows the state of the member who has
// got furthest. A link shows the state of its owner, once it has one.
type Recipient struct {
	ID        ID             `json:"id"`
	Name      string         `json:"name,omitempty"`
	Member    string         `json:"member,omitempty"` // the name under which the network admitted it
	State     RecipientState `json:"state"`
	Percent   int            `json:"percent"`
	Collected bool           `json:"key_collected"`
	Time      time.Time      `json:"time,omitzero"`     // of the statement that gave it its State
	Revoked   bool           `json:"revoked,omitempty"` // true even if the recipient has signed
	Added     time.Time      `json:"added,omitzero"`    // when it was last named
	RevokedAt time.Time      `json:"revoked_at,omitzero"`
	// AddedBy and RevokedBy are the deputies who added and revoked the recipient. Each is zero if the sender did so.
	AddedBy   Party `json:"added_by,omitzero"`
	RevokedBy Party `json:"revoked_by,omitzero"`
	// Standing is the effective state: like State, except that a revoked recipient shows as revoked even if it has
	// signed. Show it and act on it, rather than State.
	Standing RecipientState `json:"standing"`
	// Reason says why the recipient's receive failed, and ReasonText says that in words. Earlier versions of baton
	// gave no reason.
	Reason     Reason `json:"reason,omitempty"`
	ReasonText string `json:"reason_text,omitempty"`
	// Stalled says that the recipient is receiving, but has reported no progress for a long time: half an hour, on
	// most networks.
	Stalled bool `json:"stalled,omitempty"`
	// Paused says that the recipient is receiving, and that its download waits in its queue. It is never Stalled too.
	Paused bool `json:"paused,omitempty"`
	// HasPart says that the recipient's latest download was of some chosen files, and has finished. Its State is
	// receiving, and it is never Stalled.
	HasPart bool `json:"has_part,omitempty"`
	// Withdrawn says that the recipient has no valid invite left. For an unused link, it says that of the deputy
	// who made it, and the link is then void. It is set only for the sender, in the status of a single delivery.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// StillAwaited says that the delivery is replaced, but that no later version takes its place for this recipient,
	// who has not signed. It is set only for the sender and the deputies.
	StillAwaited bool `json:"still_awaited,omitempty"`
	// HasVersion is the latest version of the package that the key ID has signed for, if there are several.
	HasVersion int `json:"has_version,omitempty"`
	// HasDelivery is the id of that version. Two corrections that were sent at the same time have the same version number.
	HasDelivery DeliveryID `json:"has_delivery,omitzero"`

	Link  bool        `json:"link,omitempty"`
	Owner ID          `json:"owner,omitzero"` // the key that has used the link
	Team  []Recipient `json:"team,omitempty"`
	// LinkLapses is when the link stops working if it is still unused. Lapsed says that this has happened.
	LinkLapses time.Time `json:"link_lapses,omitzero"`
	Lapsed     bool      `json:"lapsed,omitempty"`
	// Page is the address of the page on which the sender has let a browser use the link.
	Page string `json:"page,omitempty"`
	// Browser is the word of the link's owner that it is a browser. Its receipt then means that the files were
	// saved and checked, and not that they were synced to the disk.
	Browser bool `json:"browser,omitempty"`
}

// Since returns when r got its Standing.
func (r Recipient) Since() time.Time { return r.internal().Since() }

// Used reports whether r is a link that has an owner.
func (r Recipient) Used() bool { return r.internal().Used() }

// Takers returns the members of a team who have collected the key or signed, and so may have the files.
func (r Recipient) Takers() []Recipient { return each(r.internal().Takers(), recipientOf) }

// SignedThoughRevoked reports whether r has a receipt on record that does not count, because r is revoked.
func (r Recipient) SignedThoughRevoked() bool { return r.internal().SignedThoughRevoked() }

// Custody is the result of asking a delivery's holders what they hold.
type Custody struct {
	Delivery       DeliveryID `json:"delivery"`
	Verdict        Verdict    `json:"verdict"` // may also be [NotHandedOff] or [Released]
	Text           string     `json:"text"`    // what the verdict means
	Checked        Checked    `json:"checked,omitzero"`
	Lots           int        `json:"lots"`
	Copies         int        `json:"copies"` // the number that the sender asked for
	MinCopies      int        `json:"min_copies"`
	ShortLots      int        `json:"short_lots"`      // lots with fewer copies than Copies
	EndangeredLots int        `json:"endangered_lots"` // short lots with at most one reliable source
	LostLots       int        `json:"lost_lots"`       // endangered lots that can be neither copied nor rebuilt just now
	SilentHolders  int        `json:"silent_holders"`  // holders that the network lists as up, and that gave no answer
	Holders        []Holder   `json:"holders"`
	ByLot          []int      `json:"-"` // each lot's copies
}

// Checked describes the evidence for a verdict, and when it was gathered. No query can read terabytes. So a check
// may miss damage that happened after the holders last read all their data, and it may miss a holder that would
// refuse a download.
type Checked struct {
	At      time.Time `json:"at"`
	Text    string    `json:"text"`            // the figures in words
	Copies  int       `json:"copies_signed"`   // the counted copies of the lot that has fewest
	Holders int       `json:"holders"`         // the holders that the client knows of
	Sampled int       `json:"sampled_holders"` // the holders that have answered the client directly
	// Dated is how many of the sampled holders reported when they last read all their lots. OldestReadSeconds is
	// the age of the oldest such read.
	Dated             int `json:"dated_holders"`
	OldestReadSeconds int `json:"oldest_read_seconds"`
	// The holders counted below can be downloaded from, but their copies don't count.
	Overdue  int `json:"overdue_holders"`  // holders that report that their scrub is far behind
	Refusing int `json:"refusing_holders"` // holders that refuse downloads, as a recipient has recently told the keepers
}

// Explain is like the function [Explain], but takes the evidence in c into account.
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
