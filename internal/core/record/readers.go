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
}

// A Mark stands for one key in one delivery, so that a relay learns no id that it has not seen.
type Mark [16]byte

func markOf(id delivery.ID, key identity.ID) Mark {
	hash := digest.Sum("reader", id[:], key[:])
	return Mark(hash[:])
}

func compareMarks(a, b Mark) int { return bytes.Compare(a[:], b[:]) }

// Readers returns them for a whole record. A sender is barred only by its withdrawal.
func (r *Record) Readers(withdrawn func(identity.ID) bool) Readers {
	readers := Readers{Closed: withdrawn(r.Sender)}
	for _, line := range r.Recipients {
		served := !line.Revoked && !r.Void(line, withdrawn)
		key := line.ID
		if readers.Closed {
			key = line.Signer()
		}
		if key != r.Sender && served == readers.Closed {
			readers.Marks = append(readers.Marks, markOf(r.ID, key))
		}
	}
	slices.SortFunc(readers.Marks, compareMarks)
	readers.Marks = slices.Compact(readers.Marks)
	return readers
}

// Void reports whether a withdrawal leaves nobody who may fetch for a line. A link comes
// from the sender's key, so until it has an owner it goes with that.
func (r *Record) Void(line Recipient, withdrawn func(identity.ID) bool) bool {
	if line.Signer() == (identity.ID{}) {
		return withdrawn(r.Sender)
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
	return rs.Closed && !rs.Bars(id, key)
}

// IsZero reports whether rs bar nobody.
func (rs Readers) IsZero() bool { return !rs.Closed && len(rs.Marks) == 0 }

// Equal reports whether both bar the same keys.
func (rs Readers) Equal(other Readers) bool {
	return rs.Closed == other.Closed && slices.Equal(rs.Marks, other.Marks)
}

// AgreedReaders bar the keys that more than faulty of some nodes' answers bar. An answer's marks may be in any order.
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
	agreed := Readers{Closed: closed > faulty}
	for mark, by := range change {
		if barred := closed+by > faulty; barred != agreed.Closed {
			agreed.Marks = append(agreed.Marks, mark)
		}
	}
	slices.SortFunc(agreed.Marks, compareMarks)
	return agreed
}

// IsPackageKey reports whether hash names some recipient's wrapped package key.
func (r *Record) IsPackageKey(hash digest.Hash) bool {
	return slices.ContainsFunc(r.Recipients, func(line Recipient) bool { return line.PackageKey == hash })
}
