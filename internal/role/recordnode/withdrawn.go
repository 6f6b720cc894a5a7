package recordnode

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	bolt "go.etcd.io/bbolt"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// withdrawnIn reports whether a user has joined, and has no valid invite left.
func withdrawnIn(tx *bolt.Tx, user identity.ID) (withdrawn bool) {
	for serial := range scan(tx.Bucket(membersBucket), user[:], nil) {
		if withdrawn = tx.Bucket(withdrawnBucket).Get(serial) != nil; !withdrawn {
			break
		}
	}
	return withdrawn
}

// withdrawals is like [withdrawnIn], for many users. It looks none up while no invite is withdrawn.
func withdrawals(tx *bolt.Tx) func(identity.ID) bool {
	first, _ := tx.Bucket(withdrawnBucket).Cursor().First()
	return func(user identity.ID) bool { return first != nil && withdrawnIn(tx, user) }
}

var errKeyWithdrawn = wire.Withdrawn.Refuse(errWithdrawn.Reason)

// refuseWithdrawn returns refusal if one of users has no valid invite left.
func (n *node) refuseWithdrawn(refusal error, users ...identity.ID) error {
	anyone, err := query(n.store, func(tx *bolt.Tx) (bool, error) { return slices.ContainsFunc(users, withdrawals(tx)), nil })
	if anyone {
		return refusal
	}
	return err
}

// unlessWithdrawn wraps serve so that it refuses a withdrawn key, which may have been stolen.
func unlessWithdrawn[Request, Reply any](n *node, serve handler[Request, Reply]) handler[Request, Reply] {
	return whenReady(n, func(ctx context.Context, from identity.ID, request Request) (none Reply, _ error) {
		if err := n.refuseWithdrawn(errKeyWithdrawn, from); err != nil {
			return none, err
		}
		return serve(ctx, from, request)
	})
}

// checkAuthors refuses a withdrawn key's statement, such as a receipt, that is submitted under another key.
// Statements that it signed before the withdrawal still arrive from the node's peers, and from the parties that
// read them and write them back.
func (n *node) checkAuthors(from identity.ID, own, verified *record.Set) error {
	if verified == own || verified.Readable(from) {
		return nil
	}
	var authors []identity.ID
	for _, e := range verified.Since(own) {
		if len(e.Votes) == 0 {
			authors = append(authors, e.Statement.Author.ID())
		}
	}
	return n.refuseWithdrawn(errKeyWithdrawn, authors...)
}

var errVoidLink = fmt.Errorf("%w: the network's operator has withdrawn its sender's invite", record.ErrConflict)

// checkClaim refuses a withdrawn owner, and a link that had no owner when its sender or its maker was withdrawn.
func (n *node) checkClaim(r *record.Record, link, owner identity.ID) error {
	if line, _ := r.Recipient(link); line.Owner == (identity.ID{}) {
		if err := cmp.Or(n.refuseWithdrawn(errVoidLink, r.Sender), n.refuseWithdrawn(errVoidRequest, line.AddedBy)); err != nil {
			return err
		}
	}
	return n.refuseWithdrawn(errKeyWithdrawn, owner)
}

// noteWithdrawals returns rs, updated with whose invites are withdrawn.
func (t *txn) noteWithdrawals(rs record.ReplicaState, r *record.Record) record.ReplicaState {
	if first, _ := t.tx.Bucket(withdrawnBucket).Cursor().First(); first == nil {
		return rs
	}
	invite := inviteOf(r.Admitted.Offer).Serial
	rs.Unwanted = t.tx.Bucket(withdrawnBucket).Get(invite[:]) != nil || withdrawnIn(t.tx, r.Sender) // by an upload link, the invite is the maker's
	var excused []identity.ID
	withdrawn := withdrawals(t.tx)
	for _, recipient := range r.Recipients {
		if !recipient.Served() && r.Excusable(recipient, withdrawn) {
			excused = append(excused, recipient.ID)
		}
	}
	return rs.Excuse(excused, t.now)
}

