package sim

import (
	"slices"

	"baton/internal/core/repair"
)

// reader returns the first of the rebuilds that f's target makes together with f, or nil.
func (f *fill) reader() *fill {
	if f.joint == nil {
		return nil
	}
	if at := slices.IndexFunc(*f.joint, func(other *fill) bool { return other.rebuild }); at >= 0 {
		return (*f.joint)[at]
	}
	return nil
}

// sharesReading reports whether another rebuild reads the stripe for f.
func (f *fill) sharesReading() bool {
	reader := f.reader()
	return f.rebuild && reader != nil && reader != f
}

// passRowsOn gives the rows that f has read to the rebuilds that share its reading.
func (f *fill) passRowsOn() {
	if f.joint == nil || !f.rebuild {
		return
	}
	for _, other := range *f.joint {
		if other.rebuild {
			other.moved = max(other.moved, f.moved)
		}
	}
}

// goesBack reports whether f's target gives a copy up that has no source. Colluders stay on the roster.
func (f *fill) goesBack() bool {
	return f.ordered && f.stripe.lots[f.column].hostile == 0 && repair.GoesBack(f.delivery.w.roster, f.order, nil)
}
