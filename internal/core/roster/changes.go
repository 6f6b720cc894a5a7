package roster

import (
	"sync"
	"weak"

	"baton/internal/core/identity"
)

// lastChanges remembers one answer of [Roster.Changes], without keeping the older roster alive.
type lastChanges struct {
	mu    sync.Mutex
	since weak.Pointer[Roster]
	ids   []identity.ID
}

// Changes returns the relays that are on only one of r and earlier, or whose entries differ
// in more than their free space, in order. A keeper asks this for each of its deliveries, so
// it is worked out once, and the caller must not change it.
func (r *Roster) Changes(earlier *Roster) []identity.ID {
	last := &r.changes
	last.mu.Lock()
	defer last.mu.Unlock()
	if last.since.Value() != earlier {
		last.since, last.ids = weak.Make(earlier), changes(earlier.relays, r.relays)
	}
	return last.ids
}

func changes(a, b []Relay) (ids []identity.ID) {
	for len(a)+len(b) > 0 {
		switch {
		case len(a) > 0 && len(b) > 0 && a[0].ID == b[0].ID:
			was := a[0]
			if was.Free = b[0].Free; was != b[0] {
				ids = append(ids, was.ID)
			}
			a, b = a[1:], b[1:]
		case len(b) == 0 || len(a) > 0 && identity.Compare(a[0].ID, b[0].ID) < 0:
			ids, a = append(ids, a[0].ID), a[1:]
		default:
			ids, b = append(ids, b[0].ID), b[1:]
		}
	}
	return ids
}
