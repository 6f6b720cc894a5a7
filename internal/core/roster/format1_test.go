package roster_test

import (
	"encoding/hex"
	"strings"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

func TestEntryOfFormat1Opens(t *testing.T) {
	zeros := func(n int) string { return strings.Repeat("00", n) }
	saved, _ := hex.DecodeString("8a" + "582001" + zeros(31) + "5002" + zeros(15) + "63616e6e" + "626575" + "63613a31" + "4803" + zeros(7) + "090807f5")
	want := roster.Relay{
		ID: identity.ID{1}, Serial: network.Serial{2}, Volunteer: "ann", Region: "eu", Addr: "a:1", Boot: roster.Boot{3},
		Capacity: 9, Free: 8, Uplink: 7, Draining: true, RankKey: roster.NameRankKey("ann"),
	}
	if got, err := codec.Decode[roster.Relay](saved); err != nil || got != want {
		t.Errorf("got %+v, %v", got, err)
	}
	want.RankKey, want.OutOfReach = roster.RankKey{4}, true
	if got, err := codec.Decode[roster.Relay](codec.Encode(want)); err != nil || got != want {
		t.Errorf("an entry of today came back as %+v, %v", got, err)
	}
}
