package roster_test

import (
	"slices"
	"testing"

	"baton/internal/core/codec"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/roster"
)

// Whatever one record node sends, three that agree decide the roster.
func FuzzOneViewChangesNothing(f *testing.F) {
	relays := []roster.Relay{
		{ID: identity.ID{1}, Serial: network.Serial{1}, Addr: "a:1", Capacity: 9, Free: 5},
		{ID: identity.ID{2}, Serial: network.Serial{2}, Addr: "b:1", Capacity: 9},
	}
	truth := roster.New(slices.Clone(relays))
	f.Add(codec.Encode(roster.Delta{Up: relays, Gone: []identity.ID{{1}}, Space: []roster.Space{{ID: identity.ID{2}, Free: -1}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		delta, _ := codec.Decode[roster.Delta](data)
		lie, honest := truth.View(), roster.Opinion{View: truth.View(), Settled: true}
		_ = lie.Apply(delta)
		merged := roster.Merge(roster.New(nil), []roster.Opinion{{View: lie, Settled: true}, honest, honest, honest}, 1)
		if !slices.Equal(merged.Relays(), relays) {
			t.Fatalf("%+v made the roster %+v", delta, merged.Relays())
		}
	})
}
