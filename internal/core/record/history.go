package record

import (
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/fault"
	"baton/internal/core/identity"
	"baton/internal/core/signed"
)

// An Act is one statement in effect that a user has signed.
type Act struct {
	Body   signed.Body
	Hash   digest.Hash
	Author identity.ID
	Seq    int
	// Time is by the record nodes' clocks if Timestamped is set, and otherwise by the author's. It is zero if the
	// statement has neither.
	Time        time.Time
	Timestamped bool
}

// Shown returns a's time as a status shows it.
func (a Act) Shown() time.Time {
	if a.Timestamped {
		return roundUp(a.Time)
	}
	return a.Time
}

// Acts returns what users have signed in a record that has a proof, each statement after those that it depends on.
func (r *Record) Acts() (acts []Act, _ error) {
	if r.answer == nil {
		return nil, fault.Other.Errorf("the record of delivery %s was not read in full", r.ID.Short())
	}
	set, err := Restore(r.Signers, r.ID, r.answer.Entries)
	if err != nil {
		return nil, err
	}
	for _, it := range set.items() {
		if it.kind() == kindTimestamp || it.kind() == kindRelease || it.kind() == kindExpiry || it.isBid() || r.tooLate(it) || r.idle[it.hash] {
			continue
		}
		act := Act{Body: it.body, Hash: it.hash, Author: it.author, Seq: it.seq, Time: set.dateOf(it.hash)}
		if it.kind() == kindLinkClaim {
			act.Time = set.timestampedBy(it.slot)
		} else if it.kind() == kindComplete && !act.Time.IsZero() {
			for _, line := range r.signers[it.author] {
				act.Time = latest(act.Time, set.claimDate(&r.Recipients[line]))
			}
		}
		if act.Timestamped = !act.Time.IsZero(); it.kind() == kindOffer {
			act.Time = Claimed(r.Admitted.Time)
		} else if !act.Timestamped {
			act.Time = Claimed(it.time)
		}
		acts = append(acts, act)
	}
	return acts, nil
}
