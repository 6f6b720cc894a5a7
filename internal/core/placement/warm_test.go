package placement_test

import (
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

func TestHoldersAgreeOnTheWarmOneAndTakeTurns(t *testing.T) {
	const lots = 900
	id, turns := delivery.ID(digest.Sum("a delivery")), map[identity.ID]int{}
	var holders []identity.ID
	for i := range 3 {
		holders = append(holders, identity.ID(digest.Sum("a holder", digest.Number(i))))
	}
	for lot := range lots {
		warm := placement.Warm(id, lot, holders)
		if slices.Reverse(holders); placement.Warm(id, lot, holders) != warm {
			t.Fatalf("lot %d: the choice depends on the order", lot)
		}
		turns[warm]++
	}
	for _, holder := range holders {
		if turns[holder] < lots/4 {
			t.Errorf("a holder of three is warm for %d of %d lots", turns[holder], lots)
		}
	}
}
