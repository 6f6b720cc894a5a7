package recordnode

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

var errUpgrade = wire.Forbidden.Refuse("this delivery is one of several versions, which your program is too old for: upgrade baton")

// checkKnows keeps a program that knows of no versions from misreading a patch, or naming someone who could not open it.
func checkKnows(knows wire.Knowledge, set *record.Set) error {
	if knows < wire.KnowsVersions && set.Lineage().IsPatch() {
		return errUpgrade
	}
	return nil
}

// checkLoans lets a delivery that is handed off lend only to an upload of the same sender's.
// So no loan outlasts all that its sender can cancel, and no two deliveries keep each other.
func (n *node) checkLoans(b record.Ballot, proposals []signed.Message) error {
	for _, m := range proposals {
		loan, err := signed.Decode[statement.Loan](m)
		if err != nil || slices.Contains(b.Set.Lineage().LentTo, loan.To) {
			continue
		}
		borrower, err := n.store.ballot(loan.To)
		if err != nil {
			return err
		} else if borrower.Set.Len() == 0 {
			return wire.Unavailable.Refuse("the record node has not heard of the borrower yet")
		}
		lender, to := b.Set.Record(), borrower.Set.Record()
		if lender.Certificate == nil || to.Certificate != nil || to.Sender != lender.Sender {
			return fmt.Errorf("%w: a loan is from a delivery that is handed off, to one of its sender's that is not", record.ErrConflict)
		}
	}
	return nil
}

// judged returns b with what other deliveries say of its release. It reads no store, so it may be called in a commit.
func (n *node) judged(b record.Ballot, repaid []delivery.ID) record.Ballot {
	b.Repaid = repaid
	return n.live.judged(b)
}

// repaid returns those of b's borrowers that are released, which they stay for good.
func (n *node) repaid(b record.Ballot) (ids []delivery.ID, _ error) {
	borrowers := b.Borrowers()
	if len(borrowers) == 0 {
		return nil, nil
	}
	ended, err := n.store.releases(borrowers)
	for _, one := range ended.Released {
		ids = append(ids, one.Delivery)
	}
	return ids, err
}

// expire signs that a lent delivery's time is up. Reads and merges bring the nodes' words together.
func (n *node) expire(ctx context.Context, id delivery.ID, repaid []delivery.ID) error {
	term := n.term.Load()
	return n.store.update(ctx, func(t *txn) error {
		return t.edit(id, func(b record.Ballot) (record.Ballot, error) {
			if b.Epoch = term.net.Epoch; !term.open() || !term.isReady() {
				return b, errClosed
			}
			return n.judged(b, repaid).Expire(n.key, t.now), nil
		})
	})
}

// reviewEarlier has the commit look again at the versions before those whose recipients or state it may change.
func (t *txn) reviewEarlier() {
	var earlier []delivery.ID
	for id, b := range t.after {
		version, before := b.Set.Lineage().Version, t.before[id].Set
		if version != nil && (t.recount[id] || !b.Set.SameOutline(before) || b.Set.Summary().State != before.Summary().State) {
			earlier = slices.Concat(earlier, version.Earlier, version.Lenders)
		}
	}
	for _, id := range earlier {
		t.recount[id] = true
	}
}

// servedLater returns those of r's pending recipients who have signed for a later version.
func (t *txn) servedLater(r *record.Record) (served []identity.ID) {
	for later, steps := r, 0; later.ReplacedBy != (delivery.ID{}) && steps < statement.MaxEarlier; steps++ {
		if later = t.record(later.ReplacedBy); later == nil {
			break
		}
		served = append(served, r.ServedBy(later)...)
	}
	return served
}

// admitBorrowers gives the row of a delivery that is lent its readers, as the commit leaves it and its borrowers.
func (t *txn) admitBorrowers(row *liveRow, r *record.Record) {
	if len(r.LentTo) == 0 {
		return
	}
	var patches []*record.Record
	for _, id := range r.LentTo {
		if patch := t.record(id); patch != nil {
			patches = append(patches, patch)
		}
	}
	row.Readers = new(r.LentReaders(patches, withdrawals(t.tx)))
}

// record returns another delivery's, or nil if the node has none.
func (t *txn) record(id delivery.ID) *record.Record {
	if b, edited := t.after[id]; edited {
		return b.Set.Record()
	}
	b, err := t.store.ballotIn(t.tx, id)
	if t.err = cmp.Or(t.err, err); err != nil {
		return nil
	}
	return b.Set.Record()
}
