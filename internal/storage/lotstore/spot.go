package lotstore

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"
)

const (
	// A spot check reads spotBytes for any asker, and then all the rest, a spotTime at once, for those who wait.
	spotBytes, spotTime = 8 << 20, 500 * time.Millisecond
	// mostSpotTime is all that a user can wait for.
	mostSpotTime = 4 * time.Second
)

// A spotCheck is one look at a shelf's bytes, which serves several askers. The store's lock guards it,
// but for its progress while it is reading.
type spotCheck struct {
	reading chan struct{} // closed at the end of a step, and nil between them
	readAt  time.Time     // when the last one ended
	more    bool

	lots      []*Lot // that it has yet to finish
	first     int    // gives the row at which each begins
	row       int    // how many of lots[0] it has read
	done, all int64  // bytes
	spent     time.Duration
	slowest   time.Duration // of its rows
}

// SpotCheck reads some rows of the signed lots, unless that was done within every, and waits for a reading that is under way. It reports
// whether it would read more with readOn. Damage withdraws a lot, and is no error. sealed is a page-aligned buffer of the piece's length.
// The shelf must know its delivery.
func (h *Shelf) SpotCheck(ctx context.Context, every time.Duration, readOn bool, sealed []byte) (more bool, err error) {
	s, lots, bytes := h.store, h.Signed(), math.MaxInt
	s.mu.Lock()
	defer s.mu.Unlock()
	check := h.spotCheck
	switch {
	case check != nil && check.reading != nil:
		reading := check.reading
		s.mu.Unlock()
		select {
		case <-reading:
		case <-ctx.Done():
		}
		s.mu.Lock()
		return check.more, ctx.Err()
	case check != nil && readOn && check.more:
	case check != nil && (readOn || time.Since(check.readAt) < every):
		return check.more, nil
	default:
		check, bytes = newSpotCheck(lots), spotBytes
		h.spotCheck = check
	}
	check.reading = make(chan struct{})
	s.mu.Unlock()
	err = check.step(bytes, sealed)
	s.mu.Lock()
	close(check.reading)
	check.reading, check.readAt, check.more = nil, time.Now(), err == nil && check.withinReach()
	return check.more, err
}

func newSpotCheck(lots []*Lot) *spotCheck {
	rand.Shuffle(len(lots), func(i, j int) { lots[i], lots[j] = lots[j], lots[i] })
	check := &spotCheck{lots: lots, first: rand.N(math.MaxInt32 / 2)}
	for _, lot := range lots {
		check.all += lot.Bytes()
	}
	return check
}

func (c *spotCheck) step(bytes int, sealed []byte) error {
	began := time.Now()
	defer func() { c.spent += time.Since(began) }()
	for ; len(c.lots) > 0 && bytes > 0 && time.Since(began) < spotTime; bytes -= len(sealed) {
		lot := c.lots[0]
		rows := lot.Admitted().Geometry.LotRows(lot.Index())
		asked := time.Now()
		_, err := lot.Verify((c.first+c.row)%rows, sealed)
		c.slowest = max(c.slowest, time.Since(asked))
		if err != nil && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrAbsent) {
			return err
		}
		c.row, c.done = c.row+1, c.done+int64(len(sealed))
		if err != nil || c.row == rows {
			c.lots, c.row = c.lots[1:], 0
		}
	}
	return nil
}

// withinReach reports whether rows are left, and the pace so far does not show that they would take much too long.
// Neither a few rows nor one stall show a pace.
func (c *spotCheck) withinReach() bool {
	steady := c.spent - c.slowest
	hopeless := c.done >= spotBytes && steady > spotTime && float64(steady)*float64(c.all) > 4*float64(mostSpotTime)*float64(c.done)
	return len(c.lots) > 0 && c.spent < mostSpotTime && !hopeless
}
