package lotstore

import (
	"errors"

	"baton/internal/core/custody"
	"baton/internal/core/delivery"
	"baton/internal/system/disk"
)

// Remnants returns the damaged lots. The delivery's grant must be known.
func (h *DeliveryLots) Remnants() (remnants []custody.Remnant) {
	g, lots := h.known().Geometry, h.Damaged()
	h.store.mu.Lock()
	defer h.store.mu.Unlock()
	for _, l := range lots {
		if !g.HasPiece(l.Index(), 0) {
			continue
		}
		rows := delivery.FirstRows(g.LotRows(l.Index()))
		if l.bad != nil {
			rows = rows.Without(*l.bad)
		}
		remnants = append(remnants, custody.Remnant{Lot: l.Index(), Rows: rows})
	}
	return remnants
}

// Survey finds out which rows of a damaged lot are bad, unless that is known. sealed is a page-aligned buffer of
// the piece's length. The delivery's grant must be known.
func (l *Lot) Survey(sealed []byte) error {
	s := l.parent.store
	s.mu.Lock()
	known := l.bad != nil
	s.mu.Unlock()
	if known {
		return nil
	}
	h, err := l.header()
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	bad := delivery.FirstRows(delivery.MaxRows) // without a header, no row can be served
	for row := 0; h != nil && row < len(h.Head.Pieces); row++ {
		if err := l.checkRow(h, row, sealed); err == nil {
			bad.Remove(row)
		} else if disk.Passing(err) {
			return err
		}
	}
	if err := s.FS.Present(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if l.state == damaged {
		l.bad = &bad
	}
	return nil
}

func (l *Lot) noteSound(row int) {
	l.parent.store.mu.Lock()
	defer l.parent.store.mu.Unlock()
	if l.bad != nil {
		l.bad.Remove(row)
	}
}
