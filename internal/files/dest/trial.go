package dest

import (
	"cmp"
	"context"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// Try fails where a receive would fail on dir, as far as that shows without the package's bytes. It leaves no data
// there. A file of the right size counts as different unless it also has the package's time, as a received file
// has.
func Try(ctx context.Context, dir string, l *listing.Listing, opts Options) error {
	d, err := Open(ctx, dir, l, opts)
	if err != nil {
		return err
	} else if d.resumed { // the partial data is that of a receive, which has passed these checks
		return d.Close()
	}
	err = d.tryByTimes(ctx)
	return cmp.Or(err, fault.Local.Wrap(d.Discard()))
}

func (d *Dest) tryByTimes(ctx context.Context) error {
	var problems tree.Problems
	refusal, differs := &InTheWay{}, false
	for i, entry := range d.listing.Entries {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		} else if !d.present.isAlike(i) || entry.Size == 0 {
			continue
		}
		info, err := d.final.tree.Lstat(i)
		if err != nil {
			return tree.Failure("examine", d.final.tree.Path(i), err)
		} else if info.ModTime().Sub(time.Unix(0, entry.ModTime)).Abs() <= timeSlack {
			continue
		}
		if differs = true; !d.consent.names(i) {
			refusal.Entries = append(refusal.Entries, i)
			problems.Add(d.final.tree.Path(i), "has the right size, but another time")
		}
	}
	if len(refusal.Entries) > 0 {
		refusal.error = fault.WithHint(problems.Err("these may be in the way, and nothing was changed"), "receive into another folder, or replace those that differ with --overwrite")
		return d.stamped(ctx, refusal)
	} else if differs && d.Existing() {
		return d.Replace(ctx) // which needs room
	}
	return nil
}
