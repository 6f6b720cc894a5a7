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
	info, err := os.Stat(filepath.Join(dir, lockName)) // nothing writes to this file, so its time is that of its creation
	if errors.Is(err, fs.ErrNotExist) {
		return time.Time{}, nil
	} else if err != nil {
		return time.Time{}, fault.Local.Wrap(err)
	}
	return info.ModTime(), nil
}

// warnOfStranded tells of messages that wait for a kind of hook which this run lacks.
func (o *Outbox) warnOfStranded(entries []entry) {
	seen := map[string]bool{}
	for _, q := range o.queues {
		seen[q.Kind()] = true
	}
	for _, e := range entries {
		for _, kind := range e.For {
			if seen[kind] {
				continue
			}
			seen[kind] = true
			at, _ := o.cursor(kind, o.tracker.Warn) // the run that has the hook says what is wrong
			if waiting := stranded(kind, at.waiting(kind, entries)); waiting > 0 {
				o.tracker.Warn(fmt.Sprintf("this run has no %s, and %d of the earlier events wait for one", kind, waiting))
			}
		}
	}
}

// stranded counts the letters that were posted while a hook of that kind was in use. The others are worth no
// warning, since the user may have given the hook up for good.
func stranded(kind string, letters []*letter) int {
	return len(slices.DeleteFunc(letters, func(l *letter) bool { return !slices.Contains(l.For, kind) }))
}

// beside returns the streams of the other outboxes in the same folder.
func (s stream) beside() (others []stream, _ error) {
	found, err := os.ReadDir(filepath.Dir(s.dir))
	for _, other := range found {
		if other.IsDir() && other.Name() != filepath.Base(s.dir) {
			others = append(others, stream{s.log, filepath.Join(filepath.Dir(s.dir), other.Name())})
		}
	}
	return others, err
}

func (s stream) owner() []byte {
	noted, _ := disk.ReadFile(filepath.Join(s.dir, ownerName))
	return noted
}

func (s stream) isOwnedBy(owner string) bool { return string(s.owner()) == owner }

// ifClosed does work under the stream's lock, unless its outbox is open.
func (s stream) ifClosed(work func() error) error {
	unlock, err := disk.Lock(filepath.Join(s.dir, lockName), "a watch that takes over its events")
	if _, open := errors.AsType[*disk.LockedError](err); open {
		return nil
	} else if err != nil {
		return err
	}
	defer unlock()
	return work()
}

// migrateFamily migrates this outbox and the other outboxes of its owner. The oldest messages go first, since a
// message's position in the log stands for its age.
func (o *Outbox) migrateFamily(owner string) error {
	family, err := o.beside()
	family = slices.DeleteFunc(family, func(s stream) bool {
		_, absent := os.Stat(filepath.Join(s.dir, oldFolder))
		return absent != nil || !s.isOwnedBy(owner)
	})
	family = append(family, o.stream)
	slices.SortFunc(family, func(a, b stream) int { return a.oldSince().Compare(b.oldSince()) })
	for _, s := range family {
		if migrate := func() error { return s.migrate(o.tracker.Warn) }; s == o.stream {
			err = errors.Join(err, migrate())
		} else {
			err = errors.Join(err, s.ifClosed(migrate))
		}
	}
	return err
}

// HistoriesBeside returns the [Outbox.History] of every subject, for each other outbox of an owner that can be read.
func (o *Outbox) HistoriesBeside(owner string) (all []map[string][]string) {
	others, _ := o.beside() // OpenAsHeir has already warned of an error
	for _, other := range others {
		if !other.isOwnedBy(owner) {
			continue
		}
		if entries, err := other.read(); err == nil {
			all = append(all, historiesOf(entries))
		}
	}
	return all
}

func (o *Outbox) inheritAll(owner string) error {
	if byHand := len(o.queues) == 0 && len(o.absent) > 0; !byHand && !o.isOwnedBy(owner) {
		if err := disk.WriteFile(filepath.Join(o.dir, ownerName), []byte(owner), 0o600); err != nil {
			o.tracker.Warn(err.Error())
		}
	}
	others, err := o.beside()
	for _, other := range others {
		for _, q := range o.queues {
			left, unread := o.waitingIn(other, q.Hook)
			unmigrated, _ := oldFiles(filepath.Join(other.dir, oldFolder, q.Kind()))
			if len(left.letters)+len(unmigrated) == 0 {
				err = errors.Join(err, unread)
			} else if other.isOwnedBy(owner) || string(left.past.Owner) == owner {
				err = errors.Join(err, other.ifClosed(func() error { return o.inherit(q, other) }))
			} else if count := stranded(q.Kind(), left.letters) + len(unmigrated); count > 0 {
				o.tracker.Warn(fmt.Sprintf("%d events of %s wait for the %s of a watch on another folder", count, printable.Text(other.dir), q.Kind()))
			}
		}
	}
	return fault.Local.Wrap(err)
}

// A backlog is what waits for a hook in another stream.
type backlog struct {
	letters []*letter
	past    cursor // the hook's cursor once it is past them all
	name    string // of that cursor
}

func (o *Outbox) waitingIn(other stream, hook Hook) (backlog, error) {
	at, name, err := other.cursorFor(hook, o.tracker.Warn)
	if err != nil {
		return backlog{}, err
	}
	entries, err := other.read()
	past := cursor{Through: max(at.Through, lastNumber(entries)), Target: at.Target, Owner: at.Owner}
	return backlog{at.waiting(hook.Kind(), entries), past, name}, err
}

// inherit copies what waits in a closed stream into this one, and then moves the other's cursor past it.
func (o *Outbox) inherit(q *queue, from stream) error {
	left, err := o.waitingIn(from, q.Hook)
	if err != nil {
		return err
	}
	for _, l := range left.letters {
		if !slices.ContainsFunc(q.letters, func(own *letter) bool { return own.age == l.age }) { // a run that was killed may have copied it already
			o.enter(entry{For: []string{q.Kind()}, Message: l.Message, Origin: l.age, Taken: l.Taken, age: l.age})
		}
	}
	if err := o.save(); err != nil {
		return err
	}
	return from.setCursor(left.name, left.past)
}
