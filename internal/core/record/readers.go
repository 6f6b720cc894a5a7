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

// MaxMarks is the most that [Readers] list: one for each naming that a record may have.
const MaxMarks = 2 * statement.MaxRecipients

// Readers tell a relay whom it must not serve a delivery, though they have a ticket
// or are its sender. The zero value bars nobody.
type Readers struct {
	// Closed turns the list round, to the only keys that are served. That is for a
	// withdrawn sender, whose key can sign a ticket for anyone, and gives every link's key.
	// So the list has a link's owner in its place, and stands for a ticket.
	Closed bool             `cbor:"1,keyasint,omitzero"`
	Marks  codec.List[Mark] `cbor:"2,keyasint,omitempty"` // sorted
	// Vouched are served though they have no ticket of the sender's, since a deputy has named them. They are sorted too.
	// It is a pointer, so that a batch of empty answers stays within what a [codec.List] decodes.
	Vouched *codec.List[Mark] `cbor:"3,keyasint,omitempty"`
}

// A Mark stands for one key in one delivery, so that a relay learns no id that it has not seen.
type Mark [16]byte

func markOf(id delivery.ID, key identity.ID) Mark {
	hash := digest.Sum("reader", id[:], key[:])
	return Mark(hash[:])
}

func compareMarks(a, b Mark) int { return bytes.Compare(a[:], b[:]) }

// vouching returns marks as [Readers.Vouched] has them.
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

// Readers returns them for a whole record. A sender is barred only by its withdrawal. acts says who is still its deputy.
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

// Void reports whether a withdrawal leaves nobody who may fetch for a line. A link comes
// from the key of the sender or of a deputy, so until it has an owner it goes with either.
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

// AgreedReaders bar the keys that more than faulty of some nodes' answers bar, and vouch likewise. An answer's marks may be in any order.
func AgreedReaders(answers []Readers, faulty int) Readers {
	closed, change := 0, map[Mark]int{} // in how many answers a key is barred, beside one that none lists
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
