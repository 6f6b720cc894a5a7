package hold

import (
	"baton/internal/core/identity"
	"baton/internal/core/placement"
)

// isWarm reports whether f is the one copy of a new lot that is worth keeping in the page cache. Most parity is
// never read, and a repaired lot may wait for days.
func (m *Machine) isWarm(f *fill) bool {
	if g := f.parent.admitted.Geometry; !f.placed || g.Column(f.index) >= g.Data {
		return false
	}
	holders := []identity.ID{m.Self}
	for _, w := range f.fellows {
		if !w.isBuilder {
			holders = append(holders, w.to.ID)
		}
	}
	return placement.Warm(f.parent.id, f.index, holders) == m.Self
}
