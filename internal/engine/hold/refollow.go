package hold

import (
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
)

// noteRefusal remembers a holder that is busy, or may not know yet that the sender has allowed this relay.
// It may refuse a whole [frame.Follow] with one answer, and says no more unless it is asked again.
func (m *Machine) noteRefusal(holder identity.ID, have frame.Have) {
	s := m.deliveries[have.Lot.Delivery]
	if s == nil || s.admitted == nil || have.Refusal == nil {
		return
	}
	mayPass := have.Refusal.Code == errBusy.Code || have.Refusal.Code == ErrRestricted.Code && !s.admitted.Holders.IsZero()
	if mayPass && m.pulls.holders[holder] != nil && !slices.Contains(s.refusedBy, holder) {
		s.refusedBy = append(s.refusedBy, holder)
	}
}

// followAgain asks those holders once more, for the lots that are still filling.
func (m *Machine) followAgain(s *deliveryLots) {
	for _, id := range s.refusedBy {
		var lots []int
		for _, f := range s.filling {
			if w := f.fellow(id); w != nil && w.found {
				lots = append(lots, f.index)
			}
		}
		for batch := range slices.Chunk(lots, wire.MaxOrders) {
			m.sched.Send(m.pulls.holders[id].to, frame.Follow{Delivery: s.id, Lots: delivery.Lots(batch...)})
		}
	}
	s.refusedBy = nil
}
