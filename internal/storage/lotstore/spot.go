package lotstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"
)

// A spot check reads spotBytes, or for spotTime on a slow disk. The scrub reads the rest.
const spotBytes, spotTime = 8 << 20, time.Second

// A spotCheck is one look at a shelf's bytes, which serves several askers.
type spotCheck struct {
	done    chan struct{}
	endedAt time.Time // zero while it reads; the store's lock guards it
}

// SpotCheck reads some rows of the signed lots, unless that was done within every, and waits for a reading that is under way.
// Damage withdraws a lot, and is no error. sealed is a page-aligned buffer of the piece's length. The shelf must know its delivery.
func (h *Shelf) SpotCheck(ctx context.Context, every time.Duration, sealed []byte) error {
	s := h.store
	s.mu.Lock()
	check := h.spotCheck
	if check != nil && (check.endedAt.IsZero() || time.Since(check.endedAt) < every) {
		s.mu.Unlock()
		select {
		case <-check.done:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	check = &spotCheck{done: make(chan struct{})}
	h.spotCheck = check
	s.mu.Unlock()
	err := readSpots(h.Signed(), sealed)
	s.mu.Lock()
	defer s.mu.Unlock()
	check.endedAt = time.Now()
	close(check.done)
	return err
}

// readSpots goes through the lots in a random order, and through each from a random row on.
func readSpots(lots []*Lot, sealed []byte) error {
	began, left := time.Now(), spotBytes
	rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
	for _, lot := range lots {
		rows := lot.Admitted().Geometry.LotRows(lot.Index())
		for first, row := rand.N(rows), 0; row < rows && lot.IsSigned(); row++ {
			if left <= 0 || time.Since(began) >= spotTime {
				return nil
			}
			left -= len(sealed)
			if _, err := lot.Verify((first+row)%rows, sealed); err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrAbsent) {
				return err
			}
		}
	}
	return nil
}
