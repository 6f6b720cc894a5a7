package statement_test

import (
	"testing"

	"baton/internal/core/identity"
	"baton/internal/core/signed"
	"baton/internal/core/statement"
	"baton/internal/lab/kit/lotkit"
)

func TestAnOffersRankingsFitItsFormat(t *testing.T) {
	w := lotkit.NewWorld(1, 1)
	for _, c := range []struct {
		format   statement.Format
		rankings int
		valid    bool
	}{{2, 0, true}, {2, 1, false}, {3, -1, false}, {3, 0, false}, {3, 1, true}, {3, 3, true}, {3, 4, false}, {4, 1, false}} {
		offer := statement.Offer{Format: c.format, Rankings: c.rankings, Geometry: lotkit.Shape(2, 1, 2, 4096), Copies: 3}
		got, err := statement.OpenOffer(signed.Sign(identity.NewKey(), w.Network.ID, offer), w.Network)
		if (err == nil) != c.valid || c.valid && got.Rankings != c.rankings {
			t.Errorf("format %d with %d rankings: %v", c.format, c.rankings, err)
		}
	}
}
