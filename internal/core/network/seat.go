package network

import (
	"fmt"

	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// MaxSeats bounds the members of one invite, and of one [Inviter].
const MaxSeats = 1 << 16

// Seat returns the serial of one of the seats that share s. Each is spent, charged
// and withdrawn like an invite of its own.
func (s Serial) Seat(index int) Serial {
	hash := digest.Sum("seat", s[:], digest.Number(index))
	return Serial(hash[:len(s)])
}

// copyMark ends the serials that a copy of the network's folder issues. Every folder now counts as a copy, so only
// earlier versions issued serials without the mark.
const copyMark = "copy"

// FromCopy returns s as a copy of the network's folder gives it.
func (s Serial) FromCopy() Serial {
	copy(s[len(s)-len(copyMark):], copyMark)
	return s
}

// SignedElsewhere reports whether i, as it was signed, is by an invite key or a copy of the network's folder.
func (i Invite) SignedElsewhere() bool { return i.Inviter != "" || i.Serial == i.Serial.FromCopy() }

// Whole returns the index whose serial stands for a whole shared invite with that first seat.
// No member has it, and its withdrawal ends all the seats that are free.
func Whole(first int) int { return -1 - first }

// Given returns the index whose withdrawal marks the seats up to last as given. No member or invite has its serial.
func Given(last int) int { return Whole(MaxSeats + last) }

// Shared reports whether i admits several members.
func (i Invite) Shared() bool { return i.Seats > 1 }

func (i Invite) hasSeat(seat int) bool {
	return seat == 0 && i.Seats == 0 || 0 <= seat && seat < i.Seats && 0 <= i.First && i.Seats <= MaxSeats-i.First
}

// seated returns i as it holds for the member in a seat.
func (i Invite) seated(seat int) Invite {
	if i.Seats > 0 {
		i.Serial = i.Serial.Seat(i.First + seat)
	}
	if i.Apart {
		i.Volunteer = SeatName(i.Volunteer, i.First+seat)
	}
	return i
}

// SeatName returns the volunteer in a seat of a group.
func SeatName(group string, index int) string { return fmt.Sprintf("%s#%d", group, index+1) }

// A Claim is signed by an invite's bearer key, and spends one of its seats on one identity.
type Claim struct {
	Member identity.ID `cbor:"1,keyasint"`
	Seat   int         `cbor:"2,keyasint"` // counted from the invite's first
}

type (
	firstClaim struct {
		_      struct{} `cbor:",toarray"`
		Member identity.ID
	}
	laterClaim Claim // without its methods
)

// Kind implements [signed.Body].
func (Claim) Kind() signed.Kind { return "claim" }

// MarshalCBOR encodes a claim of the first seat as in format 1.
func (c Claim) MarshalCBOR() ([]byte, error) {
	if c.Seat == 0 {
		return codec.Encode(firstClaim{Member: c.Member}), nil
	}
	return codec.Encode(laterClaim(c)), nil
}

// UnmarshalCBOR decodes a claim of either format.
func (c *Claim) UnmarshalCBOR(data []byte) error {
	return codec.DecodeEither(data, (*laterClaim)(c), func(old firstClaim) laterClaim { return laterClaim{Member: old.Member} })
}

// Signed returns the invite of a membership that was checked, as its issuer signed it.
func (m Membership) Signed() Invite {
	invite, _ := signed.Decode[Invite](m.Invite)
	return invite
}

// Terms returns what the invite says for m's seat. It does not check that the invite is valid.
func (m Membership) Terms() Invite {
	claim, _ := signed.Decode[Claim](m.Payer().Claim)
	return m.Signed().seated(claim.Seat)
}
