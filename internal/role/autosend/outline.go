package autosend

// Each try compares its card with all that was ever sent. Outlines spare it the listings of nearly all of those.

import (
	"time"

	"baton/internal/core/delivery"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/home/note"
)

const outlinesKey = "outlines.1"

// An outline has a package's bytes by the hour of its files' times.
type outline map[int64]int64

func (all entries) outline() outline {
	hours := outline{}
	for _, e := range all {
		hours[e.ModTime/int64(time.Hour)] += e.Size
	}
	return hours
}

// mayResemble is true wherever [resembles] is.
func (o outline) mayResemble(other outline) bool {
	var both, own, others int64
	for hour, bytes := range o {
		both, own = both+min(bytes, other[hour]), own+bytes
	}
	for _, bytes := range other {
		others += bytes
	}
	return isMost(both, own, others)
}

// outlineOf returns a delivery's outline, and keeps it in the home.
func outlineOf(h *home.Home, id delivery.ID) outline {
	hours, kept := note.Read[outline](h, workKind, outlinesKey, id.String())
	if !kept {
		if hours = entriesOf(memo.Files(h, id)).outline(); len(hours) > 0 {
			_ = note.Write(h, workKind, outlinesKey, id.String(), hours) // it can be made again
		}
	}
	return hours
}
