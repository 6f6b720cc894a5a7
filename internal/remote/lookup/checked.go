package lookup

import (
	"context"

	"baton/internal/core/custody"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/signed"
	"baton/internal/core/wire"
)

// Checked is the set of claims on one delivery whose signatures a lookup has verified. A holder signs its claim
// again for each probe, under a nonce that means nothing to those who ask a keeper. So a keeper gains no more by
// forging a signature on one of these claims than by showing the old signature again.
type Checked map[digest.Hash]struct{}

func (c Checked) has(h Holder) bool {
	if len(c) == 0 {
		return false
	}
	_, ok := c[h.claim()]
	return ok
}

// claim names the holder, and all of its record but the nonce.
func (h Holder) claim() digest.Hash {
	h.Record.Nonce = custody.Nonce{}
	return signed.Attach(h.Signed.Author, h.Record, identity.Signature{}).Hash()
}

// FindAgain is like [Finder.Find], but checks only the claims that have changed since an earlier call, whose
// result is before. The holders come without their signed records, since those may be unchecked. It waits longer
// for a second keeper, without which no holder is [Holder.Agreed].
func (f Finder) FindAgain(ctx context.Context, r *roster.Roster, before Checked) (Found, Checked, error) {
	holders, err := f.find(ctx, r, wire.LookupRequest{}, before, 2)
	now := make(Checked, len(holders.all))
	for i, h := range holders.all {
		now[h.claim()], holders.all[i].Signed = struct{}{}, signed.Message{}
	}
	return holders, now, err
}
