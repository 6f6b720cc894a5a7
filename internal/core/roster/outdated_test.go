package roster_test

import (
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/delivery"
	"baton/internal/core/roster"
)

func TestAnOutdatedRelayIsMarkedInEveryCopyAndTakesOnlyOldFormats(t *testing.T) {
	relays := []roster.Relay{entry(1), entry(2), entry(3)}
	relays[1].OnlyUpTo = delivery.Format2
	r := roster.New(relays)
	delta, err := codec.Decode[roster.Delta](codec.Encode(r.View().Since(roster.New(nil))))
	copied := roster.View{}
	if err != nil || copied.Apply(delta) != nil || !slices.Equal(copied.Roster().Relays(), relays) {
		t.Fatalf("the copy is %v: %v", copied, err)
	}
	upgraded := r.Taking(delivery.Format3)
	if !slices.Equal(upgraded.Relays(), []roster.Relay{entry(1), entry(3)}) {
		t.Errorf("format 3 is taken by %v", upgraded.Relays())
	}
	if r.Taking(delivery.Format2) != r || upgraded.Taking(delivery.Format3) != upgraded || r.Taking(delivery.Format3) != upgraded {
		t.Error("a roster was copied for nothing")
	}
}
