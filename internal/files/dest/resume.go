package dest

// Nothing is taken out of the final tree to resume: it may hold the user's own work by now.

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"baton/internal/core/fault"
	"baton/internal/files/dest/guard"
	"baton/internal/files/tree"
)

// survey finds what an earlier run has left in the area, and what it has moved out.
func (d *Dest) survey(ctx context.Context) error {
	ready, readyErr := d.area.has(readyMark)
	sealed, sealedErr := d.area.has(sealedMark)
	hasTop, topErr := d.area.has(d.stagedName(0), movingName(0))
	if err := cmp.Or(readyErr, sealedErr, topErr); err != nil {
		return err
	}
	if d.resumed = ready && hasTop; ready && !hasTop && d.present[0] == alike {
		d.moved = []int{0}
	}
	if !sealed || !hasTop {
		return nil
	}
	staged := d.viewOf(d.stagedTree())
	found, _, err := d.examine(ctx, staged.tree, nil)
	if err != nil {
		return err
	}
	for i := range found {
		if found[i] == absent && found.reachable(d.listing, i) && d.present[i] == alike {
			d.moved = append(d.moved, i)
		}
	}
	// Earlier releases took moved folders back, with all that was in them.
	strays, err := staged.extra(ctx, found.isAlike, d.only)
	if err != nil {
		return err
	}
	var problems tree.Problems
	for _, path := range strays {
		problems.Add(path, "is not in the package")
	}
	if err := problems.Err("the partial data holds files that may be your own"); err != nil {
		return fault.WithHint(err, "move them out of it, and run the same command again")
	}
	return nil
}

// Keep names the ranges that an earlier run has written. It must come before any read or write. If it returns
// true, the check of those ranges should wait until all else is written: they lie in huge files that must be read
// back once they are whole, so one read can serve both purposes.
func (d *Dest) Keep(ranges iter.Seq[Range]) (checkLast bool) {
	s := d.stage
	for r := range ranges {
		s.kept.Add(r)
		for span := range d.layout.Spans(r) {
			if s.borrows(span.Entry) && s.hadBytes[span.Entry] {
				s.own.Add(Range{Off: r.Off + span.From, Length: span.To - span.From})
			}
		}
	}
	if !d.clock.tells {
		return false
	}
	var begun []int
	var missing, readTwice int64
	for _, i := range d.filesThat(func(i int) bool { return !s.inPlace(i) }) {
		all := d.rangeOf(i)
		lacks := s.kept.Lacks(all)
		switch missing += lacks; {
		case !s.hadBytes[i] || lacks == all.Length:
		case lacks == 0:
			s.toCheck = append(s.toCheck, i)
			s.follower.shut(i)
		case !s.guards.Suit(all.Length) && !s.borrows(i):
			begun, readTwice = append(begun, i), readTwice+all.Length-lacks
		}
	}
	if checkLast = readTwice > missing; checkLast {
		s.toCheck = slices.Sorted(slices.Values(append(s.toCheck, begun...)))
	}
	return checkLast
}

// ReadyToCheck must be called before the kept ranges are read for their check, or written again. It takes the
// fingerprints of the whole files, so where fingerprints are reliable, the kept bytes need no other read. It has
// check read what this run has added to those files. A file that fails is left to the commit.
func (d *Dest) ReadyToCheck(ctx context.Context, check Check) error {
	s := d.stage
	unread, err := s.finishFiles(ctx, slices.DeleteFunc(slices.Clone(s.toCheck), func(i int) bool { return !s.isFilled(i) }), true)
	staged := s.viewOf(s.newTree()) // with no handle from before the fingerprints
	defer staged.Close()
	for _, i := range unread {
		if added := s.kept.Gaps(d.rangeOf(i)); len(added) > 0 {
			if wrong, err := check(ctx, staged, added); err != nil || len(wrong) > 0 {
				s.prints[i] = fingerprint{}
			}
		}
	}
	return err
}

// Reread returns how many bytes a [Check] will be asked to read after the moves that are still to come.
func (d *Dest) Reread() int64 {
	if d.Existing() || !d.readsAfterMoves() {
		return 0
	}
	return d.only.Bytes(d.listing)
}

// Unread returns how many bytes a [Check] will be asked to read before the moves, if no other program touches the files. It follows [Dest.Keep] and [Dest.Follow].
func (d *Dest) Unread() (bytes int64) {
	s := d.stage
	for _, i := range d.filesThat(func(i int) bool {
		if s.inPlace(i) {
			return !d.clock.tells && (!d.holds.Possible || guard.MaxHolds == 0)
		}
		_, kept := slices.BinarySearch(s.toCheck, i)
		return !kept && !s.guards.Suit(d.listing.Entries[i].Size) && !s.small.suit(d.listing.Entries[i].Size)
	}) {
		bytes += d.listing.Entries[i].Size
	}
	for _, i := range s.toCheck {
		bytes += s.kept.Lacks(d.rangeOf(i))
	}
	return bytes
}
