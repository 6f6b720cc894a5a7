package placement_test

import (
	"testing"

	"pgregory.net/rapid"

	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

func TestWhileRoomIsShortAnUploadPlacesNoThirdCopy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, shortage := plan(t, 1e9), rapid.SampledFrom([]roster.Shortage{roster.NoShortage, 5, roster.Severe}).Draw(t, "shortage")
		r := network(rapid.IntRange(4, 100).Draw(t, "relays"), nil).WithShortage(shortage)
		p, has := uploader(g, 3, r, 1), rapid.IntRange(0, 2).Draw(t, "copies")
		for _, relay := range r.Relays()[:has] {
			p.Note(0, relay)
		}
		if _, err := p.Pick(0); (err != nil) != (r.ShortOfRoom() && has == placement.LeastCopies) {
			t.Fatalf("copy %d: %v", has+1, err)
		}
	})
}
