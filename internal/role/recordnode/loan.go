package recordnode

// This file has all that one delivery's record needs to know of another's: see [statement.Loan].

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

// checkLoans allows a loan only from a delivery that is handed off, to an upload by the same sender. So the sender
// can end every loan by cancelling, and no two deliveries keep each other alive.
func (n *node) checkLoans(rs record.ReplicaState, proposals []signed.Message) error {
	for _, m := range proposals {
		loan, err := signed.Decode[statement.Loan](m)
		if err != nil || slices.Contains(rs.Set.Lineage().LentTo, loan.To) {
			continue
		}
		borrower, err := n.store.replicaState(loan.To)
		if err != nil {
			return err
		} else if borrower.Set.Len() == 0 || borrower.Set.Lineage().Version == nil {
			return wire.Unavailable.Refuse("the record node has not heard of the borrower yet")
		}
		lender, to := rs.Set.Record(), borrower.Set.Record()
		if lender.Certificate == nil || lender.Patch() != nil || to.Sender != lender.Sender || !to.Borrows() || to.Patch().Base != lender.ID {
			return fmt.Errorf("%w: a loan is from a whole delivery that is handed off, to its sender's patch on it", record.ErrConflict)
		}
	}
	return nil
}

// checkWidenings refuses to widen a lender beyond what a live borrower allows. It runs within the commit of the
// vote, so either the node knows of a loan here, or the borrower's send finds this vote.
func (t *txn) checkWidenings(rs record.ReplicaState, proposals []signed.Message) error {
	for _, m := range proposals {
		amendment, err := signed.Decode[statement.Amendment](m)
		if err != nil || amendment.Holders.IsZero() {
			continue
		}
		for _, borrower := range t.recordsOf(rs.Borrowers()) {
			if borrower.Restricts(amendment.Holders) {
				return fmt.Errorf("%w: the later version %s shares its data, and must be widened with it", record.ErrConflict, borrower.ID.Short())
			}
		}
	}
	return nil
}

// withRepaid returns rs with Repaid set to the borrowers that are released. A release is never undone.
func (n *node) withRepaid(rs record.ReplicaState, err error) (record.ReplicaState, error) {
	if err != nil || len(rs.Borrowers()) == 0 {
		return rs, err
	}
	for _, id := range rs.Borrowers() {
		borrower, err := n.store.replicaState(id)
		if err != nil {
			return rs, err
		} else if borrower.Set.Summary().Release != nil {
			rs.Repaid = append(slices.Clip(rs.Repaid), id)
		}
	}
	return rs, nil
}

// serveExpire signs only once a quorum finds the expiry due. A node that signed alone would vote for no edit of a
// delivery that the others keep alive.
func (n *node) serveExpire(ctx context.Context, _ identity.ID, request wire.ExpireRequest) (wire.None, error) {
	rs, err := n.withRepaid(n.store.replicaState(request.Delivery))
	rs.Epoch = n.now().Epoch
	switch {
	case err != nil || rs.Set.Len() > 0 && rs.Expired():
		return wire.None{}, err
	case rs.Set.Len() == 0 || !n.live.judged(rs).Expiring(n.store.clock.now()):
		return wire.None{}, errNotDue
	case !request.Sign:
		return wire.None{}, nil
	}
	if err := n.quorum.CheckExpiring(ctx, request.Delivery); err != nil {
		return wire.None{}, errNotDue
	}
	return wire.None{}, n.expire(ctx, request.Delivery)
}

// expire signs the expiry of a lent delivery. Reads and merges bring the nodes' expiries together.
func (n *node) expire(ctx context.Context, id delivery.ID) error {
	tenure := n.tenure.Load()
	return n.store.update(ctx, func(t *txn) error {
		return t.edit(id, func(rs record.ReplicaState) (record.ReplicaState, error) {
			if rs.Epoch = tenure.net.Epoch; !tenure.open() || !tenure.isReady() {
				return rs, errClosed
			}
			return n.live.judged(rs).Expire(n.key, t.now), nil
		})
	})
}

// reviewLenders makes the commit recompute the lenders of the patches whose readers it may change.
func (t *txn) reviewLenders() {
	for _, id := range slices.Collect(maps.Keys(t.after)) {
		set := t.after[id].Set
		if lineage := set.Lineage(); lineage.Borrows() && (t.recount[id] || !set.SameOutline(t.before[id].Set)) {
			t.recount[lineage.Patch().Base] = true
			t.touch(lineage.Patch().Base)
		}
	}
}

// withBorrowers returns r or, if the delivery is lent, [record.Record.WithBorrowers] with the borrowers as they
// are after this commit.
func (t *txn) withBorrowers(r *record.Record) *record.Record {
	if len(r.LentTo) == 0 {
		return r
	}
	return r.WithBorrowers(t.recordsOf(r.LentTo))
}

// recordsOf returns the records that the node has of some patches, as they are after this commit.
func (t *txn) recordsOf(ids []delivery.ID) (patches []*record.Record) {
	for _, id := range ids {
		rs, edited := t.after[id]
		var err error
		if !edited {
			rs, err = t.store.replicaStateIn(t.tx, id)
		}
		if t.err = cmp.Or(t.err, err); err == nil && rs.Set.Len() > 0 {
			patches = append(patches, rs.Set.Record())
		}
	}
	return patches
}
