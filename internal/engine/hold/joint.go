package hold

import (
	"baton/internal/core/share"
	"baton/internal/engine/frame"
	"baton/internal/engine/tuning"
)

// sharesStripe reports whether f's lot is in the stripe of the lot index of its delivery.
func (f *fill) sharesStripe(index int) bool {
	g := f.parent.admitted.Geometry
	return g.Stripe(f.index) == g.Stripe(index)
}

// reader returns a rebuild that by has ordered in a lot's stripe and that has all its rows to come, or nil.
func (m *Machine) reader(name frame.Lot, by share.Account) *share.Repair {
	if s := m.deliveries[name.Delivery]; s != nil {
		for _, f := range s.filling {
			if d := f.repair; d != nil && d.By == by && d.With == nil && len(d.order.Peers) == 0 && f.rows.Len() == 0 && f.sharesStripe(name.Index) {
				return &d.Repair
			}
		}
	}
	return nil
}

// wantedWith returns the columns that r is to make of a row: its own, and those of the stripe's other rebuilds that
// lack the row. One that began later makes the rows that it has missed when its turn comes.
func (m *Machine) wantedWith(r *rebuilding, row int) []int {
	s, wanted := r.lot.parent, []int{r.own()}
	most := min(tuning.JointBytes, m.budget.Room()-s.pieceBytes()) / s.pieceBytes()
	r.joint = nil
	for _, other := range m.repairs.rebuilds {
		f := other.fill
		if other == r || r.fill == nil || f == nil || f.parent != s || !f.sharesStripe(r.lot.index) || !f.missing().Has(row) || len(r.joint) >= most {
			continue
		}
		if f.roots == nil {
			f.roots = r.roots
		}
		r.joint, wanted = append(r.joint, f), append(wanted, other.own())
	}
	return wanted
}
