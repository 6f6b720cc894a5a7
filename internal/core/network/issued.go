package network

import (
	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// Issued is an invite that was valid at some time: its issuer was allowed to give it in some epoch. It may have
// expired unused, belong to another member or be withdrawn, and a key that was replaced long ago can still sign
// new invites. So its terms are only available through [Issued.Confirm].
type Issued struct {
	Serial Serial      `cbor:"1,keyasint"`
	Member identity.ID `cbor:"2,keyasint"`
	Hash   digest.Hash `cbor:"3,keyasint"` // of the signed invite

	terms Invite
}

// Good is an invite that is valid now, with the terms that apply to its seat.
type Good struct{ Invite }

// Confirm returns the terms if inForce has no objection. Only the record nodes can
// tell, or the roster that they vouch for.
func (i Issued) Confirm(inForce func(Issued) error) (Good, error) {
	if err := inForce(i); err != nil {
		return Good{}, err
	}
	return Good{i.terms}, nil
}

// Check reports whether m was once fit to admit member to the network as role.
func (m Membership) Check(n *Network, member identity.ID, role Role) (Issued, error) {
	invite, err := openInvite(m.Invite, n)
	if err != nil {
		return Issued{}, err
	}
	claim, err := signed.OpenFrom[Claim](m.Claim, n.ID, invite.Bearer)
	if err != nil {
		return Issued{}, err
	}
	if claim.Member != member || invite.Role != role || !invite.hasSeat(claim.Seat) {
		return Issued{}, fault.Integrity.Errorf("the invite does not admit %s as a %s", member.Short(), role)
	}
	invite = invite.seated(claim.Seat)
	if m.Name != (Name{}) {
		err = invite.CheckName(m.Name)
	}
	return Issued{Serial: invite.Serial, Member: member, Hash: m.Invite.Hash(), terms: invite}, err
}
