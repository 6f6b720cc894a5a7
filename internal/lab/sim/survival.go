package sim

import (
	"math"
	"time"

	"baton/internal/core/geometry"
)

// Odds gives the chance of losing a delivery in closed form, far below what a
// run could show. Holders leave for good, and independently of each other.
type Odds struct {
	Geometry geometry.Geometry
	Copies   int
}

// Churn returns the chance of a loss within hold, if the share churn of the
// relays leaves in an hour, a copy is back after recopy, and a lot that lost all
// its copies after rebuild.
func (o Odds) Churn(churn float64, hold, recopy, rebuild time.Duration) float64 {
	g, k := o.Geometry, float64(o.Copies)
	lotRate := k * churn * math.Pow(-math.Expm1(-churn*recopy.Hours()), k-1)
	stripeRate := float64(g.Width()) * lotRate * choose(g.Width()-1, g.Parity) * math.Pow(lotRate*rebuild.Hours(), float64(g.Parity))
	return -math.Expm1(-stripeRate * float64(g.Stripes()) * hold.Hours())
}

// Outage returns the chance of a loss if a share of the relays vanish at once.
func (o Odds) Outage(share float64) float64 {
	g, lot := o.Geometry, math.Pow(share, float64(o.Copies))
	var stripe float64
	for lost := g.Parity + 1; lost <= g.Width(); lost++ {
		stripe += choose(g.Width(), lost) * math.Pow(lot, float64(lost)) * math.Pow(1-lot, float64(g.Width()-lost))
	}
	return -math.Expm1(float64(g.Stripes()) * math.Log1p(-min(stripe, 1)))
}

func choose(n, k int) float64 {
	ways := 1.0
	for i := range k {
		ways *= float64(n-i) / float64(i+1)
	}
	return ways
}
