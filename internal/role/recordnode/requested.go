package recordnode

// A delivery that comes by an upload link is judged twice. Package record checks what its
// statements show: the size, the terms and the recipients. This file checks what depends on the
// time and on the link's other deliveries.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// maxUses bounds how often a link's owner starts again, since each try takes some of its maker's room on record.
const maxUses = 16

var (
	errNoOwnerYet = wire.Unavailable.Refuse("the record node has not heard who owns the upload link")
	errOtherUse   = fmt.Errorf("%w: another upload by the link is under way", record.ErrConflict)
	errManyUses   = fmt.Errorf("%w: %d uploads by the link have been given up", record.ErrConflict, maxUses)
)

// uses are the deliveries that were offered by one upload link.
type uses map[delivery.ID]record.ReplicaState

func (s *store) uses(request delivery.ID) (uses, error) {
	return query(s, func(tx *bolt.Tx) (uses, error) { return s.usesIn(tx, request) })
}

func (s *store) usesIn(tx *bolt.Tx, request delivery.ID) (_ uses, err error) {
	all := uses{}
	for id := range scan(tx.Bucket(usesBucket), request[:], nil) {
		if all[delivery.ID(id)], err = s.replicaStateIn(tx, delivery.ID(id)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// usesOf includes what the commit has changed so far.
func (t *txn) usesOf(request delivery.ID) (uses, error) {
	all, err := t.store.usesIn(t.tx, request)
	if err != nil {
		return nil, err
	}
	for id, rs := range t.after {
		if asked := rs.Set.Admitted().Requested(); asked != nil && asked.ID == request {
			all[id] = rs
		}
	}
	return all, nil
}

// rowsOfUse lists a delivery under its upload link, if it has one.
func rowsOfUse(set *record.Set) []derivedRow {
	if asked, id := set.Admitted().Requested(), set.ID(); asked != nil {
		return []derivedRow{{usesBucket, join(asked.ID[:], id[:]), marked, nil}}
	}
	return nil
}

func isCertificate(m signed.Message) bool { return m.Kind == statement.Certificate{}.Kind() }

func (u uses) filed(f record.Filing) wire.Filed {
	filed := wire.Filed{Filing: f}
	for id, rs := range u {
		if r := rs.Set.Record(); r.Certificate != nil {
			filed.Spent = id
		} else if r.State == record.Uploading {
			filed.Uploads = append(filed.Uploads, id)
			filed.Closing = filed.Closing || slices.ContainsFunc(rs.Open, func(p record.Proposal) bool { return isCertificate(p.Statement) })
		}
	}
	return filed
}

// checkAlone refuses a delivery unless all other deliveries by its link have ended without a handoff. Any two
// quorums share an honest node, which knew of the first delivery when it was asked to hand off the second.
func (u uses) checkAlone(id delivery.ID) error {
	switch filed := u.filed(record.Filing{}); {
	case filed.Spent != id && filed.Spent != delivery.ID{}:
		return record.ErrLinkSpent
	case slices.ContainsFunc(filed.Uploads, func(other delivery.ID) bool { return other != id }):
		return errOtherUse
	}
	return nil
}

// checkOwner refuses a sender unless it is not withdrawn, owns the link, and the link is valid at the given time.
func checkOwner(tx *bolt.Tx, request delivery.ID, sender identity.ID, at time.Time) error {
	if withdrawnIn(tx, sender) {
		return errOldKey
	}
	f, err := filingIn(tx, request)
	if f == nil {
		return cmp.Or(err, error(errNoOwnerYet))
	} else if err := f.Allows(sender, at); err != nil || f.Final != nil {
		return err
	}
	return errNoOwnerYet
}

// uploadCutoff returns the time at which a running upload's link must have been valid. It lies Timers.Abandon in
// the past, so an upload that began in time gets that long to finish.
func (s *store) uploadCutoff() time.Time { return time.Now().Add(-s.net.Timers.Abandon) }

// checkNewUse refuses a new offer that its upload link, if it has one, does not allow now.
func (s *store) checkNewUse(id delivery.ID, offer statement.Offer, sender identity.ID) error {
	asked := offer.Requested()
	if asked == nil {
		return nil
	}
	all, err := query(s, func(tx *bolt.Tx) (uses, error) {
		if err := checkOwner(tx, asked.ID, sender, time.Now()); err != nil {
			return nil, err
		}
		return s.usesIn(tx, asked.ID)
	})
	if err = cmp.Or(err, all.checkAlone(id)); err == nil && len(all) >= maxUses {
		return errManyUses
	}
	return err
}

// checkUpload refuses to wait for an upload whose link, if it has one, is revoked or lapsed long ago.
func (s *store) checkUpload(a *statement.Admitted) (err error) {
	if asked := a.Requested(); asked != nil {
		_, err = query(s, func(tx *bolt.Tx) (none struct{}, _ error) {
			return none, checkOwner(tx, asked.ID, a.Sender, s.uploadCutoff())
		})
	}
	return err
}

// checkHandoff refuses a certificate among proposals that set's upload link does not allow. It runs in the commit
// of the vote, so a retraction or another delivery's vote comes wholly before it or after it.
func (t *txn) checkHandoff(set *record.Set, proposals []signed.Message) error {
	asked := set.Admitted().Requested()
	if asked == nil || set.Certified() || !slices.ContainsFunc(proposals, isCertificate) {
		return nil
	}
	all, err := t.usesOf(asked.ID)
	if err := cmp.Or(err, checkOwner(t.tx, asked.ID, set.Admitted().Sender, t.store.uploadCutoff()), all.checkAlone(set.ID())); err != nil {
		return err
	}
	r := set.Record()
	leftOut := func(id identity.ID) bool {
		_, named := r.Line(id)
		return !named && (id == asked.By || canReceive(t.tx, id))
	}
	if slices.ContainsFunc(asked.Recipients(), leftOut) {
		return fmt.Errorf("%w: the namings of the upload link's recipients", record.ErrContext)
	}
	return nil
}

// canReceive reports whether user has keys on record, as a member or a guest, and is not withdrawn.
func canReceive(tx *bolt.Tx, user identity.ID) bool {
	for range scan(tx.Bucket(membersBucket), user[:], nil) {
		return !withdrawnIn(tx, user)
	}
	return get(tx, guestsBucket, user[:]) != nil
}

// retracted reports whether a delivery came by an upload link that is revoked.
func (t *txn) retracted(a *statement.Admitted) bool {
	asked := a.Requested()
	if asked == nil {
		return false
	}
	f, err := filingIn(t.tx, asked.ID)
	t.err = cmp.Or(t.err, err)
	return f != nil && f.Retraction != nil
}

// openRequests returns the terms of the upload links for which owner still needs the network:
// those by which it may send, and those whose delivery the relays hold.
func (s *store) openRequests(owner identity.ID) (open []*statement.Requested) {
	_, _ = query(s, func(tx *bolt.Tx) (none struct{}, _ error) { // with none, the caller refuses
		all, err := filingsOf(tx, owner, time.Now().Add(-filingListed))
		for _, f := range all {
			if f.Owner() != owner || withdrawnIn(tx, f.Terms().By) {
				continue
			}
			uses, err := s.usesIn(tx, f.ID())
			if err != nil {
				return none, err
			}
			spent := uses.filed(f).Spent
			if get(tx, liveBucket, spent[:]) != nil || spent == (delivery.ID{}) && f.Allows(owner, s.uploadCutoff()) == nil {
				open = append(open, f.Terms())
			}
		}
		return none, err
	})
	return open
}

// sendsTo reports whether owner has an open upload link to user.
func (s *store) sendsTo(owner, user identity.ID) bool {
	return slices.ContainsFunc(s.openRequests(owner), func(r *statement.Requested) bool { return slices.Contains(r.Recipients(), user) })
}
