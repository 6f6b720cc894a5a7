package sender

import (
	"slices"
	"testing"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/remote/census"
)

func TestACopyCanComeFromAHolderThatIsSilentNow(t *testing.T) {
	silent, answering, other := roster.Relay{ID: identity.ID{1}}, roster.Relay{ID: identity.ID{2}}, roster.Relay{ID: identity.ID{3}}
	held := census.Report{
		Roster: roster.New([]roster.Relay{silent, answering, other}),
		Evidence: custody.Evidence{
			Shown:  []placement.Holding{{Relay: answering, Lots: delivery.Lots(4)}},
			Unsure: map[identity.ID]delivery.LotSet{silent.ID: delivery.Lots(4), other.ID: delivery.Lots(5), {4}: delivery.Lots(4)},
		},
	}
	if got, want := sourcesOf(held, 4), []network.Peer{answering.Peer(), silent.Peer()}; !slices.Equal(got, want) {
		t.Errorf("the sources are %v, want %v", got, want)
	}
}
