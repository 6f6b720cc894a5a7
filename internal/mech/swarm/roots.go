package swarm

import (
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/signed"
)

// Roots returns the sender's roots of the stripe, from a holder of any of its
// lots. It overwrites sealed, a buffer of the piece's length.
func (st *Stripe) Roots(ctx context.Context, sealed []byte) (signed.Message, error) {
	for c := 0; c < len(st.columns) && st.roots == nil; c++ {
		_ = st.read(ctx, c, 0, sealed) // the roots come with a piece
	}
	if st.roots == nil {
		return signed.Message{}, fault.Later.Errorf("no holder gave the roots of stripe %d", st.index)
	}
	return *st.roots, nil
}
