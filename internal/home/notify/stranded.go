package notify

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/system/disk"
)

// ownerName is the file that says whose hooks an outbox serves.
const ownerName = "owner"

// FirstOpened returns when the outbox in dir was made, or the zero time if it has never been opened.
func FirstOpened(dir string) (time.Time, error) {
	info, err := os.Stat(filepath.Join(dir, lockName)) // which nothing writes to
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, fault.Local.Wrap(err)
	}
	return info.ModTime(), nil
}

// warnOfStranded tells of messages that wait for a kind of hook which this run lacks.
func (o *Outbox) warnOfStranded() error {
	entries, err := os.ReadDir(filepath.Join(o.dir, format))
	for _, entry := range entries {
		if entry.Name() == ledgerName || !entry.IsDir() || slices.ContainsFunc(o.queues, func(q *queue) bool { return q.Kind() == entry.Name() }) {
			continue
		}
		if waiting, _ := numbersIn(filepath.Join(o.dir, format, entry.Name())); len(waiting) > 0 { // the run that has the hook says what is wrong
			o.tracker.Warn(fmt.Sprintf("this run has no %s, and %d of the earlier events wait for one", entry.Name(), len(waiting)))
		}
	}
	return err
}

func (o *Outbox) inheritAll(owner string) error {
	if err := o.own(owner); err != nil {
		o.tracker.Warn(err.Error())
	}
	others, err := os.ReadDir(filepath.Dir(o.dir))
	for _, other := range others {
		if dir := filepath.Join(filepath.Dir(o.dir), other.Name()); other.IsDir() && dir != filepath.Clean(o.dir) {
			for _, q := range o.queues {
				err = errors.Join(err, o.inherit(q, dir, owner))
			}
		}
	}
	return fault.Local.Wrap(err)
}

// HistoriesBeside returns the [Outbox.History] of every subject, for each other outbox of an owner that can be read.
func (o *Outbox) HistoriesBeside(owner string) (all []map[string][]string) {
	others, _ := os.ReadDir(filepath.Dir(o.dir)) // its heir has warned of an error
	for _, other := range others {
		dir := filepath.Join(filepath.Dir(o.dir), other.Name())
		if theirs, _ := disk.ReadFile(filepath.Join(dir, ownerName)); string(theirs) != owner || dir == filepath.Clean(o.dir) {
			continue
		}
		if posted, err := readLedger(filepath.Join(dir, format, ledgerName)); err == nil {
			all = append(all, posted.ids)
		}
	}
	return all
}

func (o *Outbox) own(owner string) error {
	if noted, _ := disk.ReadFile(filepath.Join(o.dir, ownerName)); string(noted) == owner {
		return nil
	}
	return disk.WriteFile(filepath.Join(o.dir, ownerName), []byte(owner), 0o600)
}

func (o *Outbox) inherit(q *queue, dir, owner string) error {
	folder := filepath.Join(dir, format, q.Kind())
	waiting, err := numbersIn(folder)
	if len(waiting) == 0 {
		return err
	}
	if theirs, _ := disk.ReadFile(filepath.Join(dir, ownerName)); string(theirs) != owner {
		o.tracker.Warn(fmt.Sprintf("%d events in %s wait for the %s of a watch on another folder", len(waiting), printable.Text(folder), q.Kind()))
		return nil
	}
	unlock, err := disk.Lock(filepath.Join(dir, lockName), "a watch that takes over its events")
	if _, open := errors.AsType[*disk.LockedError](err); open {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	from, err := openQueue(q.Hook, folder)
	if err != nil {
		return err
	}
	letters, ahead := slices.Clone(from.letters), len(q.letters) == 0 || from.waitsSince().Before(q.waitsSince())
	if ahead { // the newest first, so that a kill leaves the rest ahead of them too
		slices.Reverse(letters)
	}
	for _, l := range letters {
		if err := from.load(l); err != nil {
			return err
		}
		moved := &letter{posting: posting{Message: l.Message, Taken: l.Taken}}
		if ahead {
			q.addFirst(moved)
		} else {
			o.last++
			moved.number = o.last
			q.add(moved)
		}
		if err := q.store(moved); err != nil {
			return err
		}
		if err := from.remove(l); err != nil {
			return err
		}
	}
	return nil
}

// waitsSince returns when the first letter was stored, or the zero time.
func (q *queue) waitsSince() time.Time {
	if len(q.letters) > 0 {
		if info, err := os.Stat(q.letters[0].file); err == nil {
			return info.ModTime()
		}
	}
	return time.Time{}
}
