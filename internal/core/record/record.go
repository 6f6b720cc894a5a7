package record

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// A State is the state of a delivery.
type State string

// The states of a delivery.
const (
	Uploading State = "uploading"
	InCustody State = "in_custody"
	Delivered State = "delivered" // at least one recipient is not revoked, and all such recipients have signed
	Cancelled State = "cancelled"
	Expired   State = "expired" // released because its time ran out, before or after the handoff
)

// A RecipientState is the state of one recipient.
type RecipientState string

// The states of a recipient. Complete is final, even if the recipient is revoked.
const (
	Waiting   RecipientState = "waiting"
	Receiving RecipientState = "receiving"
	Complete  RecipientState = "complete"
	Failed    RecipientState = "failed"
	Revoked   RecipientState = "revoked"
)

// A Record is the state that is computed from a delivery's statements in effect. Callers must not change it.
type Record struct {
	ID            delivery.ID
	Admitted      *statement.Admitted
	Sender        identity.ID
	SenderName    string      // the name under which the network admitted the sender; "" if the invite has none
	RequestName   string      // the maker's name for the upload link through which the delivery came
	Slice         identity.ID // the recipient whose slice this is, or zero for the whole record
	State         State
	Seal          *statement.Seal        // nil until the upload is whole
	Certificate   *statement.Certificate // nil until the handoff
	Expires, Keep time.Duration
	Amended       Amended
	Holders       roster.Filter // the relays that may hold it: the offer's filter, widened by Widenings
	Widenings     []signed.Message
	Terms         []statement.Terms // of format 1; the last counts
	Cancelled     bool              // set even if it is delivered, in which case cancelling only deletes the data early
	Declined      bool              // the maker of its upload link has cancelled it
	CancelledBy   identity.ID       // the deputy who has cancelled it, if one has
	TermsBy       identity.ID       // the deputy who has last changed Expires or Keep, unless the sender has
	Deputies      []Deputy          // in a slice, only those who have signed some of it
	Recipients    []Recipient       // in the order of their first naming
	NextSeq       int               // for the sender's next statement
	Release       statement.Release // exactly a quorum of votes, from the last epoch that has a quorum

	Lineage

	Signers *network.Network // the epoch whose nodes vouched for it, if it has a proof

	// These times come from the record nodes' timestamps or, in format 1, from the sender's clock. Each is zero if
	// it does not apply.
	HandedOff time.Time
	ExpiresAt time.Time
	KeptUntil time.Time // the earliest end of the Keep period, once it is delivered; not in format 1

	// KeepFrom is set with KeptUntil, and is when the Keep period last restarted. A naming or a revocation
	// restarts the period too, and only the sender dates those. So KeepFrom is only for display, and no decision
	// may depend on it.
	KeepFrom time.Time

	index       map[identity.ID]int
	shared      []digest.Hash // the attachments that every party may fetch
	answer      *Answer
	signers     map[identity.ID][]int // for which recipients each key signs
	revoked     map[int][]identity.ID // the keys of the revocations at each Seq
	meanings    map[int][]meaning     // what those say of their keys' houses
	revokedWhen map[int]time.Time     // their dates
	edited      time.Time             // the last naming or revocation after the handoff, by the sender's clock
	granted     time.Duration         // see [Record.Period]
	termsSum    digest.Hash           // of the amendments that set a period, in their order
	idle        map[digest.Hash]bool  // whether each of those only repeats the terms before it
	marks       map[identity.ID]bool  // see restatement.go
	census      census
	lapsed      bool // see [ending]
	timedOut    bool // see [ending]
	lastTerms   int  // see [Set.lastTerms]
	straddles   bool // see [Record.Straddles]
}

// Amended says which periods an amendment has set, even to the value that they had. The field names are stored.
type Amended struct{ Expires, Keep bool }

