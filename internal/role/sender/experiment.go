package sender

import (
	"fmt"
	"os"

	"baton/internal/core/geometry"
	"baton/internal/core/wire"
)

// relayParity leaves the parity of every stripe but the last to its holders. The
// sender still computes it, so the signed roots bind it.
var relayParity = os.Getenv("BATON_TRY_RELAY_PARITY") != ""

func (u *upload) builtByRelays(l *lot) bool {
	return relayParity && u.g.Column(l.index) >= u.g.Data && l.stripe.index < u.g.Stripes()-1
}

// orderParity has one holder of each parity lot build it, once the data is signed for.
func (u *upload) orderParity(s *stripe) {
	var inputs []wire.LotOrder
	for _, l := range s.lots[:u.g.Data] {
		if !l.done() {
			return
		}
		inputs = append(inputs, wire.LotOrder{Lot: l.index, Peers: l.peersOf(nil)})
	}
	for _, l := range s.lots[u.g.Data:] {
		if !l.built || l.ordered || len(l.holdings) == 0 {
			continue
		}
		l.ordered = true
		order := wire.MendOrder{LotOrder: wire.LotOrder{Lot: l.index}, Stripe: inputs, Endangered: true}
		request := wire.MendRequest{Grant: u.admitted.Grant}
		request.Lots = append(request.Lots, order)
		callRelay(u, l.holdings[0].relay, wire.Mend, request, 0, func(reply wire.HoldReply, _ error) error {
			l.ordered = reply.Accepted.Has(l.index)
			return nil
		})
	}
}

// tryPlan takes "data,parity,piece KiB,stripe rows" from BATON_TRY_PLAN.
func tryPlan(listingBytes, contentBytes int64) (geometry.Geometry, error) {
	g, err := geometry.Plan(listingBytes, contentBytes)
	if text := os.Getenv("BATON_TRY_PLAN"); text != "" && err == nil {
		_, err = fmt.Sscanf(text, "%d,%d,%d,%d", &g.Data, &g.Parity, &g.PieceBytes, &g.StripeRows)
		g.PieceBytes <<= 10
	}
	return g, err
}
