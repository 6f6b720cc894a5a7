package queue

// The queue is a folder in the home. Each member keeps a notice there, and holds a lock for as long as it lives. None
// of that has to outlast a power cut, so only the saved limit is synced.

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/pace"
	"baton/internal/home"
	"baton/internal/system/disk"
)

const (
	noticeSuffix = ".member.1"
	firstFile    = "first.1"
	limitFile    = "limit.1"
	// A member with tickets rewrites its notice after beatEvery. The tickets of one that has not for silentAfter, such
	// as a stopped process, count for nothing.
	beatEvery, silentAfter = 5 * time.Second, 20 * time.Second
)

// A Board is a home's queue, which all its networks share.
type Board struct{ dir string }

// Of returns the queue of a home. It creates nothing.
func Of(h *home.Home) Board { return Board{(&home.Home{Dir: h.Root()}).WorkPath("queue", "1")} }

func (b Board) path(name string) string { return filepath.Join(b.dir, name) }

func readJSON[T any](path string) (value T, _ error) {
	data, err := disk.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &value)
	}
	return value, err
}

func (b Board) save(name string, data []byte, err error) error {
	if err == nil {
		err = disk.MkdirAll(b.dir, 0o700)
	}
	if err == nil {
		err = disk.WriteFile(b.path(name), data, 0o600)
	}
	return fault.Local.Wrap(err)
}

// A view is what the board shows at one moment.
type view struct {
	members  []*notice
	promoted map[string]time.Time
	saved    pace.Limit
}

// read leaves out the member called except, and what it can't read: trouble with the home must stop no transfer. It
// deletes the files of members that have ended.
func (b Board) read(except string, now time.Time) (v view) {
	entries, _ := os.ReadDir(b.dir)
	for _, e := range entries {
		name, isNotice := strings.CutSuffix(e.Name(), noticeSuffix)
		switch {
		case e.Name() == firstFile:
			v.promoted, _ = readJSON[map[string]time.Time](b.path(firstFile))
		case e.Name() == limitFile:
			v.saved, _ = readJSON[pace.Limit](b.path(limitFile))
		case !isNotice || name == except:
		case disk.CheckUnlocked(b.lockOf(name)) == nil:
			b.remove(name)
		default:
			if n, err := readJSON[notice](b.path(e.Name())); err == nil {
				if now.Sub(n.Written).Abs() > silentAfter {
					n.Tickets = nil
				}
				v.members = append(v.members, &n)
			}
		}
	}
	return v
}

func (b Board) lockOf(member string) string { return b.path(member + ".lock") }

func (b Board) remove(member string) {
	entries, _ := os.ReadDir(b.dir)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), member+".") {
			_ = os.Remove(b.path(e.Name())) // or else a later reader does
		}
	}
}

// rate returns the strictest of the limits that apply now.
func (v view) rate(now time.Time) int64 {
	rate := v.saved.At(now)
	for _, m := range v.members {
		rate = pace.Least(rate, m.Limit.At(now))
	}
	return rate
}

// A Line is one transfer in a [Listing].
type Line struct {
	Entry
	ID, Who        string
	Running, First bool
}

// A Listing is the queue in its order.
type Listing struct {
	Lines []Line
	Saved pace.Limit // see [Board.SetLimit]
	Rate  int64      // the limit now, which a member may have made stricter
}

// List returns the queue as it is now.
func (b Board) List() Listing {
	now := time.Now()
	v := b.read("", now)
	l := Listing{Saved: v.saved, Rate: v.rate(now)}
	for _, p := range arrange(v.members, v.promoted, now) {
		l.Lines = append(l.Lines, Line{p.Entry, p.ID, p.member.Who, p.runs, !p.front.IsZero()})
	}
	return l
}

// PutFirst has the transfer with this id run before all that are in the queue now, which pause meanwhile.
func (b Board) PutFirst(id string) error {
	now, promoted := time.Now(), map[string]time.Time{}
	v := b.read("", now)
	all := arrange(v.members, v.promoted, now)
	if !slices.ContainsFunc(all, func(p place) bool { return p.ID == id }) {
		return fault.NotFound.Errorf("that transfer is no longer in the queue")
	}
	for _, p := range all {
		if when, has := v.promoted[p.ID]; has {
			promoted[p.ID] = when
		}
	}
	if promoted[id] = now; !now.After(all[0].front) {
		promoted[id] = all[0].front.Add(1)
	}
	data, err := json.Marshal(promoted)
	return b.save(firstFile, data, err)
}

// SetLimit saves a limit for all that the queue runs from now on.
func (b Board) SetLimit(limit pace.Limit) error {
	if err := limit.Check(); err != nil {
		return err
	} else if limit.IsZero() {
		if err := os.Remove(b.path(limitFile)); !errors.Is(err, fs.ErrNotExist) {
			return fault.Local.Wrap(err)
		}
		return nil
	}
	data, err := json.Marshal(limit)
	return b.save(limitFile, data, err)
}
