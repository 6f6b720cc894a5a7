package keeper

import (
	"slices"

	"baton/internal/core/share"
)

// shares are what each sender's deliveries hold of a keeper's limits.
type shares struct{ duties, probing, rounds *share.Pool }

func newShares() shares {
	return shares{share.NewPool(maxDuties), share.NewPool(maxProbing), share.NewPool(maxRounds)}
}

// add starts d, if there is room in its sender's share. Any relay can bring any
// grant, so the deliveries for which this one is no keeper have one share among them.
func (k *Keeper) add(d *duty) bool {
	if d.Keeping() {
		d.account = share.Sender(d.admitted.Sender)
	}
	if !k.shares.duties.Fits(d.account, 1) {
		return false
	}
	k.shares.duties.Add(d.account, 1)
	k.duties[d.admitted.ID] = d
	return true
}

func (k *Keeper) remove(d *duty) {
	k.shares.duties.Add(d.account, -1)
	delete(k.duties, d.admitted.ID)
}

// inTurns returns one duty of each sender, then another of each, and so on. Within
// that the order is random, so none is starved when a limit is reached.
func (k *Keeper) inTurns() []*duty {
	var turns [][]*duty
	listed := map[share.Account]int{}
	for _, d := range k.duties {
		turn := listed[d.account]
		if turn == len(turns) {
			turns = append(turns, nil)
		}
		turns[turn], listed[d.account] = append(turns[turn], d), turn+1
	}
	return slices.Concat(turns...)
}
