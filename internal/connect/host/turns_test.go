package host

import (
	"bytes"
	"testing"

	"baton/internal/engine/tuning"
)

func TestOnlySoManyReadersHaveALongTurn(t *testing.T) {
	const readers, mostLong = 20, 3
	lender := turns{mostLong: mostLong}
	for round := range 2 {
		var taken []*turn
		total := 0
		for i := range readers {
			taken = append(taken, lender.take())
			total += len(taken[i].bytes)
		}
		if want := mostLong*tuning.TurnBytes + (readers-mostLong)*shortTurnBytes; total != want {
			t.Errorf("in round %d they hold %d bytes, want %d", round, total, want)
		}
		for _, used := range taken {
			lender.giveBack(used)
		}
	}
}

func TestAPieceArrivesWholeInShortTurns(t *testing.T) {
	piece, peer := source(t, 100)
	h := New(Config{Machine: puller(peer, 3, 64<<10, pieceBytes/(64<<10)), Client: newClient(), LongTurns: 1})
	h.turns.take()
	if err := h.Run(t.Context()); err != nil || !bytes.Equal(h.Bytes(1), piece) {
		t.Errorf("other bytes, or %v", err)
	}
}
