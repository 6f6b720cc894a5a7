package liar

import (
	"context"
	"crypto/rand"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/merkle"
	"baton/internal/core/statement"
	"baton/internal/lab/lies/front"
)

// Bloat offers a package of many tiny lots, names a victim, puts a seal with all
// its roots on record, and cancels it.
func Bloat(ctx context.Context, a *front.Actor, victim identity.ID) (delivery.ID, error) {
	g := geometry.Geometry{ListingBytes: 100 * geometry.Align, PieceBytes: geometry.Align, Data: 1, Parity: geometry.MaxWidth - 1, StripeRows: 1}
	id, err := OfferIdly(ctx, a, g)
	if err != nil {
		return id, err
	}
	roots := make([]digest.Hash, g.Lots())
	for i := range roots {
		rand.Read(roots[i][:])
	}
	var p proposal
	junk := p.attach([]byte{1})
	named := statement.Recipient{ID: victim, Ticket: a.Sign(statement.Ticket{Delivery: id, Recipient: victim}).Signature, PackageKey: junk, ListingKey: junk}
	p.statements = append(p.statements,
		a.Sign(statement.Recipients{Delivery: id, Seq: 1, From: a.Member.Name, Named: []statement.Recipient{named}}),
		a.Sign(statement.Seal{Delivery: id, Seq: 2, Root: merkle.Root(id, roots), LotRoots: p.attach(digest.Join(roots))}))
	if err := a.Records.Propose(ctx, id, p.statements, p.attachments); err != nil {
		return id, err
	}
	return id, CancelLate(ctx, a, id)
}
