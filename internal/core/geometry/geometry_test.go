package geometry_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/core/geometry"
)

// sizes returns seeded package sizes, spread evenly over the orders of magnitude.
func sizes(from, to float64, n int) []int64 {
	rng := rand.New(rand.NewPCG(1, 2))
	all := []int64{int64(from), int64(to)}
	for range n {
		all = append(all, int64(from*math.Pow(to/from, rng.Float64())))
	}
	return all
}

func plan(t *testing.T, listing, content int64) geometry.Geometry {
	t.Helper()
	return planAmong(t, 0, listing, content)
}

func planAmong(t *testing.T, volunteers int, listing, content int64) geometry.Geometry {
	t.Helper()
	g, err := geometry.PlanAmong(volunteers, listing, content)
	if err == nil {
		err = g.Validate()
	}
	if err != nil {
		t.Fatalf("Plan(%d, %d): %v", listing, content, err)
	}
	return g
}

func TestEveryByteIsInOnePiece(t *testing.T) {
	var plans []geometry.Geometry
	for _, content := range append(sizes(1, 40e9, 150), 0) {
		plans = append(plans, plan(t, 1+content/1000, content), planAmong(t, 2000, 1+content/1000, content))
	}
	for _, g := range slices.Compact(plans) {
		next, seen := map[bool]int64{}, map[[2]int]bool{}
		for index := range g.Rows() * g.Data {
			lot, row := g.Locate(index)
			if !g.HasPiece(lot, row) || g.Column(lot) >= g.Data || g.Index(lot, row) != index || seen[[2]int{lot, row}] {
				t.Fatalf("%s: piece %d is at lot %d, row %d", g, index, lot, row)
			}
			seen[[2]int{lot, row}] = true
			if span := g.Span(index); span.Length > 0 {
				if span.Offset != next[span.Listing] {
					t.Fatalf("%s: piece %d starts at %d", g, index, span.Offset)
				}
				next[span.Listing] += int64(span.Length)
			}
		}
		if next[true] != g.ListingBytes || next[false] != g.ContentBytes {
			t.Fatalf("%s: the pieces hold %v", g, next)
		}
	}
}

func TestStripesAreEven(t *testing.T) {
	for _, content := range sizes(1e9, geometry.MaxContentBytes, 60) {
		g := plan(t, 5_000_000, content)
		for stripe := range g.Stripes() {
			if rows := g.RowsIn(stripe); rows > g.StripeRows || rows < g.Rows()/g.Stripes() {
				t.Fatalf("%s: stripe %d has %d rows", g, stripe, rows)
			}
		}
		if lot, row := g.Locate(g.Rows()*g.Data - 1); g.Stripe(lot) != g.Stripes()-1 || row != g.LotRows(lot)-1 {
			t.Fatalf("%s: the last piece is at lot %d, row %d", g, lot, row)
		}
	}
}

// The sender may upload 1.12 times a package of 100 MB. This leaves a hundredth for the calls.
func TestUploadOverhead(t *testing.T) {
	for _, content := range sizes(100e6, geometry.MaxContentBytes, 3000) {
		g := plan(t, 20_000, content)
		if ratio := float64(g.UploadBytes()) / float64(content); ratio > 1.11 {
			t.Errorf("%s: the upload is %.4f times the package", g, ratio)
		}
	}
}

func TestLimits(t *testing.T) {
	if _, err := geometry.Plan(100, geometry.MaxContentBytes+1); !fault.Local.Has(err) {
		t.Errorf("a package past the limit gave %v", err)
	}
	good := plan(t, 100, 1e9)
	for name, spoil := range map[string]func(*geometry.Geometry){
		"no listing":     func(g *geometry.Geometry) { g.ListingBytes = 0 },
		"negative size":  func(g *geometry.Geometry) { g.ContentBytes = -1 },
		"no piece":       func(g *geometry.Geometry) { g.PieceBytes = 0 },
		"odd piece":      func(g *geometry.Geometry) { g.PieceBytes++ },
		"huge piece":     func(g *geometry.Geometry) { g.PieceBytes = 8 << 20 },
		"no data":        func(g *geometry.Geometry) { g.Data = 0 },
		"no parity":      func(g *geometry.Geometry) { g.Parity = 0 },
		"too wide":       func(g *geometry.Geometry) { g.Parity = math.MaxInt },
		"too many rows":  func(g *geometry.Geometry) { g.StripeRows = 257 },
		"countless lots": func(g *geometry.Geometry) { g.PieceBytes, g.StripeRows = 4096, 1 },
	} {
		g := good
		if spoil(&g); g.Validate() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}
