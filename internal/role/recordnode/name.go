package recordnode

import (
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// checkNames is checkName for each of the namings and appointments among proposals.
func (n *node) checkNames(proposals []signed.Message) error {
	for _, m := range proposals {
		if naming, err := signed.Decode[statement.Recipients](m); err == nil {
			if err := n.checkName(naming.Member, naming.Named[0].ID); err != nil {
				return err
			}
		} else if appointment, err := signed.Decode[statement.Appointment](m); err == nil {
			if err := n.checkName(appointment.Member, appointment.Deputy.ID); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkName reports whether the invite in member, which may be nil, was spent on id.
// Whoever has an invite can sign a membership for any key, and so give it that name.
func (n *node) checkName(member *network.Membership, id identity.ID) error {
	if member == nil {
		return nil
	}
	switch holder, err := n.store.claimant(member.Terms().Serial); {
	case err != nil:
		return err
	case holder == id:
		return n.checkTerms(*member)
	case holder == identity.ID{}:
		return wire.Unavailable.Refuse("the record node has not heard that " + id.Short() + " has joined")
	}
	return wire.Malformed.Refuse("the name of " + id.Short() + " is from an invite that someone else has used")
}
