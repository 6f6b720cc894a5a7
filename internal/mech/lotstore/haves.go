package lotstore

import (
	"context"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/wire"
)

// Haves returns the state of some lots of a delivery, without Boot, once one of
// them has changed after a version, or ctx has ended. New rows are gathered for
// the given time first, unless [Lot.Press] was called. The delivery need not be
// known yet. Version 0 is answered at once.
func (s *Store) Haves(ctx context.Context, id delivery.ID, lots delivery.LotSet, after uint64, gather time.Duration) wire.HavesReply {
	var quiet <-chan time.Time
	shelf := s.Shelf(id)
	for waiting := after != 0; waiting; {
		var latest, pressing uint64
		var changed, pressed <-chan struct{}
		s.mu.Lock()
		if current := s.shelves[id]; shelf != nil && current != shelf {
			pressing = after + 1
		} else if shelf = current; shelf == nil {
			changed = s.newShelf
		} else {
			latest, pressing = shelf.versions(lots)
			changed, pressed = shelf.watch()
		}
		s.mu.Unlock()
		if pressing > after {
			break
		}
		if latest > after && quiet == nil {
			quiet = time.After(gather)
		}
		if quiet != nil {
			changed = pressed
		}
		select {
		case <-changed:
		case <-quiet:
			waiting = false
		case <-ctx.Done():
			waiting = false
		}
	}
	return s.haves(id, lots)
}

func (h *Shelf) versions(lots delivery.LotSet) (latest, pressing uint64) {
	pressing = h.dropped
	h.each(lots, func(lot *Lot) { latest, pressing = max(latest, lot.version), max(pressing, lot.pressing) })
	return latest, pressing
}

func (h *Shelf) watch() (changed, pressed <-chan struct{}) {
	if h.changed == nil {
		h.changed = make(chan struct{})
	}
	if h.pressed == nil {
		h.pressed = make(chan struct{})
	}
	return h.changed, h.pressed
}

// each visits those of lots that the shelf has, in time bounded by the shelf.
func (h *Shelf) each(lots delivery.LotSet, visit func(*Lot)) {
	if lots.Len() > len(h.lots) {
		for index, lot := range h.lots {
			if lots.Has(index) {
				visit(lot)
			}
		}
		return
	}
	for index := range lots.All() {
		if lot := h.lots[index]; lot != nil {
			visit(lot)
		}
	}
}

func (s *Store) haves(id delivery.ID, lots delivery.LotSet) wire.HavesReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := wire.HavesReply{Version: s.version}
	var whole []int
	if shelf := s.shelves[id]; shelf != nil {
		shelf.each(lots, func(lot *Lot) {
			switch lot.state {
			case held:
				whole = append(whole, lot.Index())
			case filling:
				reply.Filling = append(reply.Filling, wire.Have{Lot: lot.Index(), Rows: lot.fill.have})
			}
		})
	}
	reply.Signed = delivery.Lots(whole...)
	return reply
}
