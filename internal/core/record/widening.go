package record

import (
	"baton/internal/core/roster"
	"baton/internal/core/statement"
)

// Restricts reports whether the delivery is live, and keeps its data from some of more.
func (r *Record) Restricts(more roster.Filter) bool { return !r.Ended() && !r.Holders.Includes(more) }

// Widest returns holders with all that may yet be added to them.
func (u Unsettled) Widest(holders roster.Filter) roster.Filter {
	for _, it := range u.open {
		if amendment, ok := it.body.(statement.Amendment); ok {
			holders = holders.Widened(amendment.Holders)
		}
	}
	return holders
}

// onlyWidens reports whether the item is an amendment that changes no period.
func (it *item) onlyWidens() bool {
	return it.kind() == kindAmendment && it.expires == nil && it.keep == nil
}
