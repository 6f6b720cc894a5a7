package wire

import (
	"baton/internal/core/codec"
	"baton/internal/core/digest"
	"baton/internal/core/network"
)

// RecordMembers lists one part of the members whose invites the caller is responsible for, and of the invites that
// were withdrawn unused. It is for the root key and the invite keys.
var RecordMembers = Call[MemberPart, codec.List[Joined]]{"/v2/record/members", 16, 16 << 20}

// RecordMembersOf is like [RecordMembers], for up to [MaxSerials] invites.
var RecordMembersOf = Call[codec.List[network.Serial], codec.List[Joined]]{"/v2/record/members-of", 32 * MaxSerials, 16 << 20}

// RecordMembersWith is like [RecordMembers], for those who have a label.
var RecordMembersWith = Call[Label, codec.List[Joined]]{"/v2/record/members-with", 64, 16 << 20}

// A Label is a search key that some members share. An issuer uses it to find members that are missing from its own notes.
type Label digest.Hash

// Elsewhere labels the members whose invites may be missing from the notes in the caller's folder. That is all
// members but those whom an earlier version invited with the root key.
var Elsewhere = Label(digest.Sum("signed elsewhere"))

// Named returns the label of the members whose invites have a name.
func Named(name string) Label { return Label(digest.Sum("named", []byte(name))) }

// MaxSerials bounds the invites of one [RecordMembersOf].
const MaxSerials = 256

// A MemberPart is one of 256 even parts of all members.
type MemberPart uint8

// InviteStateKey returns the key under which record nodes keep and merge what they know of an invite.
func InviteStateKey(serial network.Serial) digest.Hash { return digest.Sum("invite", serial[:]) }

// Joined is what an issuer notes of a member's invite.
type Joined struct {
	Serial    network.Serial `cbor:"1,keyasint"`
	Role      network.Role   `cbor:"2,keyasint"`
	Name      string         `cbor:"3,keyasint,omitzero"`
	Region    string         `cbor:"4,keyasint,omitzero"`
	Quota     int64          `cbor:"5,keyasint,omitzero"`
	Withdrawn bool           `cbor:"6,keyasint,omitzero"`
	// If the invite has seats, Serial is that of Family's seat number Seat.
	Family network.Serial `cbor:"7,keyasint,omitzero"`
	Seat   int            `cbor:"8,keyasint,omitzero"`
	// These are the invite's own.
	First   int   `cbor:"9,keyasint,omitzero"`
	Seats   int   `cbor:"10,keyasint,omitzero"`
	Expires int64 `cbor:"11,keyasint,omitzero"`
}

// Spent reports whether there is a member. An invite that was withdrawn unused has only its serial.
func (j Joined) Spent() bool { return j.Role != "" }
