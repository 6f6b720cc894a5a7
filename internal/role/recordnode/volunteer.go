package recordnode

// Senders choose relays by their volunteers' names, and two copies of the operator's folder can number a group alike
// if either is offline. So only one seat gets each name.

import (
	"fmt"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/wire"
)

func errNameTaken(volunteer string) error {
	return &wire.Refusal{Code: wire.Conflict, Spent: true, Reason: fmt.Sprintf("another volunteer has joined as %q; ask for a new invite", volunteer)}
}

// checkVolunteer refuses a newcomer whose seat in a group has the name of a member's seat.
func (s *store) checkVolunteer(newcomer network.Membership) error {
	terms := newcomer.Terms()
	if !terms.Apart || s.isSpent(terms.Serial) {
		return nil
	}
	group, err := s.withLabel(wire.Named(newcomer.Signed().Volunteer))
	if err != nil {
		return err
	}
	taken, err := query(s, func(tx *bolt.Tx) (bool, error) {
		for _, serial := range group {
			key := inviteStateKey(serial)
			other, err := record.DecodeInviteState(get(tx, inviteStatesBucket, key[:]))
			if err != nil {
				return false, damaged("a standing", err)
			} else if other.Member == nil || serial == terms.Serial {
				continue
			}
			if theirs := other.Member.Terms(); theirs.Apart && theirs.Volunteer == terms.Volunteer {
				return true, nil
			}
		}
		return false, nil
	})
	if taken {
		return errNameTaken(terms.Volunteer)
	}
	return err
}

// claimVolunteer ties the name of a seat in a group to member, in case another newcomer is joining at the same time.
func (t *txn) claimVolunteer(terms network.Invite, member identity.ID) error {
	hash := digest.Sum("volunteer's seat", []byte(terms.Volunteer))
	if terms.Apart && t.claim(network.Serial(hash[:len(network.Serial{})]), member) != member {
		return errNameTaken(terms.Volunteer)
	}
	return nil
}
