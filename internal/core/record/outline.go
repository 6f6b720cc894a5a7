package record

import (
	"maps"
	"slices"
	"sync"

	"baton/internal/core/digest"
	"baton/internal/core/identity"
	"baton/internal/core/statement"
)

// An outline is the part of a set that says what the delivery is and who may sign: the sender's statements, the
// final claims and the votes to release. Recipients' statements and timestamps, which are most of a large record,
// don't change it. So successive sets share one outline, and everything that is computed from it.
type outline struct {
	maker         maker
	table                              // each item is a group of its own
	named         map[identity.ID]bool // who may sign as a recipient
	links         map[identity.ID]bool // the keys of links
	deputies      map[identity.ID]bool // all who were ever appointed
	roots         map[digest.Hash]bool // of its seals
	timestampable map[digest.Hash]bool // the statements that take timestamps, and the slots of the final claims
	lent          bool                 // the outline has a loan

	folding sync.Once
	folded  *frame
}

// A frame is the state that is computed from an outline.
type frame struct {
	parts
	blank Record           // the record as it is before any recipient has signed anything
	teams map[string][]int // the indexes of each team's lines
}

func (o *outline) draft(by maker) *outline {
	if o.maker == by {
		return o
	}
	return &outline{maker: by, table: o.table, lent: o.lent, named: cloned(o.named), links: cloned(o.links), deputies: cloned(o.deputies), roots: cloned(o.roots), timestampable: cloned(o.timestampable)}
}

func cloned[K comparable](set map[K]bool) map[K]bool {
	if set == nil {
		return map[K]bool{}
	}
	return maps.Clone(set)
}

func (o *outline) add(it *item) {
	o.put(o.maker, it.slot, it)
	if it.takesTimestamps() {
		o.timestampable[it.hash] = true
	}
	switch b := it.body.(type) {
	case statement.Appointment:
		o.deputies[b.Deputy.ID] = true
	case statement.Loan:
		o.lent = true
	case statement.Seal:
		o.roots[b.Root] = true
	case statement.Recipients:
		for _, r := range b.Named {
			if b.Link != "" {
				o.links[r.ID] = true
			} else {
				o.named[r.ID] = true
			}
		}
	case statement.LinkClaim:
		o.named[it.owner], o.timestampable[it.slot] = true, true
	}
}

func (s *Set) frame() *frame {
	o := s.outline
	o.folding.Do(func() {
		items := slices.SortedFunc(o.all(), compareItems)
		o.folded = &frame{parts: partsOf(items), teams: map[string][]int{}}
		if s.admitted != nil {
			o.folded.blank = s.foldOutline(items)
		}
		for at, line := range o.folded.blank.Recipients {
			if line.Team != "" {
				o.folded.teams[line.Team] = append(o.folded.teams[line.Team], at)
			}
		}
	})
	return o.folded
}

// SameOutline reports whether s differs from older, from which it was derived, only in recipients' own statements,
// bids and timestamps.
func (s *Set) SameOutline(older *Set) bool { return s.outline == older.outline }
