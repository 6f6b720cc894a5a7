package lotstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// A spot check reads all of a small lot, and as much of a large one as a user can wait for.
const spotBytes, spotTime = 8 << 20, 500 * time.Millisecond

// A spotCheck is one look at a shelf's bytes, which serves several askers.
type spotCheck struct {
	began time.Time
	done  chan struct{}
}

// SpotCheck reads rows of one signed lot, or waits for the reading that was begun within every. Damage withdraws
// the lot, and is no error. sealed is a page-aligned buffer of the piece's length. The shelf must know its delivery.
func (h *Shelf) SpotCheck(ctx context.Context, every time.Duration, sealed []byte) error {
	h.store.mu.Lock()
	check := h.spotCheck
	due := check == nil || time.Since(check.began) >= every
	if due {
		check = &spotCheck{began: time.Now(), done: make(chan struct{})}
		h.spotCheck = check
	}
	h.store.mu.Unlock()
	if due {
		defer close(check.done)
		return h.readSpot(sealed)
	}
	select {
	case <-check.done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (h *Shelf) readSpot(sealed []byte) error {
	lots, began := h.Signed(), time.Now()
	if len(lots) == 0 {
		return nil
	}
	lot := lots[rand.N(len(lots))]
	rows := h.known().Geometry.LotRows(lot.Index())
	for i, first := 0, rand.N(rows); i < rows && i*len(sealed) < spotBytes && time.Since(began) < spotTime; i++ {
		if _, err := lot.Verify((first+i)%rows, sealed); errors.Is(err, ErrDamaged) || errors.Is(err, ErrAbsent) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
