package autosend

// This file finds what the notes of all folders say that may be of a card.

import (
	"context"
	"maps"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/files/source"
	"baton/internal/home/memo"
	"baton/internal/system/disk"
)

// A trace is what the notes say of one delivery.
type trace struct {
	paths           []string // at which it was begun or settled
	local           bool     // one of them is in this folder
	moved           bool     // one of them had the very file or folder that is the card now
	byHand, dropped bool
	vouched         bool // see [cardNote.Vouched]
	twin            string
}

type traces struct {
	of    map[delivery.ID]trace
	seeds []delivery.ID // each is the last under the card's name or origin, or is alike to it

	withheld []string // see [cardNote.Withheld]
	markers  []int64  // that have let those go from this folder
	barred   bool     // one of those patterns has left out the whole card
}

func (t *try) findTraces(ctx context.Context, now entries) (traces, error) {
	ledgers, err := readLedgers(t.user.Home)
	if err != nil {
		return traces{}, err
	}
	found := traces{of: map[delivery.ID]trace{}}
	each := func(visit func(l *ledger, n cardNote)) {
		for _, l := range ledgers {
			for _, n := range l.find(func(cardNote) bool { return true }) {
				visit(l, n)
			}
		}
	}
	each(func(l *ledger, n cardNote) {
		for _, id := range without(append(slices.Clip(n.Tried), n.Delivery), delivery.ID{}) {
			was := found.of[id]
			was.paths, was.local = append(was.paths, l.pathOf(n)), was.local || l.key == t.ledger.key
			was.dropped, was.vouched = was.dropped || slices.Contains(n.Dropped, id), was.vouched || id == n.Vouched
			was.moved = was.moved || t.isFrom(n.Origin)
			found.of[id] = was
		}
		for _, id := range n.ByHand {
			was := found.of[id]
			was.byHand = true
			found.of[id] = was
		}
	})
	alike := findAlike(now, slices.SortedFunc(maps.Keys(found.of), delivery.Compare), t.shelf())
	found.seeds = slices.Clone(alike)
	each(func(l *ledger, n cardNote) {
		isIt := l.pathOf(n) == t.path || t.isFrom(n.Origin)
		if isIt {
			found.seeds = slices.Concat(found.seeds, n.last(), n.ByHand)
		}
		isAlike := slices.ContainsFunc(append(slices.Clip(n.Tried), n.Delivery), func(id delivery.ID) bool { return slices.Contains(alike, id) })
		isLocal := l.key == t.ledger.key && (isIt || isAlike)
		if isLocal {
			found.markers = append(found.markers, n.Marker)
		}
		if isLocal || t.isFrom(n.WithheldFrom) {
			patterns := t.lacking(stringsOf(n.Withheld))
			rest, _ := source.Without(patterns, t.Dir, []string{string(n.Name)}) // an earlier run has checked them
			found.withheld, found.barred = append(found.withheld, patterns...), found.barred || len(rest) == 0
		}
		if settled := found.of[n.Delivery]; (isIt || isAlike) && l.pathOf(n) != t.path && l.isAsSent(ctx, n, t.advance) {
			settled.twin = max(settled.twin, string(n.Name))
			found.of[n.Delivery] = settled
		}
	})
	return found, nil
}

func (t *try) isFrom(origin disk.Origin) bool { return origin.Known() && origin == t.origin }

// A shelf has the files of deliveries. An outline is much cheaper to get.
type shelf struct {
	files   func(delivery.ID) entries
	outline func(delivery.ID) outline
}

func (t *try) shelf() shelf {
	return shelf{
		func(id delivery.ID) entries { return entriesOf(memo.Files(t.user.Home, id)) },
		func(id delivery.ID) outline {
			t.advance()
			return outlineOf(t.user.Home, id)
		},
	}
}

// findAlike returns those of ids that resemble a card. It leaves out one whose files all went with another card too,
// since that is only what cards have in common, as a folder's template is.
func findAlike(now entries, ids []delivery.ID, s shelf) (alike []delivery.ID) {
	hours, outlines := now.outline(), make([]outline, len(ids))
	for i, id := range ids {
		outlines[i] = s.outline(id)
	}
	for i, id := range ids {
		if !hours.mayResemble(outlines[i]) {
			continue
		}
		files := s.files(id)
		isCommon := func() bool {
			for j, other := range ids {
				if j != i && outlines[i].mayResemble(outlines[j]) {
					if others := s.files(other); shared(files, others) == files.bytes() && !resembles(others, now) {
						return true
					}
				}
			}
			return false
		}
		if resembles(files, now) && !isCommon() {
			alike = append(alike, id)
		}
	}
	return alike
}

// former returns the other paths of a card's kin.
func (found traces) former(kin []version, path string) (paths []string) {
	for _, k := range kin {
		paths = append(paths, found.of[k.id].paths...)
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(paths))), func(other string) bool { return other == path })
}
