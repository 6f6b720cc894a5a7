package record

import (
	"cmp"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
)

// MaxSeq bounds the numbers that senders and recipients give their statements.
const MaxSeq = 1 << 30

// An item is a decoded entry. It never changes.
type item struct {
	Entry
	hash     digest.Hash
	author   identity.ID
	body     signed.Body
	delivery delivery.ID
	stage    int
	seq      int
	time     int64
	epoch    statement.Epoch // of a release vote, an expiry or a timestamp
	owner    identity.ID     // of a claim to a link
	// The terms that the statement sets, or nil.
	expires, keep *time.Duration
	// A set keeps one item for each slot, the one that ranks highest. That bounds
	// what an author can add, and sets still merge in any order to one result.
	slot digest.Hash
	rank int64
	// vouched says that the item's signatures are known to be valid.
	vouched bool
}

func (it *item) kind() signed.Kind { return it.Statement.Kind }

func (it *item) outranks(other *item) bool {
	return cmp.Or(cmp.Compare(it.rank, other.rank), digest.Compare(it.hash, other.hash)) > 0
}

// compareItems puts each statement after those that it depends on, and the
// statements of one author in the order of their numbers.
func compareItems(a, b *item) int { return a.place().compare(b.place()) }

func stage(kind signed.Kind) int {
	switch {
	case kind == kindOffer, kind == kindAppointment: // an appointment has a time, which puts it after the offer
		return 0
	case isProposed(kind):
		return 1
	case kind == kindLinkClaim:
		return 2
	case kind == kindTimestamp:
		return 4
	default:
		return 3
	}
}

var decoders = map[signed.Kind]func(signed.Message) (signed.Body, error){
	kindOffer:        decodeAs[statement.Offer],
	kindRecipients:   decodeAs[statement.Recipients],
	kindAppointment:  decodeAs[statement.Appointment],
	kindSeal:         decodeAs[statement.Seal],
	kindCertificate:  decodeAs[statement.Certificate],
	kindTerms:        decodeAs[statement.Terms],
	kindAmendment:    decodeAs[statement.Amendment],
	kindRevoke:       decodeAs[statement.Revoke],
	kindCancel:       decodeAs[statement.Cancel],
	kindCancellation: decodeAs[statement.Cancellation],
	kindCollected:    decodeAs[statement.Collected],
	kindProgress:     decodeAs[statement.Progress],
	kindFailed:       decodeAs[statement.Failed],
	kindComplete:     decodeAs[statement.Complete],
	kindLinkClaim:    decodeAs[statement.LinkClaim],
	kindRelease:      decodeAs[statement.ReleaseVote],
	kindTimestamp:    decodeAs[statement.Timestamp],
	kindLoan:         decodeAs[statement.Loan],
	kindExpiry:       decodeAs[statement.Expiry],
	kindVersion:      decodeAs[statement.Version],
	kindReplacement:  decodeAs[statement.Replacement],
}

func decodeAs[T signed.Body](m signed.Message) (signed.Body, error) { return signed.Decode[T](m) }

// parse decodes e and checks its limits, but no signature.
func parse(e Entry) (*item, error) {
	decode, known := decoders[e.Statement.Kind]
	if !known {
		return nil, fault.Integrity.Errorf("a %.32q message is no part of a record, for this version of the program", e.Statement.Kind)
	}
	body, err := decode(e.Statement)
	if err != nil {
		return nil, err
	}
	it := &item{Entry: e, hash: e.Statement.Hash(), author: e.Statement.Author.ID(), body: body, stage: stage(e.Statement.Kind), seq: 1}
	part, ok := it.describe()
	if !ok || it.seq < 1 || it.seq > MaxSeq {
		return nil, fault.Integrity.Errorf("a %s statement lies outside the format's limits", it.kind())
	}
	it.slot = it.hash // no limit by slot is needed, since the votes bound these
	if !isProposed(it.kind()) {
		it.slot = slotOf(it.kind(), it.author, part)
	}
	return it, nil
}

func slotOf(kind signed.Kind, author identity.ID, part []byte) digest.Hash {
	return digest.Sum("slot", []byte(kind), author[:], part)
}

