package recipient

import (
	"slices"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/record"
	"baton/internal/core/statement"
	"baton/internal/home"
	"baton/internal/home/memo"
)

func TestAVersionTakesThePlaceOfOnlyItsSendersAncestorsAndBranches(t *testing.T) {
	type ids = []delivery.ID
	studio, stranger, h := identity.ID{1}, identity.ID{2}, &home.Home{Dir: t.TempDir()}
	first, unseen, this, branch, later, others, forged, apart := delivery.ID{1}, delivery.ID{2}, delivery.ID{3}, delivery.ID{4}, delivery.ID{5}, delivery.ID{6}, delivery.ID{7}, delivery.ID{8}
	for id, d := range map[delivery.ID]memo.Descent{
		first: {Sender: studio}, apart: {Sender: studio}, others: {Sender: stranger},
		branch: {Sender: studio, Earlier: ids{first}},
		later:  {Sender: studio, Earlier: ids{this, unseen, first}},
		forged: {Sender: stranger, Earlier: ids{first}},
	} {
		m, err := memo.Open(h, id)
		if err == nil {
			err = m.KeepDescent(d)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	known := &record.Record{Sender: studio, Lineage: record.Lineage{Version: &statement.Version{Earlier: ids{unseen, first, others}}}}
	r := &reception{transfer: &transfer{session: &session{Options: Options{Home: h, Delivery: this}, record: known}}}
	if before, after := r.kin(); !slices.Equal(before, ids{unseen, branch, first}) || !slices.Equal(after, ids{later}) {
		t.Errorf("it follows %v, and is followed by %v", before, after)
	}
}
