package lotstore

import (
	"slices"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/system/buffer"
)

// A leftover is the partial file of a lot that an earlier start was filling. Nothing in it was synced, so any of its
// bytes may be wrong. It is only read, and only the pieces that match the sender's signature behind them are used.

// A leftover waits for 1/leftoverPart of a reservation's time. A sender dials a lost holder again within leastLeftover,
// whatever the network's time scale.
const leftoverPart, leastLeftover = 10, 10 * time.Second

// Leftovers calls see with each lot of which [Lot.Recall] may find rows.
func (s *Store) Leftovers(see func(id delivery.ID, lot int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range s.leftovers {
		see(name.delivery, name.lot)
	}
}

// takeLeftovers removes the leftovers that pass test from the store's list, and returns them. The lock is held.
func (s *Store) takeLeftovers(test func(fileName) bool) (taken []fileName) {
	s.leftovers = slices.DeleteFunc(s.leftovers, func(name fileName) bool {
		passes := test(name)
		if passes {
			taken = append(taken, name)
		}
		return passes
	})
	return taken
}

// lapseLeftovers makes litter of the leftovers once nobody is likely to come for them, or if there is no room to
// reserve their lots beside them. The lock is held.
func (s *Store) lapseLeftovers() {
	var bytes int64
	for _, name := range s.leftovers {
		bytes += name.bytes
	}
	if bytes > s.free() || time.Since(s.opened) > max(s.Network.Timers.Reserve/leftoverPart, leastLeftover) {
		s.litter, s.leftovers = append(s.litter, s.leftovers...), nil
	}
}

// Recall writes the rows that an earlier start had of a lot that is filling, as far as it gets until the given time.
// It returns their signatures, by row. sealed is a buffer as for [Lot.Write], and nothing else may write meanwhile.
func (l *Lot) Recall(sealed []byte, until time.Time) map[int]*identity.Signature {
	s, rows := l.parent.store, map[int]*identity.Signature{}
	var names []fileName
	s.mu.Lock()
	if l.fill != nil {
		names, l.fill.leftovers = l.fill.leftovers, nil
	}
	s.mu.Unlock()
	for _, name := range names {
		if f, err := s.FS.Open(name.String(), Direct); err == nil {
			l.recallFrom(f, sealed, until, rows)
			_ = f.Close() // it was only read
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.litter = append(s.litter, names...)
	return rows
}

func (l *Lot) recallFrom(f File, sealed []byte, until time.Time, rows map[int]*identity.Signature) {
	g, pages := l.Admitted().Geometry, sealed[:buffer.RoundUp(len(sealed))]
	for row := 0; row < g.LotRows(l.Index()) && time.Now().Before(until) && l.IsFilling(); row++ {
		if _, err := f.ReadAt(pages, l.slot(g, row)); err != nil || rows[row] != nil {
			continue
		}
		signature := identity.Signature(pages[len(sealed):])
		if signature != (identity.Signature{}) && l.WriteSigned(row, sealed, signature) == nil {
			rows[row] = &signature
		}
	}
}
