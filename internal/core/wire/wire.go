// Package wire lists the calls between baton's programs, with their messages and size limits.
//
// Messages are CBOR maps, so a later version can add fields. A field's Go name is its key on the wire, unless a
// cbor tag gives another. So a field that is renamed must keep its old key in a tag.
package wire

import (
	"errors"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// A Call is one request and its reply. A body past its limit is refused unread.
type Call[Request, Reply any] struct {
	Path            string
	MaxRequestBytes int64
	MaxReplyBytes   int64
}

// None is the message of a call that needs none.
type None struct{}

// A Code says why a peer refused.
type Code string

// The codes.
const (
	Malformed   Code = "malformed"   // unreadable, oversized or wrongly signed
	Forbidden   Code = "forbidden"   // not for this caller
	Unknown     Code = "unknown"     // the peer does not have it
	Conflict    Code = "conflict"    // it contradicts what the peer has, for good
	Released    Code = "released"    // the delivery has ended; Release proves it
	Busy        Code = "busy"        // ask again soon
	Full        Code = "full"        // no space, or over quota
	Unavailable Code = "unavailable" // starting, no quorum, or a failing disk
)

// A Refusal is a peer's answer that it won't do what was asked. Nothing in it
// is verified: the peer may lie.
type Refusal struct {
	Code       Code
	Reason     string
	Hint       string                  `cbor:",omitempty"` // the user's next step; not made printable
	RetryAfter time.Duration           `cbor:",omitempty"`
	Release    statement.Release       `cbor:",omitempty"`
	Spent      bool                    `cbor:",omitempty"` // of a conflict: the invite or seat is someone else's
	Turn       fault.Turn              `cbor:",omitzero"`  // of an offer that stands in line
	Ending     bool                    `cbor:",omitempty"` // of a conflict: the node has voted to release the data
	Starting   bool                    `cbor:",omitempty"` // of an unavailable record node: it serves nothing until it has caught up
	Unlisted   codec.List[identity.ID] `cbor:",omitempty"` // of a short roll call: some holders that the node does not count
}

// Refuse returns a refusal with this code.
func (c Code) Refuse(reason string) *Refusal { return &Refusal{Code: c, Reason: reason} }

// Has reports whether err is a refusal with this code.
func (c Code) Has(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Code == c
}

func (r *Refusal) Error() string { return string(r.Code) + ": " + r.Reason }

// Class sorts a refusal for [fault.ClassOf].
func (r *Refusal) Class() fault.Class {
	switch r.Code {
	case Busy, Full, Unavailable, Moved:
		return fault.Later
	case Unknown, Forbidden:
		return fault.NotFound
	default:
		return fault.Other
	}
}
