package web

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"baton/internal/core/delivery"
	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/dest"
	"baton/internal/files/objectstore"
	"baton/internal/home"
	"baton/internal/home/memo"
	"baton/internal/system/disk"
)

// Downloads of the same files into one folder share their partial data. The data belongs to the newest of their rows,
// and only that row offers to delete it.

// keptListing returns the file list of a receive, or nil if the home has none yet.
func (ts *transfers) keptListing(r *receiveJob) *listing.Listing {
	kept, err := memo.Open(&home.Home{Dir: ts.user.dir}, delivery.ID(r.Delivery))
	if err != nil {
		return nil
	}
	list, err := listing.Decode(kept.Listing())
	if err != nil {
		return nil
	}
	return list
}

// locate returns the real path of the hidden folder that j would use. The path is nil for a send, and for a receive
// whose file list has not been read, which has no such folder yet.
func (ts *transfers) locate(j job) (hidden []byte, answered bool) {
	if j.Receive == nil {
		return nil, true
	}
	list := ts.keptListing(j.Receive)
	if list == nil {
		return nil, true
	}
	only, badChoice := list.Select(nil, j.Receive.Entries...)
	if badChoice != nil {
		return nil, true
	}
	name := dest.PartialName(list, dest.Options{Tag: j.Receive.Delivery.String(), Only: only})
	if objectstore.IsAddress(string(j.Path)) { // it only stands for the unfinished uploads there
		return []byte(objectstore.Join(string(j.Path), j.Receive.Delivery.String())), true
	}
	return lookInto(string(j.Path), func() []byte {
		out, _, err := disk.Locate(string(j.Path))
		if err != nil {
			return nil
		}
		return []byte(filepath.Join(out, name))
	})
}

// hasData is like [mayExist], for j's hidden folder. It returns presumed while the file system does not answer.
func (ts *transfers) hasData(j job, hidden []byte, presumed bool) bool {
	if hidden == nil {
		return false
	} else if objectstore.IsAddress(string(j.Path)) {
		return ts.user.client().HasPartial(j.Receive.Delivery, string(j.Path))
	} else if has, answered := lookInto(string(j.Path), func() bool { return mayExist(hidden) }); answered {
		return has
	}
	return presumed
}

// mayExist reports whether a hidden folder exists, or can't be examined.
func mayExist(hidden []byte) bool {
	_, err := os.Lstat(string(hidden))
	return !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

func (t *transfer) sharesData(other *transfer) bool {
	return t != other && t.Hidden != nil && bytes.Equal(t.Hidden, other.Hidden)
}

// takeOver gives t the partial data of other rows, and drops the rows that were listed only because of that data.
func (ts *transfers) takeOver(t *transfer) {
	ts.drop(func(other *transfer) bool { return t.sharesData(other) && other.State.final() && other.State != done })
	for _, other := range ts.list {
		other.Leftover = other.Leftover && !t.sharesData(other)
	}
}

// mayOwnData reports whether partial data in t's hidden folder would be t's to delete.
func (ts *transfers) mayOwnData(t *transfer) bool {
	return !t.Sending && t.State != done && !t.State.active() && !slices.ContainsFunc(ts.list, func(other *transfer) bool {
		return t.sharesData(other) && (other.State.active() || other.State != done && other.Number > t.Number)
	})
}

// findLeftovers checks on disk which rows have partial data, since the user or another program may have changed it.
func (ts *transfers) findLeftovers() {
	looked := map[*transfer]*transfer{} // a copy of each row, which takes the findings
	ts.mu.Lock()
	for _, t := range ts.list {
		if ts.mayOwnData(t) {
			looked[t] = new(*t)
		}
	}
	ts.mu.Unlock()
	var looks sync.WaitGroup // in parallel, so that all rows on a hung share cost one timeout
	for _, found := range looked {
		if found.Hidden == nil {
			found.Hidden, _ = ts.locate(found.Job)
		}
		looks.Go(func() { found.Leftover = ts.hasData(found.Job, found.Hidden, found.Leftover) })
	}
	looks.Wait()
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for _, t := range slices.Clone(ts.list) {
		has := t.Leftover
		if found := looked[t]; found != nil && found.runs == t.runs {
			t.Hidden, has = found.Hidden, found.Leftover
		}
		if has = has && ts.mayOwnData(t); has == t.Leftover {
			continue
		}
		if t.Leftover = has; t.State == replaced { // such a row is listed only because of its data
			ts.end(t, replaced)
		}
		ts.announce()
	}
}

// discard deletes a row's partial data, and the row.
func (ts *transfers) discard(number int) error {
	ts.mu.Lock()
	t, err := ts.find(number)
	if err != nil {
		ts.mu.Unlock()
		return err
	}
	owner, hidden, j := ts.mayOwnData(t), t.Hidden, t.Job
	ts.mu.Unlock()
	if !owner {
		return fault.Usage.Errorf("another download in the list now uses that data")
	}
	if objectstore.IsAddress(string(j.Path)) {
		err = ts.user.client().DiscardPartial(j.Receive.Delivery, string(j.Path))
	} else if mayExist(hidden) {
		err = dest.DiscardAt(string(hidden))
	}
	if err != nil {
		return err
	}
	return ts.update(func() (*transfer, error) {
		ts.drop(func(other *transfer) bool { return other == t && t.State != running })
		for _, other := range ts.list {
			if t.sharesData(other) && other.State.idle() {
				other.Done = 0
			}
		}
		return t, nil
	})
}
