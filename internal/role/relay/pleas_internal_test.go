package relay

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/core/statement"
	"baton/internal/core/wire"
)

func TestAFloodOfPleasLeavesAPlaceForAnotherVolunteers(t *testing.T) {
	var ps pleas
	a := &statement.Admitted{}
	add := func(volunteer string, lot int) {
		ps.add(plea{volunteer: volunteer, delivery: a, order: wire.RepairOrder{LotOrder: wire.LotOrder{Lot: lot}}})
	}
	for lot := 1; lot < 1000; lot++ {
		add(fmt.Sprint("liar-", lot%20), lot)
	}
	add("honest", 0)
	add("another", 0)
	list := ps.take()
	from := func(volunteer string) bool {
		return slices.ContainsFunc(list, func(p plea) bool { return p.volunteer == volunteer })
	}
	if len(list) != mostPleas || !from("honest") || from("another") || len(ps.take()) > 0 {
		t.Errorf("the round has %d pleas; the honest one: %v; a second for its lot: %v", len(list), from("honest"), from("another"))
	}
}
