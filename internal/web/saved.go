package web

import (
	"context"
	"os"
	"path/filepath"
	"slices"

	"baton"
)

// A saving is what one finished download has put on the disk.
type saving struct {
	out     string
	entries []int // each with all that is inside it
}

// savings returns those of a delivery's listed downloads.
func (ts *transfers) savings(id baton.DeliveryID) (all []saving) {
	for _, t := range ts.of(id) {
		if t.State != done || t.Job.Receive == nil {
			continue
		}
		entries := t.Job.Receive.Entries
		if !t.Outcome.Partial {
			entries = []int{0}
		}
		all = append(all, saving{string(t.Job.Path), entries})
	}
	return all
}

// saved reports whether a download has saved entry i, and all of it is still there.
func (t *tree) saved(ctx context.Context, i int, savings []saving) bool {
	return slices.ContainsFunc(savings, func(s saving) bool {
		chosen := slices.ContainsFunc(s.entries, func(top int) bool { return top <= i && i < t.spans[top].End })
		return chosen && t.onDisk(ctx, i, s.out)
	})
}

// onDisk goes by names and sizes. To compare the bytes is the work of `baton check`.
func (t *tree) onDisk(ctx context.Context, top int, out string) bool {
	for i := top; i < t.spans[top].End; i++ {
		e := t.Entries[i]
		info, err := os.Lstat(filepath.Join(out, filepath.FromSlash(t.Path(i))))
		if err != nil || ctx.Err() != nil || e.Kind == baton.File && (!info.Mode().IsRegular() || info.Size() != e.Size) {
			return false
		}
	}
	return true
}
