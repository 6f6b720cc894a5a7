package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The roles of nodes, as names of groups.
const recordRole, relayRole = "record", "relay"

// idleTime is how long after its last answer a connection to a record node counts as idle.
const idleTime = time.Second

// places are the connections that a gateway has for one kind of caller. Anyone may take those that are free. Once
// none is, they are taken back from whoever has most, until all who want more have the same number.
type places struct {
	size int

	mu  sync.Mutex
	all holder
}

// A holder is a node in the tree of those who have places.
type holder struct {
	name    string
	held    int
	members map[string]*holder
	places  []*place // of a holder that has no members, the newest last
}

type place struct {
	names    []string
	cut      func()
	answered atomic.Pointer[time.Time] // when the node last sent bytes; nil if the caller has sent some since
}

// moved notes that bytes have passed, from the node or to it.
func (p *place) moved(fromNode bool) {
	if fromNode {
		p.answered.Store(new(time.Now()))
	} else {
		p.answered.Store(nil)
	}
}

// take gives a connection a place, or returns nil if that would be more than its share. The names say whose it is,
// from the widest group to the narrowest, and are equally many in every call. Groups share evenly, and so do the
// groups within each. cut is called if the place is taken back, and must not block.
func (ps *places) take(cut func(), names ...string) *place {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all.held >= ps.size {
		due := ps.all.dueTo(names)
		if due == nil {
			return nil
		}
		ps.all.remove(due, due.names)
		due.cut()
	}
	p := &place{names: names, cut: cut}
	ps.all.add(p)
	return p
}

// release gives p back, unless it was taken back before.
func (ps *places) release(p *place) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.all.remove(p, p.names)
}

func (ps *places) used() int {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.all.held
}

func (h *holder) add(p *place) {
	for _, name := range p.names {
		if h.held++; h.members == nil {
			h.members = map[string]*holder{}
		}
		if h.members[name] == nil {
			h.members[name] = &holder{name: name}
		}
		h = h.members[name]
	}
	h.held, h.places = h.held+1, append(h.places, p)
}

// remove reports whether p was still held under names.
func (h *holder) remove(p *place, names []string) (found bool) {
	if len(names) == 0 {
		h.places = slices.DeleteFunc(h.places, func(other *place) bool { return other == p })
		found = len(h.places) < h.held
	} else if member := h.members[names[0]]; member != nil {
		if found = member.remove(p, names[1:]); member.held == 0 {
			delete(h.members, names[0])
		}
	}
	if found {
		h.held--
	}
	return found
}

// dueTo returns the place that must give way to one under names, or nil. Whoever loses it keeps as many as the
// other then has, and so can't take it back.
func (h *holder) dueTo(names []string) *place {
	for _, name := range names {
		if idle := h.idle(); idle != nil {
			return idle
		}
		own := h.members[name]
		if own == nil {
			own = new(holder)
		}
		if largest := h.largest(); largest.weight() > own.weight()+1 {
			for len(largest.members) > 0 {
				largest = largest.largest()
			}
			return largest.places[len(largest.places)-1]
		}
		h = own
	}
	return nil
}

// weight is how many places count against h among its equals. A caller's first connection to each record node does
// not, so that it has a quorum however small its share is.
func (h *holder) weight() int {
	if h.name == recordRole {
		return h.held - len(h.members)
	}
	return h.held
}

// idle returns an idle connection if h is a caller's group of record nodes, or nil. One command's idle connections
// would otherwise keep the caller's next command out.
func (h *holder) idle() *place {
	if h.name != recordRole {
		return nil
	}
	for _, node := range h.members {
		for _, p := range node.places {
			if at := p.answered.Load(); at != nil && time.Since(*at) >= idleTime {
				return p
			}
		}
	}
	return nil
}

// largest returns the member of the greatest weight, or an empty holder.
func (h *holder) largest() *holder {
	largest := new(holder)
	for _, member := range h.members {
		if largest.held == 0 || member.weight() > largest.weight() {
			largest = member
		}
	}
	return largest
}
