package network

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"time"

	"baton/internal/core/codec"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
)

// An Inviter is a key that an epoch allows to sign invites beside the root key.
// A zero quota or expiry is none.
type Inviter struct {
	Key     identity.ID `cbor:"1,keyasint,omitzero"`
	Serial  Serial      `cbor:"2,keyasint,omitzero"` // of its seats; the root key withdraws it like an invite
	Name    string      `cbor:"3,keyasint,omitzero"`
	Roles   []Role      `cbor:"4,keyasint,omitempty"`
	Quota   int64       `cbor:"5,keyasint,omitzero"`  // the most that it gives one user
	Count   int         `cbor:"6,keyasint,omitzero"`  // of its seats
	Expires int64       `cbor:"7,keyasint,omitzero"`  // in Unix seconds; none of its invites outlasts it
	Regions []string    `cbor:"8,keyasint,omitempty"` // in which it may put relays
}

// Expired reports whether the key has expired. now must come from a record node's clock.
func (i Inviter) Expired(now time.Time) bool { return i.Expires != 0 && now.Unix() >= i.Expires }

// MayGive reports whether i may put a relay in a region. "" is none.
func (i Inviter) MayGive(region string) bool {
	return region == "" || slices.Contains(i.Regions, region)
}

// Equal reports whether two inviters agree in all fields.
func (i Inviter) Equal(other Inviter) bool { return bytes.Equal(codec.Encode(i), codec.Encode(other)) }

// allows checks the limits that one invite can show.
func (i Inviter) allows(invite Invite) bool {
	within := func(value, limit int64) bool { return limit == 0 || value > 0 && value <= limit }
	ownSeats := invite.Serial == i.Serial && invite.Seats > 0 && invite.hasSeat(invite.Seats-1) && invite.First+invite.Seats <= i.Count
	return ownSeats && invite.Inviter == i.Name && slices.Contains(i.Roles, invite.Role) && within(invite.Expires, i.Expires) &&
		(invite.Role == User && within(invite.Quota, i.Quota) || invite.Role == Relay && i.gave(invite.Volunteer))
}

// Scope returns a user's or a volunteer's name as i gives it, so that it can't pass for another's.
func (i Inviter) Scope(name string) string {
	return i.Name + "/" + strings.TrimPrefix(name, i.Name+"/")
}

func (i Inviter) gave(name string) bool { return name == i.Scope(name) }

// Inviter returns the epoch's inviter with key.
func (n *Network) Inviter(key identity.ID) (Inviter, bool) {
	at := slices.IndexFunc(n.body.Inviters, func(i Inviter) bool { return i.Key == key })
	if at < 0 {
		return Inviter{}, false
	}
	return n.body.Inviters[at], true
}

// MayInvite reports whether an invite can be spent in n's epoch. An invite that was spent earlier stays valid either way.
func (n *Network) MayInvite(invite Invite) bool {
	issuer := invite.issuer(n)
	inviter, named := n.Inviter(issuer)
	return issuer == n.Root() || named && inviter.allows(invite)
}

// MayPlace reports whether an invite's issuer may give its region in n's own epoch. It is apart
// from [Network.MayInvite], since a relay that has joined keeps a region that no epoch allowed.
func (n *Network) MayPlace(invite Invite) bool {
	inviter, named := n.Inviter(invite.issuer(n))
	return !named || inviter.MayGive(invite.Region)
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
		twice := slices.ContainsFunc(draft.Inviters[:at], func(other Inviter) bool {
			return other.Key == i.Key || other.Serial == i.Serial || other.Name == i.Name
		})
		switch {
		case twice || i.Name == "" || strings.Contains(i.Name, "/"):
			return fault.Usage.Errorf("the invite key %s needs a name of its own, with no slash", i.Key.Short())
		case len(i.Roles) == 0 || len(i.Roles) > 2 || slices.ContainsFunc(i.Roles, func(r Role) bool { return r != User && r != Relay }):
			return fault.Usage.Errorf("the roles of an invite key are user, relay or both")
		case i.Count < 1 || i.Count > MaxSeats || min(i.Quota, i.Expires) < 0:
			return fault.Usage.Errorf("an invite key brings in 1 to %d members, and has no limit below zero", MaxSeats)
		}
		err = errors.Join(err, CheckLabel("inviter's name", i.Name))
		for _, region := range i.Regions {
			err = errors.Join(err, CheckLabel("region", region))
		}
	}
	return err
}
