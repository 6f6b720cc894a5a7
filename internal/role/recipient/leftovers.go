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
		if slices.Contains(dest.StoppedUpdates(filepath.Dir(folder)), folder) {
			lines = append(lines, mixture(filepath.Dir(folder))+"; any `baton receive` into that folder finishes the update")
		} else {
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

// discardParts deletes what interrupted receives of parts have left beside the whole package.
func (r *reception) discardParts() {
	for _, folder := range placesOf(r.Home, r.Delivery).Folders() {
		if folder == r.dest.PartialPath() || !r.isOut(filepath.Dir(folder)) {
			continue
		} else if _, err := os.Lstat(folder); err != nil {
			continue
		}
		if err := dest.DiscardAt(folder); err != nil && !errors.Is(err, dest.ErrBusy) {
			r.Progress.Warn(err.Error())
		}
	}
}
