package geometry_test

import (
	"math"
	"testing"

	"baton/internal/core/geometry"
)

// lossChance returns the chance that g is lost in three copies if each relay vanishes with the chance share.
func lossChance(g geometry.Geometry, share float64) float64 {
	lot, ways, stripe := share*share*share, 1.0, 0.0
	for gone := 1; gone <= g.Width(); gone++ {
		if ways *= float64(g.Width()-gone+1) / float64(gone); gone > g.Parity {
			stripe += ways * math.Pow(lot, float64(gone)) * math.Pow(1-lot, float64(g.Width()-gone))
		}
	}
	return stripe * float64(g.Stripes())
}

func TestSmallPackagesHaveFewLotsAndBearAThird(t *testing.T) {
	for _, content := range sizes(1, 31.9e6, 2000) {
		g := plan(t, 100, content)
		if g.Lots() > 21 || lossChance(g, 1.0/3) > 1e-4 || g != planAmong(t, 2000, 100, content) {
			t.Errorf("%s: %d lots, which are lost with the chance %.1e", g, g.Lots(), lossChance(g, 1.0/3))
		}
	}
}

func TestLargePackagesBearAThirdForATenthMoreDisk(t *testing.T) {
	for _, content := range sizes(1e9, geometry.MaxContentBytes, 2000) {
		g, lean := planAmong(t, 64, 20_000, content), planAmong(t, 15, 20_000, content)
		if chance := lossChance(g, 1.0/3); chance > 1e-4 {
			t.Errorf("%s is lost with the chance %.1e", g, chance)
		}
		most := 1.1
		if content < 50e9 { // padding moves either size by a few thousandths
			most = 1.104
		}
		if more := float64(g.UploadBytes()) / float64(lean.UploadBytes()); more > most || lean.Parity != 6 {
			t.Errorf("%s takes %.4f times the disk of %s", g, more, lean)
		}
	}
}

func TestPackagesBetweenBearAThirdInFewerLots(t *testing.T) {
	for _, content := range sizes(32e6, 0.9999e9, 2000) {
		g, lean := planAmong(t, 64, 100, content), planAmong(t, 63, 100, content)
		if chance := lossChance(g, 1.0/3); chance > 1e-4 || g.Lots() >= lean.Lots() {
			t.Errorf("%s has %d lots, which are lost with the chance %.1e", g, g.Lots(), chance)
		}
		if more := float64(g.UploadBytes()) / float64(lean.UploadBytes()); more > 1.1 || lean.Parity != 6 || lean != plan(t, 100, content) {
			t.Errorf("%s takes %.4f times the disk of %s", g, more, lean)
		}
	}
}

func TestTheChangesOfAVersionBearAsMuchAsTheVersion(t *testing.T) {
	middle, strong, lean := planAmong(t, 64, 100, 0.9e9), planAmong(t, 64, 100, 6e12), planAmong(t, 15, 100, 6e12)
	for _, content := range sizes(1, 5e12, 1000) {
		for _, whole := range []geometry.Geometry{middle, strong} {
			g, err := geometry.PlanChanges(whole, content)
			if chance := lossChance(g, 1.0/3); err != nil || g.Validate() != nil || chance > 1e-4 {
				t.Errorf("%s is lost with the chance %.1e: %v", g, chance, err)
			}
		}
		if g, err := geometry.PlanChanges(lean, content); err != nil || g != plan(t, 100, content) {
			t.Errorf("among few volunteers, %d bytes have the geometry %s: %v", content, g, err)
		}
	}
}
