package record

import (
	"bytes"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// MaxMarks is the most marks that [Readers] can hold: one for each naming that a record may have.
const MaxMarks = 2 * statement.MaxRecipients

// Readers tell a relay to whom it must not serve a delivery, even if they have a ticket or are the sender. The
// zero value bars nobody.
type Readers struct {
	// Closed turns Marks from a deny list into an allow list. That is needed for a withdrawn sender, whose key can
	// sign a ticket for anyone and derive every link's key. So the list names a link's owner in place of the link,
	// and being on it replaces a ticket.
	Closed bool             `cbor:"1,keyasint,omitzero"`
	Marks  codec.List[Mark] `cbor:"2,keyasint,omitempty"` // sorted
	// Vouched are the keys that a deputy has named, which are served without a ticket from the sender. The list is
	// sorted. It is a pointer, so that a batch of empty answers stays within the memory limit of a [codec.List].
	Vouched *codec.List[Mark] `cbor:"3,keyasint,omitempty"`
}

// A Mark stands for one key in one delivery, so that a relay learns no id that it has not seen.
type Mark [16]byte

func markOf(id delivery.ID, key identity.ID) Mark {
	hash := digest.Sum("reader", id[:], key[:])
	return Mark(hash[:])
}

func compareMarks(a, b Mark) int { return bytes.Compare(a[:], b[:]) }

// vouching converts marks to the form of [Readers.Vouched].
func vouching(marks codec.List[Mark]) *codec.List[Mark] {
	if len(marks) == 0 {
		return nil
	}
	slices.SortFunc(marks, compareMarks)
	return &marks
}

func (rs Readers) vouched() []Mark {
	if rs.Vouched == nil {
		return nil
	}
	return *rs.Vouched
}

// Len returns how many keys rs list.
func (rs Readers) Len() int { return len(rs.Marks) + len(rs.vouched()) }

// Readers returns the [Readers] of a whole record. A sender is barred only if it is withdrawn. acts reports
// whether a key is still the sender's deputy.
func (r *Record) Readers(withdrawn, acts func(identity.ID) bool) Readers {
	readers, served := Readers{Closed: withdrawn(r.Sender)}, map[identity.ID]bool{}
	var vouched []Mark
	for _, deputy := range r.Deputies {
		if served[deputy.ID] = acts(deputy.ID); served[deputy.ID] && len(r.LentTo) > 0 { // her ticket is only for the borrower
			vouched = append(vouched, markOf(r.ID, deputy.ID))
		}
	}
	for _, line := range r.Recipients {
		key, good := line.ID, !line.Revoked && !r.Void(line, withdrawn)
		if readers.Closed {
			key = line.Signer()
		} else if good && line.AddedBy != (identity.ID{}) {
			vouched = append(vouched, markOf(r.ID, key))
		}
		served[key] = served[key] || good
	}
	for key, is := range served {
		if key != r.Sender && is == readers.Closed {
			readers.Marks = append(readers.Marks, markOf(r.ID, key))
		}
	}
	slices.SortFunc(readers.Marks, compareMarks)
	readers.Vouched = vouching(vouched)
	return readers
}

// Void reports whether a withdrawal leaves nobody who may fetch for line. A link's key is derived from the
// sender's or a deputy's, so an unused link is void once either is withdrawn.
func (r *Record) Void(line Recipient, withdrawn func(identity.ID) bool) bool {
	if line.Signer() == (identity.ID{}) {
		return withdrawn(r.Sender) || line.AddedBy != identity.ID{} && withdrawn(line.AddedBy)
	}
	return withdrawn(line.Signer())
}

// Bars reports whether key must not be served.
func (rs Readers) Bars(id delivery.ID, key identity.ID) bool {
	_, listed := slices.BinarySearchFunc(rs.Marks, markOf(id, key), compareMarks)
	return listed != rs.Closed
}

// Vouches reports whether key is served without a ticket of its own.
func (rs Readers) Vouches(id delivery.ID, key identity.ID) bool {
	_, vouched := slices.BinarySearchFunc(rs.vouched(), markOf(id, key), compareMarks)
	return (rs.Closed || vouched) && !rs.Bars(id, key)
}

// IsZero reports whether rs bar nobody, and vouch for nobody.
func (rs Readers) IsZero() bool { return !rs.Closed && rs.Len() == 0 }

// Equal reports whether both bar and vouch for the same keys.
func (rs Readers) Equal(other Readers) bool {
	return rs.Closed == other.Closed && slices.Equal(rs.Marks, other.Marks) && slices.Equal(rs.vouched(), other.vouched())
}

// AgreedReaders combines the answers of some nodes. The result bars a key if more than faulty answers bar it, and
// vouches by the same rule. An answer's marks may be in any order.
func AgreedReaders(answers []Readers, faulty int) Readers {
	closed, change := 0, map[Mark]int{} // change: how many more answers bar a key than bar an unlisted key
	for _, answer := range answers {
		step := 1
		if answer.Closed {
			closed, step = closed+1, -1
		}
		for _, mark := range slices.Compact(slices.SortedFunc(slices.Values(answer.Marks), compareMarks)) {
			change[mark] += step
		}
	}
	agreed := Readers{Closed: closed > faulty, Vouched: vouching(agreedVouched(answers, faulty))}
	for mark, by := range change {
		if barred := closed+by > faulty; barred != agreed.Closed {
			agreed.Marks = append(agreed.Marks, mark)
		}
	}
	slices.SortFunc(agreed.Marks, compareMarks)
	return agreed
}

func agreedVouched(answers []Readers, faulty int) (agreed []Mark) {
	said := map[Mark]int{}
	for _, answer := range answers {
		for _, mark := range slices.Compact(slices.SortedFunc(slices.Values(answer.vouched()), compareMarks)) {
			if said[mark]++; said[mark] == faulty+1 {
				agreed = append(agreed, mark)
			}
		}
	}
	return agreed
}

// IsPackageKey reports whether hash names some recipient's wrapped package key.
func (r *Record) IsPackageKey(hash digest.Hash) bool {
	return slices.ContainsFunc(r.Recipients, func(line Recipient) bool { return line.PackageKey == hash })
}
