package recipient

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/files/dest"
	"baton/internal/home"
	"baton/internal/system/progress"
)

// Leftovers returns a line for the user on each hidden folder that holds partial
// data of a delivery.
func Leftovers(h *home.Home, id delivery.ID) (lines []string) {
	for _, folder := range PartialPaths(h, id) {
		if dest.HalfMerged(folder) {
			lines = append(lines, mixture(filepath.Dir(folder)))
		}
		switch {
		case slices.Contains(dest.StoppedUpdates(filepath.Dir(folder)), folder):
			lines = append(lines, mixture(filepath.Dir(folder))+"; any `baton receive` into that folder finishes the update")
		case slices.Contains(dest.UpdatesToFinish(filepath.Dir(folder)), folder):
			lines = append(lines, "the hidden folder "+printable.Text(folder)+" may have files that an update has removed; any `baton receive` into the folder around it brings them out")
		default:
			lines = append(lines, "what had arrived is in the hidden folder "+printable.Text(folder)+", which can be deleted")
		}
	}
	return lines
}

func mixture(out string) string {
	return "a receive was stopped while it moved its files into " + printable.Text(out) + ", so some there are new and some are not"
}

// FinishUpdates finishes the updates in out that were stopped among their moves. It calls no node, since their
// deliveries may have ended.
func FinishUpdates(ctx context.Context, out string, tracker *progress.Tracker) {
	if len(dest.UpdatesToFinish(out)) > 0 {
		defer (&session{Options: Options{Out: out, Progress: tracker}}).localPhase(ctx, "finishing an update")()
		dest.FinishUpdates(ctx, out, tracker.Warn, tracker.Wait)
	}
}

// PartialPaths returns the hidden folders that hold partial data of a delivery.
func PartialPaths(h *home.Home, id delivery.ID) []string { return placesOf(h, id).Remaining() }

// nameLeftovers adds the [Leftovers] to an error that no rerun is likely to cure.
func (s *session) nameLeftovers(cause error) error {
	if fault.NotFound.Has(cause) && s.published != "" { // the files are the user's by now
		cause = fmt.Errorf("%w\nthe files had their final name by then, and stay at %s with no receipt", cause, printable.Text(s.published))
	} else if fault.NotFound.Has(cause) && s.halfMerged {
		cause = fmt.Errorf("%w\n%s", cause, mixture(s.Out))
	}
	if fault.NotFound.Has(cause) || fault.Integrity.Has(cause) {
		for _, line := range Leftovers(s.Home, s.Delivery) {
			cause = fmt.Errorf("%w\n%s", cause, line)
		}
	}
	return cause
}

// discardOutdated deletes what interrupted receives have left beside the whole package: those of its parts, and those
// of the earlier versions whose place it has taken. A stopped update or merge stays, since it may hold the user's files.
func (r *reception) discardOutdated() {
	r.discardBeside(r.Delivery, func(folder string) bool { return folder == r.dest.PartialPath() })
	for _, e := range r.earlier {
		if e.Listing.Name == r.pkg.listing.Name {
			r.discardBeside(e.ID, func(folder string) bool {
				return dest.HalfMerged(folder) || slices.Contains(dest.UpdatesToFinish(filepath.Dir(folder)), folder)
			})
		}
	}
}

// discardBeside deletes a delivery's hidden folders in the destination, except those that are to stay.
func (r *reception) discardBeside(id delivery.ID, stays func(folder string) bool) {
	for _, folder := range placesOf(r.Home, id).Folders() {
		if !r.isOut(filepath.Dir(folder)) {
			continue
		} else if _, err := os.Lstat(folder); err != nil || stays(folder) {
			continue
		}
		if err := dest.DiscardAt(folder); err != nil && !errors.Is(err, dest.ErrBusy) {
			r.Progress.Warn(err.Error())
		}
	}
}
