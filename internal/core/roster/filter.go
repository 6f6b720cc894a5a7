package roster

import (
	"slices"
	"strings"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/network"
)

// MaxFilterBytes bounds the names in a filter, which travels with every lot.
const MaxFilterBytes = 2048

// A Filter says which relays may hold a delivery. An empty list allows any.
type Filter struct {
	Regions    []string `cbor:"1,keyasint,omitempty" json:"regions,omitempty"`
	Volunteers []string `cbor:"2,keyasint,omitempty" json:"volunteers,omitempty"`
}

// IsZero reports whether f allows every relay.
func (f Filter) IsZero() bool { return len(f.Regions)+len(f.Volunteers) == 0 }

// Allows reports whether r may hold a copy. Under any restriction one that is
// outbound-only may not, since its bytes would pass through relays of its own choice.
func (f Filter) Allows(r *Relay) bool {
	return f.IsZero() || f.matches(r.Region, r.Volunteer) && !r.OutboundOnly()
}

// Carries reports whether g may pass pieces on.
func (f Filter) Carries(g network.Gateway) bool { return f.matches(g.Region, g.Volunteer) }

func (f Filter) matches(region, volunteer string) bool {
	has := func(names []string, name string) bool { return len(names) == 0 || slices.Contains(names, name) }
	return has(f.Regions, region) && has(f.Volunteers, volunteer)
}

// Sorted returns a copy of f with each name once, in order.
func (f Filter) Sorted() Filter {
	sort := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return Filter{sort(f.Regions), sort(f.Volunteers)}
}

// Widened returns f with more names, in order. A list that allows any stays so.
func (f Filter) Widened(more Filter) Filter {
	join := func(names, more []string) []string {
		if len(names) == 0 {
			return nil
		}
		return slices.Concat(names, more)
	}
	return Filter{join(f.Regions, more.Regions), join(f.Volunteers, more.Volunteers)}.Sorted()
}

// Includes reports whether widening f by more would add nothing.
func (f Filter) Includes(more Filter) bool { return f.Widened(more).Key() == f.Key() }

// Check refuses names that no invite can have, and too many.
func (f Filter) Check() error {
	bytes := 0
	for _, name := range slices.Concat(f.Regions, f.Volunteers) {
		if bytes += len(name) + 1; name == "" {
			return fault.Usage.Errorf("a region or a volunteer has no name")
		} else if err := network.CheckLabel("name", name); err != nil {
			return err
		}
	}
	if bytes > MaxFilterBytes {
		return fault.Usage.Errorf("the regions and volunteers take %d bytes, and may take %d", bytes, MaxFilterBytes)
	}
	return nil
}

// Key is equal for equal filters.
func (f Filter) Key() string {
	return strings.Join(f.Regions, "\n") + "\n\n" + strings.Join(f.Volunteers, "\n")
}

// String describes the relays that f allows.
func (f Filter) String() string {
	text := "relays"
	if len(f.Regions) > 0 {
		text += " in " + strings.Join(f.Regions, ", ")
	}
	if len(f.Volunteers) > 0 {
		text += " run by " + strings.Join(f.Volunteers, ", ")
	}
	return text
}

// mostParts bounds the filters that a roster remembers, since senders choose them.
const mostParts = 64

type parts struct {
	mu    sync.Mutex
	known map[partKey]*Roster
}

type partKey struct {
	filter string
	format delivery.Format
}

// Within returns the relays that f allows.
func (r *Roster) Within(f Filter) *Roster {
	if f.IsZero() {
		return r
	}
	return r.part(partKey{filter: f.Key()}, f.Allows)
}

// part returns the relays that are in. It remembers them under key.
func (r *Roster) part(key partKey, in func(*Relay) bool) *Roster {
	r.parts.mu.Lock()
	defer r.parts.mu.Unlock()
	if r.parts.known[key] == nil {
		if r.parts.known == nil || len(r.parts.known) == mostParts {
			r.parts.known = map[partKey]*Roster{}
		}
		part := r
		for i := range r.relays {
			if !in(&r.relays[i]) {
				part = sorted(slices.DeleteFunc(slices.Clone(r.relays), func(relay Relay) bool { return !in(&relay) })).WithShortage(r.shortage)
				break
			}
		}
		r.parts.known[key] = part
	}
	return r.parts.known[key]
}
