package chaos

import (
	"os"
	"slices"
	"testing"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/system/buffer"
)

func TestMain(m *testing.M) { ct.Main(m) }

func TestACensusCountsAPiecesBitsAndNoPadding(t *testing.T) {
	c := ct.Start(t, cluster.Options{Relays: 1, Records: 1})
	path, _ := ct.Package(t, 0, 3000, 1)
	ct.Must(c.User("alice").Send(t.Context(), path, "bob", "--copies", "1"))(t)
	file := ct.Must(os.ReadFile(c.Relays()[0].SignedLots()[0]))(t)
	const slot = 2 * buffer.PageBytes // of the least piece, with its nonce and tag
	for name, test := range map[string]struct {
		at    int
		harms bool
	}{
		"the header": {30, true}, "its padding": {len(file) - slot - 1, false},
		"the piece": {len(file) - slot, true}, "the slot's padding": {len(file) - 1, false},
	} {
		flipped := slices.Clone(file)
		flipped[test.at] ^= 1
		if differs := sumOfPieces(flipped) != sumOfPieces(file); differs != test.harms {
			t.Errorf("with a bit of %s flipped, the sum differs: %v", name, differs)
		}
	}
}
