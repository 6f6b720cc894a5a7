package dest

import (
	"context"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/files/tree"
)

// coarsestTime is the step in which FAT keeps a file's time.
const coarsestTime = 2 * time.Second

// TryByTimes is for a caller who has no key yet, and must know whether an [Dest.Existing] tree will be in the way, and
// whether there is room to replace it. Frames of another cut have the same names and sizes, so it goes by their times.
func (d *Dest) TryByTimes(ctx context.Context) error {
	var problems tree.Problems
	refusal, differs := &InTheWay{}, make([]bool, len(d.listing.Entries))
	for i, entry := range d.listing.Entries {
		if !d.Existing() || ctx.Err() != nil {
			return context.Cause(ctx)
		} else if !d.MayKeep(i) {
			continue
		}
		info, err := d.final.tree.Lstat(i)
		if differs[i] = err == nil && info.ModTime().Sub(time.Unix(0, entry.ModTime)).Abs() > coarsestTime; differs[i] && !d.consent.replaces(i) {
			refusal.Entries = append(refusal.Entries, i)
			problems.Add(d.final.tree.Path(i), "has the right size, but another time")
		}
	}
	switch {
	case len(refusal.Entries) > 0:
		refusal.error = fault.WithHint(problems.Err("these may be in the way, and nothing was changed"), "receive into another folder, or replace those that differ with --overwrite")
		return refusal
	case d.update:
		return d.Keep(ctx, func(i int) bool { return !differs[i] })
	case slices.Contains(differs, true):
		return d.Replace(ctx)
	}
	return nil
}