// A Recipient is one recipient's part of a [Record].
type Recipient struct {
	statement.Recipient
	Member     string        // the name under which the network admitted its signer, or ""
	Team, Link string        // the sender's name for its team, or for the link that it is
	Owner      identity.ID   // of a link, once it is used
	Lapse      time.Duration // of a link; see [Record.LinkLapses]
	Page       string        // where a browser may use the link, or ""
	Browser    bool          // the link's owner is a browser

	LenderTicket identity.Signature // see [statement.Recipients]

	State     RecipientState
	Step      int  // twentieths verified
	Collected bool // it has signed for the package key
	Finished  bool // its latest progress is the last report of a download that has all that it asked for
	Paused    bool // its latest progress says that the download waits in a queue
	Revoked   bool // set even if the recipient is complete
	Overruled bool // it is revoked only because a removal has undone its naming, which bars nobody
	RevokedAt int  // Seq of the first revocation that holds, or 0
	// Time is when the recipient got its state. For a receipt of format 2 it comes from the timestamps, and
	// otherwise from the author's clock.
	Time       time.Time
	NextSeq    int // for its next progress or failure
	Statements int // how many statements of its own are on record

	Failure     statement.Cause // of its latest failure
	RevokedWhen time.Time       // by the sender's clock, if it is revoked
	// AddedBy and RevokedBy are the deputies who have signed its latest naming and its revocation. They are zero for the sender.
	AddedBy, RevokedBy identity.ID

	issued    time.Time // of its latest naming
	first     limit     // of its first naming
	restated  time.Time // of its latest revocation
	namedAt   int       // Seq of its latest naming
	chosenAt  int       // see [Recipient.NamedAt]
	heldFrom  int       // the lowest Seq of a revocation that holds: namedAt, unless that naming is overruled
	advanced  bool      // it has signed some progress
	served    bool      // it is complete, or a teammate who is not revoked is complete
	signedFor bool      // it or any teammate is complete, revoked or not
}

// Added returns when the recipient was last named, by the sender's clock.
func (r Recipient) Added() time.Time { return r.issued }

// NamedAt returns the Seq of the recipient's latest naming, or of the naming that it restates.
func (r Recipient) NamedAt() int { return r.chosenAt }

// LastRevoked returns the date of the recipient's latest revocation, which may repeat that of RevokedWhen.
func (r Recipient) LastRevoked() time.Time { return latest(r.RevokedWhen, r.restated) }

// Pending reports whether the delivery waits for the recipient.
func (r Recipient) Pending() bool { return !r.Revoked && !r.served }

// unsigned is like [Recipient.Pending], but follows the rule of earlier versions, in which a revoked member's
// receipt counted for its team. Votes to release by that rule are still on record.
func (r Recipient) unsigned() bool { return !r.Revoked && r.State != Complete && !r.signedFor }

// Proof returns the record as a file for [VerifyProof]. It is nil for a record
// that no quorum vouched for.
func (r *Record) Proof() []byte {
	if r.answer == nil {
		return nil
	}
	return append(proofHeader(r.Admitted.Format), codec.Encode(r.answer)...)
}

// Record returns the record that is computed from s, or nil if s is empty.
func (s *Set) Record() *Record {
	if s.admitted == nil {
		return nil
	}
	f := s.frame()
	r := f.blank
	r.Recipients = f.lines(&s.own)
	r.census.add(r.Recipients, 1)
	r.settle(s.ending())
	s.date(&r)
	return &r
}

// foldOutline computes a record from an outline's items, which must be in the order of compareItems.
func (s *Set) foldOutline(items []*item) Record {
	a := s.admitted
	r := Record{
		ID: s.id, Admitted: a, Sender: a.Sender, Expires: a.Expires, Keep: a.Keep, Holders: a.Holders, NextSeq: 1,
		index: map[identity.ID]int{}, idle: map[digest.Hash]bool{}, lastTerms: s.lastTerms(items),
	}
	restated := r.restatementsIn(items)
	r.marks = restated.marks
	for _, it := range items {
		if it.kind() != kindOffer && (isProposed(it.kind()) || it.kind() == kindCancel) && !r.tooLate(it) {
			r.foldSender(it, restated)
		}
	}
	r.foldOwners(items)
	for _, it := range items {
		r.foldLast(it, restated)
	}
	r.Widenings, r.Terms = slices.Clip(r.Widenings), slices.Clip(r.Terms) // records share them
	return r
}

