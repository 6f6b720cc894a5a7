package recordnode

import (
	"testing"

	"baton/internal/core/fault"
)

// Nodes refuse no recipient's statement, and a receipt makes its signer complete even after a revocation.
func TestAReceiptBuysNoKeyAfterARevocation(t *testing.T) {
	t.Parallel()
	n, ctx := startNet(t, netOptions{}), t.Context()
	d := n.handOff(keep, n.bob, n.carol)
	bob, named := n.as(n.bob), n.read(d).Recipients[0]
	check(t, n.propose(d, d.Revoke(n.bob)))
	check(t, bob.Write(ctx, d.ID, d.Complete(n.bob)))
	check(t, bob.Write(ctx, d.ID, d.Collect(n.bob)))
	wantClass(t, "the package key", second(bob.Attachment(ctx, d.ID, named.PackageKey)), fault.NotFound)
	wantClass(t, "the listing's key", second(bob.Attachment(ctx, d.ID, named.ListingKey)), fault.NotFound)
}