// review makes the commit recompute the live deliveries of an invite's user.
func (t *txn) review(invite []byte) {
	if user := t.tx.Bucket(claimsBucket).Get(invite); user != nil {
		t.reviewUser(user)
	}
}

func (t *txn) reviewUser(user []byte) {
	for id := range scan(t.tx.Bucket(partiesBucket), user, nil) {
		if t.tx.Bucket(liveBucket).Get(id) != nil {
			t.recount[delivery.ID(id)] = true
		}
	}
}

// reviewWithdrawn applies the withdrawals that an earlier version only stored.
func (n *node) reviewWithdrawn(ctx context.Context) error {
	var reviews []func(*txn) error
	_, err := query(n.store, func(tx *bolt.Tx) (none struct{}, _ error) {
		for key := range scan(tx.Bucket(withdrawnBucket), nil, nil) {
			invite := network.Serial(key)
			reviews = append(reviews, func(t *txn) error { t.review(invite[:]); return nil })
		}
		return none, nil
	})
	if err != nil {
		return err
	}
	return n.store.updateAll(ctx, reviews)
}

// checkWithoutInvite judges a request about a delivery that is charged to a withdrawn invite. It allows only a
// cancellation by someone else who is not withdrawn: a deputy, or the sender by an upload link.
func (n *node) checkWithoutInvite(set *record.Set, request wire.VoteRequest) error {
	if len(request.Proposals) != 1 || request.Proposals[0].Kind != (statement.Cancellation{}).Kind() {
		return errWithdrawn
	}
	a, author := set.Admitted(), request.Proposals[0].Author.ID()
	if set.Appointed(author) || a.Requested() != nil && author == a.Sender {
		return n.refuseWithdrawn(errWithdrawn, author)
	}
	return errWithdrawn
}

// checkCancel refuses a new cancellation of format 1 from a sender whose invite is withdrawn. A cancellation from
// before the withdrawal still arrives from the node's peers.
func (n *node) checkCancel(from identity.ID, own, verified *record.Set) error {
	if verified == own || n.now().IsRecordNode(from) || !n.store.isWithdrawn(inviteOf(verified.Admitted().Offer).Serial) {
		return nil
	}
	for _, e := range verified.Since(own) {
		if e.Statement.Kind == (statement.Cancel{}).Kind() {
			return errWithdrawn
		}
	}
	return nil
}

// withdrawn says which of some users have no valid invite left. A guest may ask only about its senders.
func (n *node) withdrawn(_ context.Context, from identity.ID, request wire.Users) (wire.Users, error) {
	if known, err := n.store.knows(from); !known {
		return wire.Users{}, cmp.Or(err, error(errOutsider))
	}
	if guest, err := n.store.guest(from); err != nil || guest != nil && !n.store.onlySenders(from, request.IDs) {
		return wire.Users{}, cmp.Or(err, error(errOutsider))
	}
	if len(request.IDs) > statement.MaxRecipients {
		return wire.Users{}, wire.Malformed.Refuse(fmt.Sprintf("at most %d users are asked about at once", statement.MaxRecipients))
	}
	return query(n.store, func(tx *bolt.Tx) (wire.Users, error) {
		return wire.Users{IDs: slices.DeleteFunc(request.IDs, func(id identity.ID) bool { return !withdrawnIn(tx, id) })}, nil
	})
}

// onlySenders reports whether each of users has sent a live delivery of party's.
func (s *store) onlySenders(party identity.ID, users []identity.ID) bool {
	senders, _ := query(s, func(tx *bolt.Tx) (senders []identity.ID, _ error) {
		for id := range scan(tx.Bucket(partiesBucket), party[:], nil) {
			if tx.Bucket(liveBucket).Get(id) == nil {
				continue
			}
			if rs, err := s.replicaStateIn(tx, delivery.ID(id)); err == nil {
				senders = append(senders, rs.Set.Admitted().Sender)
			}
		}
		return senders, nil
	})
	return !slices.ContainsFunc(users, func(user identity.ID) bool { return !slices.Contains(senders, user) })
}
