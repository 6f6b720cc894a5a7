package hold

import (
	"slices"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/engine/frame"
)

// gotRoots takes the sender's roots. They are kept unchecked until a lot is whole, so they
// must be no larger than true ones.
func (m *Machine) gotRoots(c *conn, roots frame.Roots) {
	const spareBytes = 256
	if s := m.sendersLots(c, roots.Delivery); s != nil && len(roots.Signed.Body) <= 2*digest.Size*s.admitted.Geometry.Width()+spareBytes {
		m.takeRoots(s.rootless(roots.Stripe), &roots)
	}
}

// gotPassedRoots takes the roots that another holder passes on. False roots are no fault of that holder's, which
// may have had them from the sender.
func (m *Machine) gotPassedRoots(from identity.ID, roots frame.Roots) {
	s := m.deliveries[roots.Delivery]
	if s == nil {
		return
	}
	fills := s.rootless(roots.Stripe)
	if slices.ContainsFunc(fills, func(f *fill) bool { return f.fellow(from) != nil }) && m.Facts.CheckRoots(s.admitted, roots) == nil {
		m.takeRoots(fills, &roots)
	}
}

// rootless returns the fills of a stripe that lack its roots.
func (s *deliveryLots) rootless(stripe int) []*fill {
	return slices.DeleteFunc(slices.Clone(s.filling), func(f *fill) bool { return f.roots != nil || s.admitted.Geometry.Stripe(f.index) != stripe })
}

func (m *Machine) takeRoots(fills []*fill, roots *frame.Roots) {
	for _, f := range fills {
		f.roots = &roots.Signed
		for _, c := range m.followers[f.name()] {
			m.passRoots(f, c)
		}
		if f.passesRoots() {
			m.tell(f.name(), nil, true)
		}
		m.commit(f)
	}
}

// passesRoots reports whether there is still time to pass the roots on to the lot's other holders. With a lot's
// last row, the sender itself gives the roots to each holder that lacks them.
func (f *fill) passesRoots() bool { return f.roots != nil && f.missing().Len() > 1 }

func (m *Machine) passRoots(f *fill, c *conn) {
	if f != nil && f.passesRoots() && f.fellow(c.peer) != nil && c.passed != f.roots {
		c.passed = f.roots
		m.send(c, frame.Roots{Delivery: f.parent.id, Stripe: f.parent.admitted.Geometry.Stripe(f.index), Signed: *f.roots})
	}
}
