package lotstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"baton/internal/system/wait"
)

// A spot check reads spotBytes, and the scrub reads the rest. One asker waits spotTime for it at most.
const spotBytes, spotTime = 8 << 20, time.Second

// A spotCheck is the latest check of a sample of a delivery's rows. Several askers share it.
type spotCheck struct {
	turn   wait.Mutex
	unread []lotRow
	readAt time.Time // when its last row was read
}

type lotRow struct {
	lot *Lot
	row int
}

// SpotCheck reads some rows of the signed lots, unless that was done within the interval every. Damage withdraws a
// lot, and is no error. On a slow disk it returns early with unread set, and the next call goes on with the same
// rows. sealed is a page-aligned buffer of the piece's length. The delivery's grant must be known.
func (h *DeliveryLots) SpotCheck(ctx context.Context, every time.Duration, sealed []byte) (unread bool, err error) {
	check, began := &h.spotCheck, time.Now()
	if err := check.turn.LockContext(ctx); err != nil {
		return false, err
	}
	defer check.turn.Unlock()
	if began.Sub(check.readAt) >= every {
		check.unread = pickRows(h.Signed(), (spotBytes+len(sealed)-1)/len(sealed))
	}
	for len(check.unread) > 0 && time.Since(began) < spotTime {
		next := check.unread[0]
		_, err := next.lot.Verify(next.row, sealed)
		check.unread, check.readAt = check.unread[1:], time.Now()
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrAbsent) {
			return false, err
		}
	}
	return len(check.unread) > 0, nil
}

// pickRows goes through the lots in a random order, and through each from a random row on, until it has enough.
func pickRows(lots []*Lot, enough int) (picked []lotRow) {
	rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
	for _, lot := range lots {
		rows := lot.Admitted().Geometry.LotRows(lot.Index())
		first := rand.N(rows)
		for row := range min(rows, enough-len(picked)) {
			picked = append(picked, lotRow{lot, (first + row) % rows})
		}
	}
	return picked
}
