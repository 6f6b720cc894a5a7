package dest

// Nothing is taken out of the final tree to resume: it may hold the user's own work by now.

import (
	"cmp"
	"context"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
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
	staged := &View{d.shape, d.stagedTree()}
	found, err := d.examine(ctx, staged.tree, nil)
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

// copyMovedBack makes the stage of an interrupted merge whole again. The caller checks the copies like all that was kept.
func (d *Dest) copyMovedBack(ctx context.Context) error {
	defer d.final.tree.Release()
	moved, part := make([]bool, len(d.present)), make([]byte, compareBytes)
	for _, i := range d.moved {
		moved[i] = d.resumed
	}
	for i := range d.listing.Entries {
		e := &d.listing.Entries[i]
		if moved[i] = moved[i] || moved[e.Parent]; !moved[i] || e.Kind != listing.File || d.present[i] != alike {
			continue
		}
		for off := int64(0); off < e.Size; off += compareBytes {
			p := part[:min(e.Size-off, compareBytes)]
			if d.final.tree.ReadAt(i, p, off) != nil {
				break // it is fetched, and the commit says what is wrong with the file
			}
			if err := cmp.Or(d.WriteAt(p, d.layout[i]-e.Size+off), context.Cause(ctx)); err != nil {
				return err
			}
		}
	}
	d.moved = nil
	return d.area.clear(sealedMark)
}
