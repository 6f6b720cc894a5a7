package recordnode

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// A delivery's record says who was ever appointed its deputy. This file keeps who is a member's deputy now.

// These buckets are created by the first commit that needs them.
var (
	deputationsBucket = []byte("deputations")
	deputiesBucket    = []byte("deputies")  // each member's deputations
	appointedBucket   = []byte("appointed") // the sender of each delivery of a deputy's, and a mark if she is also its recipient
)

var errNoDeputy = wire.Forbidden.Refuse("you are no longer a deputy of its sender")

// deputationIn returns nil if key names no deputation that the node knows.
func deputationIn(tx *bolt.Tx, key digest.Hash) (*record.Deputation, error) {
	value := get(tx, deputationsBucket, key[:])
	if value == nil {
		return nil, nil //nolint:nilnil // none is no error
	}
	m, err := codec.Decode[signed.Message](value)
	d, unread := record.ReadDeputation(m)
	if err := cmp.Or(err, unread); err != nil {
		return nil, damaged("a deputation", err)
	}
	return &d, nil
}

// actsFor reports whether deputy is one of member's now. A damaged row gives nobody that right, and the scrub reports it.
func actsFor(tx *bolt.Tx, member, deputy identity.ID) bool {
	d, _ := deputationIn(tx, record.DeputationKey(member, deputy))
	return d != nil && !d.Removed && !isVoided(tx, member) && !withdrawnIn(tx, deputy)
}

// isVoided reports whether member is withdrawn, and the operator has voided its deputies.
func isVoided(tx *bolt.Tx, member identity.ID) bool {
	for serial := range scan(tx.Bucket(membersBucket), member[:], nil) {
		if key := record.VoidingKey(network.Serial(serial)); get(tx, deputationsBucket, key[:]) != nil {
			return withdrawnIn(tx, member)
		}
	}
	return false
}

func rowOfDeputation(d record.Deputation) derivedRow {
	return derivedRow{deputiesBucket, join(d.Member[:], d.Deputy[:]), marked, nil}
}

// depute merges a checked deputation.
func (t *txn) depute(d record.Deputation) error {
	key := d.Key()
	if old, err := deputationIn(t.tx, key); err != nil || old != nil && !d.Outranks(*old) {
		return err
	}
	row := rowOfDeputation(d)
	t.put(deputationsBucket, key[:], codec.Encode(d.Signed))
	t.put(row.bucket, row.key, row.value)
	t.index(key, d.Signed.Hash())
	t.reviewUser(d.Member[:])
	return nil
}

// depute takes a member's own deputation, or a voiding by the present root key.
func (n *node) depute(ctx context.Context, from identity.ID, m signed.Message) (wire.None, error) {
	d, err := record.OpenDeputation(n.net, m)
	if err != nil {
		return wire.None{}, err
	} else if m.Author.ID() != from || d.Voids() && from != n.now().Root() {
		return wire.None{}, wire.Forbidden.Refuse("only a member names and removes its deputies, and only the network's present key voids them")
	}
	if deputy, err := n.store.member(d.Deputy); err != nil {
		return wire.None{}, err
	} else if deputy.Public == nil && !d.Removed {
		return wire.None{}, wire.Conflict.Refuse("a deputy must have joined the network with an invite")
	}
	return wire.None{}, n.store.update(ctx, func(t *txn) error {
		all, err := deputationsOf(t.tx, d.Member)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(all, func(old record.Deputation) bool { return old.Deputy == d.Deputy })
		if at >= 0 && all[at].Unsettled() && !d.Removed && d.Outranks(all[at]) {
			return wire.Conflict.Refuse("her removal has not ended: run `baton deputy remove` again first")
		} else if at < 0 && !d.Voids() && len(all) >= record.MaxDeputations {
			return wire.Conflict.Refuse(fmt.Sprintf("a member names at most %d deputies, counting those who are removed", record.MaxDeputations))
		}
		return t.depute(d)
	})
}

func deputationsOf(tx *bolt.Tx, member identity.ID) (all []record.Deputation, _ error) {
	for deputy := range scan(tx.Bucket(deputiesBucket), member[:], nil) {
		d, err := deputationIn(tx, record.DeputationKey(member, identity.ID(deputy)))
		if d == nil {
			return nil, cmp.Or(err, damaged("a deputation", errors.New("it is listed and not there")))
		}
		all = append(all, *d)
	}
	return all, nil
}

func (n *node) deputations(_ context.Context, from, member identity.ID) (codec.List[signed.Message], error) {
	return query(n.store, func(tx *bolt.Tx) (reply codec.List[signed.Message], _ error) {
		all, err := deputationsOf(tx, member)
		for _, d := range all {
			if from == member || from == d.Deputy && !isVoided(tx, member) {
				reply = append(reply, d.Signed)
			}
		}
		return reply, err
	})
}

// checkDeputation is like [node.checkItem], for a deputation.
func (n *node) checkDeputation(key digest.Hash, m signed.Message) (func(*txn) error, error) {
	if _, err := record.ReadDeputation(m); err != nil {
		n.noteUnreadable(key)
		return nil, nil
	}
	d, err := record.OpenDeputation(n.net, m)
	if err != nil || d.Key() != key {
		return nil, bad(cmp.Or(err, errNoProgress))
	}
	return func(t *txn) error { return t.depute(d) }, nil
}

// isFormerDeputy reports whether set appoints user, who may no longer act for its sender.
func isFormerDeputy(tx *bolt.Tx, set *record.Set, user identity.ID) bool {
	return set.Appointed(user) && !actsFor(tx, set.Admitted().Sender, user)
}