func (r *Record) foldSender(it *item, restated restatements) {
	r.NextSeq = max(r.NextSeq, it.seq+1)
	r.fold(it)
	if !it.wrapsKeys() {
		r.shared = append(r.shared, it.attachments()...)
	}
	switch b := it.body.(type) {
	case statement.Recipients:
		for _, named := range b.Named {
			at, known := r.index[named.ID]
			if !known {
				at, r.index[named.ID] = len(r.Recipients), len(r.Recipients)
				r.Recipients = append(r.Recipients, Recipient{})
			}
			first := cmp.Or(r.Recipients[at].first, limit{Claimed(b.Time), b.Lapse})
			heldFrom := b.Seq
			if restated.overrule(it, named.ID) {
				heldFrom = r.Recipients[at].heldFrom
			}
			r.Recipients[at] = Recipient{
				Recipient: named, Member: nameIn(b.Member), Team: b.Team, Link: b.Link, Lapse: b.Lapse, Page: b.Page, LenderTicket: b.LenderTicket,
				State: Waiting, Time: Claimed(b.Time), NextSeq: 1, namedAt: b.Seq, issued: Claimed(b.Time), first: first, AddedBy: r.deputyBehind(it),
				chosenAt: restated.chosenAt(it, named.ID), heldFrom: heldFrom,
			}
		}
		if r.Admitted.Requested() != nil {
			r.RequestName = b.From.Text
		} else {
			r.SenderName = b.From.Text
		}
	case statement.Appointment:
		r.appoint(b)
	case statement.Seal:
		if r.Seal == nil {
			r.Seal = &b
		}
	case statement.Terms:
		r.Terms = append(r.Terms, b)
	case statement.Amendment:
		if b.Expires != nil || b.Keep != nil {
			r.termsSum = r.termsWith(it.hash)
			if r.idle[it.hash] = restated.marks[identity.ID(r.termsSum)]; !r.idle[it.hash] {
				r.TermsBy = r.deputyBehind(it)
			}
			r.Amended = restated.amended(r.Amended, it)
		}
		if !b.Holders.IsZero() {
			r.Holders, r.Widenings = r.Holders.Widened(b.Holders), append(r.Widenings, it.Statement)
		}
	case statement.Cancel, statement.Cancellation:
		r.Cancelled, r.Declined = true, r.Declined || r.Admitted.MayDecline(it.author)
		r.CancelledBy = cmp.Or(r.CancelledBy, r.deputyBehind(it))
	}
	r.Expires, r.Keep = *cmp.Or(it.expires, &r.Expires), *cmp.Or(it.keep, &r.Keep)
}

func (r *Recipient) fold(it *item) {
	state := Receiving
	switch b := it.body.(type) {
	case statement.Collected:
		r.Collected = true
		if r.State != Waiting {
			state = ""
		}
	case statement.Progress:
		r.Step, r.NextSeq = max(r.Step, b.Step), b.Seq+1
		r.advanced, r.Paused = true, b.Paused()
		_, r.Finished, _ = b.Download()
	case statement.Failed:
		state, r.NextSeq, r.Failure = Failed, b.Seq+1, b.Reason()
	case statement.Complete:
		state, r.Step = Complete, statement.ProgressSteps
	default:
		return
	}
	r.Statements++
	if state == Complete || state != "" && r.State != Complete && r.State != Revoked {
		r.State, r.Time = state, Claimed(it.time)
	}
}

