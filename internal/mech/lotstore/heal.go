package lotstore

import (
	"errors"

	"baton/internal/core/fault"
	"baton/internal/core/merkle"
	"baton/internal/mech/buffer"
)

// withdraw takes a lot out of the relay's record. A damaged one keeps its file,
// under a name that a later start won't sign for.
func (l *Lot) withdraw(next state, cause error) {
	s := l.shelf.store
	s.mu.Lock()
	was := l.state
	if was == held {
		s.usage.Lost++
		s.Log.Warn("withdrew a lot", "delivery", l.shelf.ID.Short(), "lot", l.Index(), "err", cause)
	}
	switch {
	case was == filling, was != gone && next == gone:
		l.drop()
	case was == held:
		l.become(damaged)
	}
	s.mu.Unlock()
	if was != held {
		return
	}
	if next == damaged {
		_ = l.rename(damagedFile) // under its old name, the next scrub finds it again
	}
	s.Changed(l.shelf.ID)
}

// Heal replaces the bad rows of a damaged lot with those that fetch puts into
// sealed, a page-aligned buffer of the piece's length, and then signs for the
// lot again.
func (l *Lot) Heal(sealed []byte, fetch func(row int) error) error {
	h, err := l.loadHeader()
	if err != nil {
		return err
	}
	s, pages := l.shelf.store, sealed[:buffer.RoundUp(len(sealed))]
	for row, hash := range h.Head.Pieces {
		if l.checkRow(h, row, sealed) == nil {
			continue
		}
		if err := fetch(row); err != nil {
			return err
		}
		if merkle.Piece(sealed) != hash {
			return fault.Integrity.Errorf("the replacement for row %d of lot %d misses its hash", row, l.Index())
		}
		clear(pages[len(sealed):])
		l.file.RLock()
		err := s.writeAt(l.path(), pages, l.slot(l.Admitted().Geometry, row), true)
		l.file.RUnlock()
		if err = errors.Join(err, l.checkRow(h, row, sealed)); err != nil {
			return err
		}
	}
	if err := l.rename(signedFile); err != nil {
		return err
	}
	s.mu.Lock()
	if l.state == damaged {
		l.become(held)
	}
	s.mu.Unlock()
	s.Changed(l.shelf.ID)
	return nil
}