// describe fills in the fields that come from the body. It returns which of
// its author's slots for the kind the item takes, and whether it is within limits.
func (it *item) describe() (part []byte, ok bool) {
	only := digest.Number(0)
	switch b := it.body.(type) {
	case statement.Offer:
		it.delivery = delivery.ID(it.hash)
		return only, b.Format >= statement.Format1 && b.Format <= delivery.NewestFormat
	case statement.Recipients:
		it.delivery, it.seq, it.time = b.Delivery, b.Seq, b.Time
		return only, withinLimits(b)
	case statement.Appointment:
		it.delivery, it.time = b.Delivery, b.Time
		return only, b.Time > 0
	case statement.LinkClaim:
		if it.delivery, it.seq, it.owner, it.rank = b.Delivery, b.Round, b.OwnerID(), int64(b.Round); b.Final {
			return it.owner[:], true
		}
		return nil, true
	case statement.Seal:
		it.delivery, it.seq = b.Delivery, b.Seq
	case statement.Certificate:
		it.delivery, it.seq, it.time = b.Delivery, b.Seq, b.Time
	case statement.Terms:
		it.delivery, it.seq, it.time = b.Delivery, b.Seq, b.Time
		it.expires, it.keep = &b.Expires, &b.Keep
		return only, b.Expires >= 0 && b.Keep >= 0
	case statement.Amendment:
		it.delivery, it.seq, it.expires, it.keep = b.Delivery, b.Seq, b.Expires, b.Keep
		return only, (b.Expires == nil || *b.Expires >= 0) && (b.Keep == nil || *b.Keep >= 0) && b.Holders.Check() == nil
	case statement.Revoke:
		it.delivery, it.seq, it.time = b.Delivery, b.Seq, b.Time
		return only, len(b.Revoked) > 0 && len(b.Revoked) <= statement.MaxRecipients
	case statement.Cancel:
		it.delivery, it.seq, it.time, it.rank = b.Delivery, b.Seq, b.Time, ^b.Time
	case statement.Cancellation:
		it.delivery, it.seq = b.Delivery, b.Seq
	case statement.Version:
		it.delivery = b.Delivery
		return only, versionWithinLimits(b)
	case statement.Loan:
		it.delivery, it.seq = b.Delivery, b.Seq
	case statement.Expiry:
		it.delivery, it.epoch = b.Delivery, b.Epoch
		return digest.Number(int(b.Epoch)), true
	case statement.Replacement:
		it.delivery, it.seq, it.time = b.Delivery, b.Seq, b.Time
	case statement.Collected:
		it.delivery, it.time, it.rank = b.Delivery, b.Time, ^b.Time
	case statement.Complete:
		it.delivery, it.time, it.rank = b.Delivery, b.Time, ^b.Time
	case statement.Failed:
		it.delivery, it.seq, it.time, it.rank = b.Delivery, b.Seq, b.Time, int64(b.Seq)
	case statement.Progress:
		it.delivery, it.seq, it.time, it.rank = b.Delivery, b.Seq, b.Time, int64(b.Seq)
		return digest.Number(b.Step), b.Step >= 0 && b.Step <= statement.ProgressSteps
	case statement.ReleaseVote:
		it.delivery, it.rank, it.epoch = b.Delivery, ^int64(b.Seen), b.Epoch
		return digest.Number(int(b.Epoch)), b.Reason == statement.Delivered || b.Reason == statement.Cancelled ||
			b.Reason == statement.Expired || b.Reason == statement.Abandoned
	case statement.Timestamp:
		it.delivery, it.time, it.rank, it.epoch = b.Delivery, b.Time, ^b.Time, b.Epoch
		return timestamped{b.For, b.Epoch}.part(), b.Time > 0 && b.Time <= lastTimestamp
	}
	return only, true
}

// wrapsKeys reports whether the item's attachments are wrapped keys, which only one party may fetch.
func (it *item) wrapsKeys() bool { return it.kind() == kindRecipients || it.kind() == kindAppointment }

// attachments returns the hashes of the attachments that the item refers to.
func (it *item) attachments() (hashes []digest.Hash) {
	switch b := it.body.(type) {
	case statement.Recipients:
		for _, r := range b.Named {
			hashes = append(hashes, r.PackageKey, r.ListingKey)
		}
	case statement.Appointment:
		hashes = append(hashes, b.Deputy.PackageKey, b.Deputy.ListingKey)
	case statement.Seal:
		hashes = append(hashes, b.LotRoots)
	case statement.Certificate:
		hashes = append(hashes, b.Receipts)
	case statement.Version:
		if b.Patch.Borrows() {
			hashes = append(hashes, b.Patch.Lender)
		}
	}
	return hashes
}

// Attachments returns the hashes of the attachments that m names.
func Attachments(m signed.Message) []digest.Hash {
	it, err := parse(Entry{Statement: m})
	if err != nil {
		return nil
	}
	return it.attachments()
}