// foldLast applies a statement whose effect depends on all the others.
func (r *Record) foldLast(it *item, restated restatements) {
	switch b := it.body.(type) {
	case statement.Certificate:
		if r.Certificate == nil && r.Seal != nil && r.Seal.Root == b.Root {
			r.Certificate = &b
		}
	case statement.Recipients:
		r.noteEdit(b.Time)
	case statement.Revoke:
		r.noteEdit(b.Time)
		r.foldRevocation(it, !restated.has(it))
	}
}

func (r *Record) foldRevocation(it *item, decides bool) {
	date := Claimed(it.time)
	if r.revoked == nil {
		r.revoked, r.revokedWhen = map[int][]identity.ID{}, map[int]time.Time{}
	}
	if decides {
		r.revokedWhen[it.seq] = latest(r.revokedWhen[it.seq], date)
		r.revoked[it.seq] = append(r.revoked[it.seq], it.parties()...)
	}
	for _, id := range it.parties() {
		at, named := r.index[id]
		if !named || r.Recipients[at].heldFrom > it.seq {
			continue
		}
		line := &r.Recipients[at]
		r.noteMeaning(it, line)
		if !line.Revoked { // a revocation that is repeated keeps its date
			line.revoke(cmp.Or(date, line.issued))
			line.RevokedAt, line.RevokedBy, line.Overruled = it.seq, r.deputyBehind(it), !decides
		}
		if decides {
			line.restated, line.Overruled = latest(line.restated, date), false
		}
	}
}

func (r *Record) noteEdit(at int64) {
	if r.Certificate != nil {
		r.edited = latest(r.edited, Claimed(at))
	}
}

// RevokedAlone reports whether key's line is revoked by a revocation that names nobody else. It needs the whole record.
func (r *Record) RevokedAlone(key identity.ID) bool {
	line, named := r.Line(key)
	for seq, keys := range r.revoked {
		if named && line.heldFrom <= seq && slices.Contains(keys, key) && r.OnePerson(keys) && !r.meansTeam(seq) {
			return true
		}
	}
	return false
}

// OnePerson reports whether all keys belong to one person, as its own key or as links that it owns.
func (r *Record) OnePerson(keys []identity.ID) bool {
	person := func(key identity.ID) identity.ID {
		line, _ := r.Line(key)
		return cmp.Or(line.Owner, key)
	}
	return len(keys) > 0 && !slices.ContainsFunc(keys, func(key identity.ID) bool { return person(key) != person(keys[0]) })
}

func (r *Recipient) revoke(at time.Time) {
	if r.Revoked, r.RevokedWhen = true, at; r.State != Complete {
		r.State, r.Time = Revoked, at
	}
}

// settle gives r its release and its state.
func (r *Record) settle(end ending) {
	r.lapsed = end.lapsed
	if r.Release, r.timedOut = end.release, end.timedOut; r.Release != nil && end.delivered {
		for i, recipient := range r.Recipients {
			if recipient.unsigned() { // named too late
				r.Recipients[i].revoke(recipient.Time)
			}
		}
		c := &r.census
		c.unsigned, c.unrevoked, c.pending = 0, c.unrevoked-c.unsigned, c.pending-c.unsigned
	}
	r.State = r.state(r.Certificate != nil && r.allSigned())
}

func (r *Record) state(delivered bool) State {
	switch {
	case delivered:
		return Delivered
	case r.Cancelled && !r.timedOut && !r.lapsed:
		return Cancelled
	case r.Ended():
		return Expired
	case r.Certificate != nil:
		return InCustody
	default:
		return Uploading
	}
}

// Arrived reports whether the delivery is delivered, as far as its reader can tell. A revoked recipient's slice
// does not show whether the right people have signed.
func (r *Record) Arrived() bool { return r.State == Delivered && r.allSigned() }

// allSigned reports whether no recipient is pending. It is false while everyone is revoked, since the sender may
// be about to name someone else.
func (r *Record) allSigned() bool { return r.census.unrevoked > 0 && r.census.pending == 0 }
