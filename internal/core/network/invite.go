package network

import (
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// A Role is what an invite admits its holder as.
type Role string

// The roles.
const (
	User  Role = "user"
	Relay Role = "relay"
)

// A Serial is random and names one invite. Quotas and keeper ranks go by it,
// because a member can choose its key but not its serial.
type Serial [16]byte

// An Invite is signed by the network's key.
type Invite struct {
	_         struct{} `cbor:",toarray"`
	Role      Role
	Serial    Serial
	Bearer    identity.ID // a one-time key, whose secret only the invited party gets
	Quota     int64       // a user's package bytes in the network at once; 0 is no limit
	Volunteer string      // who runs a relay
	Region    string      // where
}

// Kind implements [signed.Body].
func (Invite) Kind() signed.Kind { return "invite" }

// A Claim is signed by an invite's bearer key, and spends it on one identity.
type Claim struct {
	_      struct{} `cbor:",toarray"`
	Member identity.ID
}

// Kind implements [signed.Body].
func (Claim) Kind() signed.Kind { return "claim" }

// A Membership shows that an identity was invited. It is public: whoever sees
// it can't use the invite for another identity.
type Membership struct {
	_      struct{} `cbor:",toarray"`
	Invite signed.Message
	Claim  signed.Message
}

// Check returns the invite, if it admits member to the network as role.
func (m Membership) Check(network, member identity.ID, role Role) (Invite, error) {
	invite, err := signed.OpenFrom[Invite](m.Invite, network, network)
	if err != nil {
		return Invite{}, err
	}
	claim, err := signed.OpenFrom[Claim](m.Claim, network, invite.Bearer)
	if err != nil {
		return Invite{}, err
	}
	if claim.Member != member || invite.Role != role {
		return Invite{}, fault.Integrity.Errorf("the invite does not admit %s as a %s", member.Short(), role)
	}
	return invite, nil
}
