package download_test

import (
	"errors"
	"testing"
	"time"

	"baton/internal/engine/download"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
	"baton/internal/lab/seeded/world"
)

// The first contents are dialled before the listing, and fill the router. So it shuts out the keepers too.
func TestARouterThatShutsOutTheListingsHoldersCausesNoLongWait(t *testing.T) {
	const keeperTimeout = 5 * time.Second
	for conns := 16; conns <= 32; conns++ {
		r := newRig(t, planned(t, 60e6), 80, near)
		r.user.SetLine(world.Line{Up: 100 * mbit, Down: 100 * mbit, MaxConns: conns})
		r.wanted = download.Between(r.g.ListingPieces(), r.g.Pieces())
		ofListing := r.holders[0]
		r.user.Start(r.newMachine(true), func(job machine.Job) {
			if search, ok := job.(download.Search); ok && search.Reach != download.Signers {
				r.user.After(keeperTimeout, func() { r.user.Tell(download.Searched{Partial: true}) })
				return
			} else if ok {
				r.holders[0] = nil
				r.user.Tell(r.find(search.Reach))
				r.holders[0] = ofListing
			}
			r.do(job)
		})
		err := r.Run(time.Minute, func() bool { return r.user.Finished })
		if err = errors.Join(err, r.user.Err); err != nil || r.longest >= tuning.LongWait {
			t.Errorf("behind a router of %d connections it stands still for %v: %v", conns, r.longest, err)
		}
	}
}
