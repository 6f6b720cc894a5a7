package network_test

import (
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/network"
)

func TestAnEpochTurnsAFormatOnForGood(t *testing.T) {
	n := sample()
	if n.CheckFormat(delivery.Format3) != nil || n.CheckFormat(delivery.Format2) == nil || n.CheckFormat(delivery.NewestFormat+1) == nil {
		t.Error("an older network can turn on other formats than the newer ones that are known")
	}
	follow := func(format delivery.Format) *network.Network {
		t.Helper()
		if err := n.Follow(cert(0, edited(n.Newest(), func(e *network.Epoch) { e.Format = format }), 1, 2, 3)); err != nil {
			t.Fatal(err)
		}
		stored, err := network.Parse(n.Newest().Marshal())
		if err != nil {
			t.Fatal(err)
		}
		return stored
	}
	for i, step := range []struct{ turns, offers delivery.Format }{{0, 2}, {3, 3}, {0, 3}} {
		if now := follow(step.turns); now.Offers() != step.offers || now.CheckKnown() != nil || now.First().Offers() != delivery.Format2 {
			t.Errorf("epoch %d has offers of format %d: %v", i+1, now.Offers(), now.CheckKnown())
		}
	}
	if later := follow(delivery.NewestFormat + 1); later.Offers() != delivery.NewestFormat || later.CheckKnown() == nil {
		t.Errorf("a later release's epoch passes for known, or makes offers of format %d", later.Offers())
	}
}

func TestTheFirstEpochsFormatIsStoredButChangesNoLink(t *testing.T) {
	n := sample()
	n.Format = delivery.Format3
	if stored, err := network.Parse(n.Marshal()); err != nil || stored.Offers() != delivery.Format3 || stored.FileHash() != sample().FileHash() {
		t.Errorf("the format is lost, or is part of the hash: %v", err)
	}
}
