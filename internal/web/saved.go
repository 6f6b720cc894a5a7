package web

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path"
	"path/filepath"
	"slices"

	"baton"
	"baton/internal/files/objectstore"
)

// A saving is what one finished download has put on the disk.
type saving struct {
	out     string
	entries []int           // each with all that is inside it
	lost    map[string]bool // the paths that have since been replaced, with all that is inside them
}

// savings returns what each finished download of a delivery in the list has saved.
func (ts *transfers) savings(id baton.DeliveryID) (all []saving) {
	for _, t := range ts.of(id) {
		if t.State != done || t.Job.Receive == nil {
			continue
		}
		entries := t.Job.Receive.Entries
		if !t.Outcome.Partial {
			entries = []int{0}
		}
		lost := map[string]bool{}
		for _, name := range t.Overwritten {
			lost[string(name)] = true
		}
		all = append(all, saving{string(t.Job.Path), entries, lost})
	}
	return all
}

// mostOverwritten bounds the paths that a row keeps. Beyond it, the whole package counts as replaced.
const mostOverwritten = 1000

// replacedBy returns the paths that the user has let j replace, by name or by an update. since may be nil.
func (ts *transfers) replacedBy(j job, since *changes) (paths [][]byte) {
	changed := cmp.Or(since, new(changes)).changed
	if j.Receive == nil || len(j.Receive.consent.replace)+len(changed) == 0 {
		return nil
	}
	list := ts.keptListing(j.Receive)
	if list == nil {
		return nil
	} else if len(j.Receive.consent.replace)+len(changed) > mostOverwritten || len(list.Entries) == 1 {
		return [][]byte{[]byte(list.Path(0))}
	}
	for _, given := range j.Receive.consent.replace {
		paths = append(paths, []byte(list.Path(given.Entry)))
	}
	for _, inner := range changed {
		paths = append(paths, []byte(path.Join(list.Path(0), inner)))
	}
	return paths
}

// noteOverwritten records the paths that t has replaced, in each finished download of another delivery into the same
// folder.
func (ts *transfers) noteOverwritten(t *transfer, paths [][]byte) {
	for _, other := range ts.list {
		if other.State == done && !other.Sending && other.Delivery != t.Delivery && t.sharesFolder(other) {
			other.Overwritten = slices.Concat(other.Overwritten, paths)
		}
	}
}

func (t *transfer) sharesFolder(other *transfer) bool {
	return bytes.Equal(t.Job.Path, other.Job.Path) || t.Hidden != nil && filepath.Dir(string(t.Hidden)) == filepath.Dir(string(other.Hidden))
}

// saved reports whether a download has saved entry i, and all of it is still there.
func (t *tree) saved(ctx context.Context, i int, savings []saving) bool {
	return slices.ContainsFunc(savings, func(s saving) bool {
		chosen := slices.ContainsFunc(s.entries, func(top int) bool { return top <= i && i < t.spans[top].End })
		return chosen && t.onDisk(ctx, i, s)
	})
}

// onDisk reports whether entry top and all inside it are on disk. It compares only names and sizes; `baton check`
// compares the bytes.
func (t *tree) onDisk(ctx context.Context, top int, s saving) bool {
	for i := top; i < t.spans[top].End; i++ {
		if e := t.Entries[i]; ctx.Err() != nil || !s.holds(t.Path(i), e.Kind == baton.File, e.Size) {
			return false
		}
	}
	return true
}

// holds reports whether an entry that s has saved is still there.
func (s saving) holds(name string, isFile bool, size int64) bool {
	for above := name; above != "."; above = path.Dir(above) {
		if s.lost[above] {
			return false
		}
	}
	if objectstore.IsAddress(s.out) { // only a receive or a check looks there
		return true
	}
	there, _ := lookInto(s.out, func() bool {
		info, err := os.Lstat(filepath.Join(s.out, filepath.FromSlash(name)))
		return err == nil && (!isFile || info.Mode().IsRegular() && info.Size() == size)
	})
	return there
}
