package gateway

import (
	"slices"
	"sync"
)

// places are the connections that a gateway has for one kind of caller. Anyone may take those that are free. Once
// none is, they are taken back from whoever has most, until all who want more have the same number.
type places struct {
	size int

	mu  sync.Mutex
	all holder
}

// A holder is a node in the tree of those who have places.
type holder struct {
	held    int
	members map[string]*holder
	places  []*place // of a holder that has no members, the newest last
}

type place struct {
	names []string
	cut   func()
}

// take gives a connection a place, unless that would be more than its share. The names say whose it is, from the
// widest group to the narrowest, and are equally many in every call. Groups share evenly, and so do the groups within
// each. cut is called if the place is taken back, and must not block.
func (ps *places) take(cut func(), names ...string) (release func(), ok bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all.held >= ps.size {
		due := ps.all.dueTo(names)
		if due == nil {
			return nil, false
		}
		ps.all.remove(due, due.names)
		due.cut()
	}
	p := &place{names, cut}
	ps.all.add(p)
	return func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.all.remove(p, names)
	}, true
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
			h.members[name] = new(holder)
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
		own := h.members[name]
		if own == nil {
			own = new(holder)
		}
		if largest := h.largest(); largest.held > own.held+1 {
			for len(largest.members) > 0 {
				largest = largest.largest()
			}
			return largest.places[len(largest.places)-1]
		}
		h = own
	}
	return nil
}

// largest returns the member that has most places, or an empty holder.
func (h *holder) largest() *holder {
	largest := new(holder)
	for _, member := range h.members {
		if member.held > largest.held {
			largest = member
		}
	}
	return largest
}
