package placement

import (
	"cmp"
	"encoding/binary"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
)

// Warm returns the one of a lot's holders that keeps it in its cache when it is new,
// and that a recipient therefore asks first. It is only a hint: nothing but speed
// is lost where they know different holders. There must be at least one.
func Warm(id delivery.ID, lot int, holders []identity.ID) identity.ID {
	order := (&ranking{delivery: id}).order(lot)
	score := func(holder identity.ID) uint64 { return order.score(binary.BigEndian.Uint64(holder[:])) }
	return slices.MinFunc(holders, func(a, b identity.ID) int { return cmp.Compare(score(a), score(b)) })
}
