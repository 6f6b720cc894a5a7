package upload

import (
	"slices"
	"testing"
	"time"

	"baton/internal/core/geometry"
)

// halfSent returns a send of five minutes in one stripe, half way through and in a jam, and a holder of its first lot that pulls its rows.
func halfSent(t *testing.T) (*rig, *fake) {
	const piece, rows = 64 << 10, 60
	g := geometry.Geometry{ListingBytes: 80, ContentBytes: (rows*4 - 1) * piece, PieceBytes: piece, Data: 4, Parity: 2, StripeRows: rows}
	r := newRigFor(t, g, 24, 0, 5*time.Minute)
	r.spread = 4 * time.Second
	r.run(150 * time.Second)
	puller := slices.MinFunc(r.m.lot(0).copies, func(a, b *holding) int { return a.given.Len() - b.given.Len() })
	return r, r.fakes[puller.relay.ID[0]-1]
}

// replace stops f, and returns the holder that takes its place in the first lot.
func (r *rig) replace(f *fake) *holding {
	r.t.Helper()
	l := r.m.lot(0)
	before := slices.Clone(l.copies)
	for r.stop(f); !r.finished; r.run(trip) {
		if last := l.copies[len(l.copies)-1]; !slices.Contains(before, last) {
			return last
		}
	}
	r.t.Fatal("the lot got no other holder")
	return nil
}

func TestARelayThatComesBackEmptyDoesNotDisplaceItsReplacement(t *testing.T) {
	r, restarted := halfSent(t)
	r.rate /= 10 // so that the replacement gets no row which the other never had
	successor := r.replace(restarted)
	restarted.rowTime, r.fakes[successor.relay.ID[0]-1].rowTime = 4*time.Second, 4*time.Second
	r.run(8 * time.Second)
	for restarted.down = false; r.m.isDown(restarted.ID) && !r.finished; {
		r.run(trip)
	}
	r.run(time.Second)
	if !slices.Contains(r.m.lot(0).copies, successor) {
		t.Errorf("the replacement lost the lot, of which it had %d rows", successor.rows.Len())
	}
	restarted.rowTime, r.fakes[successor.relay.ID[0]-1].rowTime = 0, 0
	r.rate *= 10
	r.ends(4 * time.Minute)
}

// The lots get a row every 5 s, and the holder gains one every 4 s or so.
func TestInAJamAHolderThatIsCatchingUpKeepsItsLots(t *testing.T) {
	for name, empty := range map[string]func(*rig, *fake) *holding{
		"a replacement": (*rig).replace,
		"a restarted one": func(r *rig, f *fake) *holding {
			r.stop(f)
			f.down = false
			return r.m.byID[f.ID].holding(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, f := halfSent(t)
			h := empty(r, f)
			r.fakes[h.relay.ID[0]-1].rowTime = 4 * time.Second
			if r.run(time.Minute); r.m.jamDelay() == 0 {
				t.Fatal("there is no jam")
			}
			if h.ousted || h.heldUp.Len() > 0 {
				t.Errorf("it is blamed for %d rows, though it has gained %d", h.heldUp.Len(), h.rows.Len())
			}
		})
	}
}