func (s *store) isFormerDeputy(set *record.Set, user identity.ID) (bool, error) {
	if !set.Appointed(user) { // so that nobody else waits for a commit
		return false, nil
	}
	return query(s, func(tx *bolt.Tx) (bool, error) { return isFormerDeputy(tx, set, user), nil })
}

// dismissed returns a test for the deputies who can no longer cancel set's delivery, for [record.ReplicaState.SetAside].
func dismissed(tx *bolt.Tx, set *record.Set) func(identity.ID) bool {
	return func(id identity.ID) bool {
		deputy, appointed := set.Deputy(id)
		if !appointed {
			return false
		}
		sender := set.Admitted().Sender
		d, _ := deputationIn(tx, record.DeputationKey(sender, id))
		mark := record.DeputationKey(sender, record.DeadCancel(id, set.ID()))
		return d != nil && d.EndedCancel(deputy.Since) || get(tx, deputationsBucket, mark[:]) != nil
	}
}

// waived is [dismissed] for a vote on proposals. The sender must be able to outrank a removed deputy's edits before the
// removal can be settled. So it is left to the sender's read whether her cancellation stands in the way of those.
func waived(tx *bolt.Tx, set *record.Set, proposals []signed.Message) func(identity.ID) bool {
	return func(id identity.ID) bool { // set is empty if the request brings the offer, and then this is not called
		sender := set.Admitted().Sender
		other := func(m signed.Message) bool { return !record.IsEdit(m.Kind) || m.Author.ID() != sender }
		d, _ := deputationIn(tx, record.DeputationKey(sender, id))
		return d != nil && d.Removed && len(proposals) > 0 && !slices.ContainsFunc(proposals, other) || dismissed(tx, set)(id)
	}
}

// withoutDismissed returns rs without the cancellations that are [waived] for proposals. It is not for storing.
func (s *store) withoutDismissed(rs record.ReplicaState, proposals ...signed.Message) (record.ReplicaState, error) {
	if !rs.Cancelling() { // so that nobody else waits for a commit
		return rs, nil
	}
	return query(s, func(tx *bolt.Tx) (record.ReplicaState, error) {
		rs, _ := rs.SetAside(waived(tx, rs.Set, proposals))
		return rs, nil
	})
}

// seenBy returns what reader may see of set now, and reader if that is a slice. A former deputy sees what any recipient would.
func (s *store) seenBy(set *record.Set, reader identity.ID) (_ *record.Set, slice identity.ID, _ error) {
	if former, err := s.isFormerDeputy(set, reader); err != nil {
		return nil, slice, err
	} else if !former {
		set = set.SeenBy(reader)
		return set, set.SliceOf(reader), nil
	}
	if set = set.SeenAsRecipient(reader); set.Len() > 0 {
		slice = reader
	}
	return set, slice, nil
}

// checkDeputysKey refuses a former deputy the keys that were wrapped for her as a deputy.
func (s *store) checkDeputysKey(r *record.Record, reader identity.ID, hash digest.Hash) error {
	if deputy, appointed := r.Deputy(reader); !appointed || !deputy.HasKey(hash) {
		return nil
	}
	acts, err := query(s, func(tx *bolt.Tx) (bool, error) { return actsFor(tx, r.Sender, reader), nil })
	if err == nil && !acts {
		return errNoDeputy
	}
	return err
}

// checkDeputies refuses the proposals of a former deputy. It runs in the commit of the vote, so a removal comes
// wholly before it or after it.
func (t *txn) checkDeputies(set *record.Set, proposals []signed.Message) error {
	for _, m := range proposals {
		if isFormerDeputy(t.tx, set, m.Author.ID()) {
			return errNoDeputy
		} else if m.Kind == (statement.Cancellation{}).Kind() && dismissed(t.tx, set)(m.Author.ID()) {
			return wire.Forbidden.Refuse("you have been removed as a deputy since you were appointed to this delivery, so only its sender can cancel it")
		}
	}
	return nil
}

// bringsOwn reports whether request is from a deputy or from the maker of set's upload link, and puts only her own statements to the vote.
func bringsOwn(set *record.Set, from identity.ID, request wire.VoteRequest) bool {
	others := slices.ContainsFunc(request.Proposals, func(m signed.Message) bool { return m.Author.ID() != from })
	return (set.Appointed(from) || set.Admitted().MayDecline(from)) && len(request.Proposals) > 0 && !others
}

func rowsOfAppointed(set *record.Set) (rows []derivedRow) {
	for _, deputy := range set.Deputies() {
		id, value := set.ID(), set.Admitted().Sender[:]
		if !set.OnlyAppointed(deputy.ID) {
			value = join(value, marked)
		}
		rows = append(rows, exactRow(appointedBucket, join(deputy.ID[:], id[:]), value))
	}
	return rows
}

// putAppointed brings the rows of a set's deputies up to date. They read the whole record, so they have no slice's version.
func (t *txn) putAppointed(set *record.Set) {
	id := set.ID()
	for _, deputy := range set.Deputies() {
		t.remove(versionsBucket, join(id[:], deputy.ID[:]))
	}
	for _, row := range rowsOfAppointed(set) {
		t.put(row.bucket, row.key, row.value)
	}
}

// formerlyManaged returns the deliveries of which user is a former deputy, and whether each names her as a recipient.
func formerlyManaged(tx *bolt.Tx, user identity.ID) map[delivery.ID]bool {
	named, acts := map[delivery.ID]bool{}, map[identity.ID]bool{}
	for id, value := range scan(tx.Bucket(appointedBucket), user[:], nil) {
		sender := identity.ID(value)
		if _, known := acts[sender]; !known {
			acts[sender] = actsFor(tx, sender, user)
		}
		if !acts[sender] {
			named[delivery.ID(id)] = len(value) > len(sender)
		}
	}
	return named
}
