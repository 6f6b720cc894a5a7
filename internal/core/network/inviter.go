package network

import (
	"bytes"
	"errors"
	"slices"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// An Inviter is a key that an epoch allows to sign invites beside the root key.
// A zero limit is none.
type Inviter struct {
	Key     identity.ID `cbor:"1,keyasint,omitzero"`
	Serial  Serial      `cbor:"2,keyasint,omitzero"` // by which the root key withdraws it, like an invite
	Name    string      `cbor:"3,keyasint,omitzero"`
	Roles   []Role      `cbor:"4,keyasint,omitempty"`
	Quota   int64       `cbor:"5,keyasint,omitzero"` // the most that it gives one user
	Count   int         `cbor:"6,keyasint,omitzero"` // of the members that it brings in
	Expires int64       `cbor:"7,keyasint,omitzero"` // in Unix seconds; none of its invites outlasts it
}

// Equal reports whether two inviters agree in all.
func (i Inviter) Equal(other Inviter) bool { return bytes.Equal(codec.Encode(i), codec.Encode(other)) }

// allows checks the limits that one invite can show.
func (i Inviter) allows(invite Invite) bool {
	within := func(value, limit int64) bool { return limit == 0 || value > 0 && value <= limit }
	return slices.Contains(i.Roles, invite.Role) && within(invite.Expires, i.Expires) && (invite.Role != User || within(invite.Quota, i.Quota))
}

// Inviter returns the epoch's inviter with key.
func (n *Network) Inviter(key identity.ID) (Inviter, bool) {
	at := slices.IndexFunc(n.body.Inviters, func(i Inviter) bool { return i.Key == key })
	if at < 0 {
		return Inviter{}, false
	}
	return n.body.Inviters[at], true
}

// MayInvite reports whether an invite can be spent in n's own epoch. One that
// was spent earlier stays good without.
func (n *Network) MayInvite(invite Invite) bool {
	issuer := invite.issuer(n)
	inviter, named := n.Inviter(issuer)
	return issuer == n.Root() || named && inviter.allows(invite)
}

// Ever reports whether something holds in any known epoch of n's network.
func (n *Network) Ever(holds func(*Network) bool) bool {
	for n = n.Newest(); n != nil; n = n.previous {
		if holds(n) {
			return true
		}
	}
	return false
}

func checkInviters(draft Epoch) (err error) {
	if len(draft.Inviters) > maxInviters {
		return fault.Usage.Errorf("an epoch names at most %d keys that invite", maxInviters)
	}
	for at, i := range draft.Inviters {
		twice := slices.ContainsFunc(draft.Inviters[:at], func(other Inviter) bool { return other.Key == i.Key || other.Serial == i.Serial })
		if twice || len(i.Roles) == 0 || len(i.Roles) > 2 || min(i.Quota, int64(i.Count), i.Expires) < 0 {
			return fault.Usage.Errorf("the inviter %s is named twice, has no role or has a limit below zero", i.Key.Short())
		}
		err = errors.Join(err, CheckLabel("inviter's name", i.Name))
	}
	return err
}
