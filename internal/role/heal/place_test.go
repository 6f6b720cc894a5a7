package heal

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
	"baton/internal/remote/census"
	"baton/internal/role/recipient"
)

// One relay says that it has begun every lot of a lost stripe. The others have smaller disks and slower lines.
func TestARelaysOwnWordWinsItNoMoreLotsThanTheParity(t *testing.T) {
	g := geometry.Geometry{ListingBytes: 1, ContentBytes: 63 * geometry.Align, PieceBytes: geometry.Align, Data: 64, Parity: 6, StripeRows: 1}
	for seed, volunteers := range []int{12, 16, 24, 200} {
		rng, relays := rand.New(rand.NewPCG(uint64(seed), 1)), make([]roster.Relay, volunteers)
		for i := range relays {
			name, room := fmt.Sprint(i), int64(1e9)<<rng.IntN(7)
			relays[i] = roster.Relay{ID: identity.ID{byte(i)}, Volunteer: name, RankKey: roster.NameRankKey(name), Capacity: room, Free: room, Uplink: 1e6 << rng.IntN(7)}
		}
		relays[0].Capacity, relays[0].Free, relays[0].Uplink = 1e7, 1e7, 1e5 // so that it wins no lot by a fair pick
		liar, r := relays[0], roster.New(relays)
		for _, senders := range []bool{false, true} {
			s := &stock{Census: census.New(census.Config{Terms: placement.Terms{Geometry: g, Copies: 3}, Roster: r}), report: census.Report{Roster: r}, senders: senders}
			u, counter, won := &uploads{placing: newPlacing(recipient.Options{}), placers: map[*stock]*placement.Placer{}}, placement.NewCounter(s.Terms, r), 0
			for lot := range 50 {
				relay, err := u.choose(s, lot, []roster.Relay{liar}, nil)
				if err != nil || !senders && counter.Stray(lot, &relay, delivery.LotSet{}) {
					t.Fatalf("among %d, lot %d goes outside its window, or nowhere: %v", volunteers, lot, err)
				}
				if relay.ID == liar.ID {
					won++
				}
			}
			if won > g.Parity || won == 0 && senders {
				t.Errorf("among %d it wins %d lots, from the sender: %t", volunteers, won, senders)
			}
		}
	}
}
