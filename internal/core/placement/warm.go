package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// Warm returns the holder that keeps a new lot in its cache, and that a recipient therefore asks first. It is only a
// hint: if relays and recipients know different holders, nothing but speed is lost. holders must not be empty.
func Warm(id delivery.ID, lot int, holders []identity.ID) identity.ID {
	order := nthOrder(id, lot)
	score := func(holder identity.ID) uint64 { return order.score(binary.BigEndian.Uint64(holder[:])) }
	return slices.MinFunc(holders, func(a, b identity.ID) int { return cmp.Compare(score(a), score(b)) })
}
