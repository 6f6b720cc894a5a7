package recipient

// A cut file in a folder that has been the cutting version was put back by the user. The files don't always show what
// a folder has been, so the home notes that. It knows a folder by its origin, which a move keeps and a copy does not.
// Only where it has no origin does it go by the path.

import (
	"path/filepath"
	"slices"

	"baton/internal/files/dest"
	"baton/internal/home/memo"
	"baton/internal/system/disk"
)

// isTarget reports whether t is the tree under the final name, whose origin is given.
func (r *reception) isTarget(t memo.Tree, origin disk.Origin) bool {
	if t.Origin.Known() {
		return t.Origin == origin
	}
	return r.isOut(string(t.In))
}

// noteTree notes how much the tree under the final name holds of the version that m belongs to.
func (r *reception) noteTree(m *memo.Memo, holds memo.Holding) {
	now := memo.Tree{In: []byte(filepath.Dir(r.dest.PartialPath())), Origin: disk.OriginOf(r.target()), Holds: holds}
	trees, listed, changed := m.Trees(), false, false
	for at, t := range trees {
		if t.Origin != now.Origin || !r.isTarget(t, now.Origin) {
			continue
		} else if holds == memo.Some { // which takes nothing away
			now.Holds = t.Holds
		}
		trees[at].Holds, listed, changed = now.Holds, listed || slices.Equal(t.In, now.In), changed || t.Holds != now.Holds
	}
	if !listed {
		trees = append(trees, now)
	}
	if changed || !listed {
		_ = m.KeepTrees(trees) // a full disk under the home must not fail the receive
	}
}

// noteFindings keeps what the destination shows before this receive changes it.
func (r *reception) noteFindings() {
	if r.series == nil || r.lacksTarget() {
		return
	}
	_ = r.pkg.memo.AddUnmoved(r.dest.Unmoved()) // at worst those files stay, and are named
	for _, e := range r.earlier {
		if &e.Version == r.dest.Base() {
			r.noteTree(e.memo, memo.Whole)
		}
	}
	r.noteTree(r.pkg.memo, memo.Some)
}

// judgesCuts reports whether a receive of all of the package removes the cut files.
func (r *reception) judgesCuts() bool {
	return r.Consent.Update && slices.ContainsFunc(r.earlier, func(e *earlier) bool { return len(e.Sums) > 0 })
}

// noteArrival notes that the destination is now this version, unless cut files may be left among the extra ones.
func (r *reception) noteArrival(extra []string) {
	delete(r.visited, filepath.Dir(r.dest.PartialPath())) // this receive may have made it

	for _, e := range r.later { // what they had cut is back, and not by the user's hand
		arrivalsOf(r.Home, e.ID).Forget(func(partial string) bool { return r.isOut(filepath.Dir(partial)) })
		if e.Known {
			r.noteTree(e.memo, memo.Formerly)
		}
	}
	if r.wholeRecord().Version == nil || r.judgesCuts() || len(extra) == 0 {
		r.noteTree(r.pkg.memo, memo.Whole)
		_ = arrivalsOf(r.Home, r.Delivery).Note(r.dest.PartialPath()) // a full disk under the home must not fail the receive
	}
}

// locate tells v what the notes say of the tree under the final name.
func (r *reception) locate(v *dest.Version, m *memo.Memo) {
	trees, arrivals, origin := m.Trees(), ReceivedInto(r.Home, v.ID), disk.OriginOf(r.target())
	v.Arrived = slices.ContainsFunc(arrivals, r.isOut)
	v.Tried = slices.ContainsFunc(foldersAround(placesOf(r.Home, v.ID)), r.isOut)
	for _, folder := range arrivals { // commit 9f0f77b noted no trees
		if !slices.ContainsFunc(trees, func(t memo.Tree) bool { return t.Holds != memo.Some && string(t.In) == folder }) {
			trees = append(trees, memo.Tree{In: []byte(folder), Holds: memo.Whole})
		}
	}
	for _, t := range trees {
		same := r.isTarget(t, origin)
		switch v.Tried = v.Tried || same; t.Holds {
		case memo.Whole:
			v.Placed, v.Known = true, v.Known || same
			v.Arrived = v.Arrived || same || (!t.Origin.Known() || !origin.Known()) && r.hasLeft(string(t.In), v.Listing.Name)
		case memo.Formerly:
			v.Placed, v.Undone = true, true
		case memo.Some:
		}
	}
}

// hasLeft reports whether a package is no longer in a folder that an earlier run used, and so may be anywhere.
func (r *reception) hasLeft(folder, name string) bool {
	return r.visit(folder) == nil || r.visit(filepath.Join(folder, name)) == nil
}
