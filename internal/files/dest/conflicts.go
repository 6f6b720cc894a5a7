package dest

import (
	"context"
	"errors"
	"fmt"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/core/printable"
	"baton/internal/files/tree"
)

const overwriteHint = "receive into another folder, move these away, or replace them with --overwrite"

const fewDoubts = 5

// refuseConflicts lists everything in the way that may not be replaced. Before
// the content is here, a file of the right size is no reason to refuse, but a
// few are named beside those that are: one may be the next. Many would bury those.
func (d *Dest) refuseConflicts(ctx context.Context, found findings, uncompared bool) error {
	var problems, doubts tree.Problems
	for i, f := range found {
		if f == isFullFolder || f >= otherContent && !d.overwrite {
			problems.Add(d.final.tree.Path(i), f.describe(&d.listing.Entries[i]))
		}
	}
	err := problems.Err("these are in the way, and nothing was changed")
	if err == nil {
		return d.refuseStrangers(ctx, found)
	}
	doubtful := 0
	for i, f := range found {
		if f == alike && d.listing.Entries[i].Size > 0 && uncompared && !d.overwrite {
			doubts.Add(d.final.tree.Path(i), "has the right size")
			doubtful++
		}
	}
	if doubtful > fewDoubts {
		return fault.WithHint(fmt.Errorf("%w\n%d other files have the right size, and their content is not compared yet", err, doubtful), overwriteHint)
	}
	return fault.WithHint(errors.Join(err, doubts.Err("these are in the way too if their content differs")), overwriteHint)
}

// refuseStrangers keeps a package from adding files to a folder that is
// something else by the same name. The sender picks that name, and it could
// be ".ssh", or last week's "reel1".
func (d *Dest) refuseStrangers(ctx context.Context, found findings) error {
	if d.overwrite || found[0] != alike || d.listing.Entries[0].Kind != listing.Folder || found.complete() {
		return nil
	}
	extra, err := d.final.extra(ctx, func(folder int) bool { return found[folder] == alike })
	if err != nil || len(extra) == 0 {
		return err
	}
	err = fault.Local.Errorf("%s is in the way: it holds files that are not in the package, such as %s",
		printable.Text(d.final.tree.Path(0)), printable.Text(extra[0]))
	return fault.WithHint(err, "receive into another folder, or add the package to this one with --overwrite")
}
