package watch

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/core/fault"
	"baton/internal/core/printable"
	"baton/internal/role/account"
	"baton/internal/system/wait"
)

// A Folder is where a watch puts deliveries. It may be a share that stops answering, and nothing can end a system
// call there. So each use has a timeout, and at most one hung call is ever left behind.
type Folder struct {
	shelf
	dir     string
	timeout time.Duration // 0 or less is for ever
	turn    chan struct{}

	replaced atomic.Bool // another folder has appeared there, as when a drive is mounted
}

// OpenFolder locks dir against other watches. The caller closes it.
func OpenFolder(ctx context.Context, dir string, timeout time.Duration, warn func(string)) (*Folder, error) {
	f := &Folder{shelf: &drive{lock: lock{dir: dir, warn: warn}}, dir: dir, timeout: timeout, turn: make(chan struct{}, 1)}
	_, err := f.use(ctx, func(context.Context) (string, error) { f.notice(); return "", f.hold() })
	return f, err
}

// Close gives up the lock, unless the folder does not answer.
func (f *Folder) Close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_, _ = f.use(ctx, func(context.Context) (string, error) { f.release(); return "", nil })
}

// use returns the path that work gives.
func (f *Folder) use(ctx context.Context, work func(context.Context) (string, error)) (string, error) {
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, f.timeout, fault.Later.Errorf("the files at %s do not answer", printable.Text(f.dir)))
		defer cancel()
	}
	select {
	case f.turn <- struct{}{}:
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
	var path string
	var err error
	done := make(chan struct{})
	go func() {
		path, err = work(ctx)
		<-f.turn
		close(done)
	}()
	if err := wait.Until(ctx, done); err != nil {
		return "", err
	}
	return path, err
}

func (f *Folder) inBucket() bool {
	_, is := f.shelf.(prefix)
	return is
}

// notice notes which folder is at the path now. The caller has the turn.
func (f *Folder) notice() {
	if f.isReplaced() {
		f.replaced.Store(true)
	}
}

// follow notices replacements until ctx ends. It runs beside the looks, which a hung share must not hold up.
func (f *Folder) follow(ctx context.Context, every time.Duration) {
	for wait.Sleep(ctx, every) == nil {
		_, _ = f.use(ctx, func(context.Context) (string, error) { f.notice(); return "", nil })
	}
}

// enter returns the place of a delivery that is to be fetched. It does not make the
// folder again, which could fill the disk under a lost mount.
func (f *Folder) enter(ctx context.Context, s account.Status, label string) (string, error) {
	return f.use(ctx, func(ctx context.Context) (string, error) {
		if err := f.hold(); err != nil {
			return "", err
		}
		return f.placeOf(ctx, s, label)
	})
}

// placeOf gives each delivery a place of its own, so that no sender chooses a name in the folder, and two packages
// of one name never meet. The date is local, as lists show it. A place that is already in use stays, although a late
// timestamp or another time zone may move the date of the handoff.
func (f *Folder) placeOf(ctx context.Context, s account.Status, label string) (string, error) {
	suffix := "_" + label
	names, err := f.names(ctx, f.dir)
	for _, name := range names {
		if date, same := strings.CutSuffix(name, suffix); same && len(date) == len(time.DateOnly) {
			return f.join(f.dir, name), nil
		}
	}
	return f.join(f.dir, s.Sent().Local().Format(time.DateOnly)+suffix), err
}

// find returns a delivery's package, which is called name, or "" if it does not have its final name here. It first calls
// tidy with the delivery's place, unless that is nil, and then removes the place if it is empty.
func (f *Folder) find(ctx context.Context, s account.Status, label, name string, tidy func(place string) error) (string, error) {
	return f.use(ctx, func(ctx context.Context) (string, error) {
		f.notice()
		place, err := f.placeOf(ctx, s, label)
		if err != nil {
			return "", err
		}
		var kept error
		if tidy != nil {
			kept = tidy(place)
		}
		names, err := f.names(ctx, place)
		if errors.Is(err, fs.ErrNotExist) {
			return "", kept
		} else if slices.Contains(names, name) {
			return f.join(place, name), kept
		}
		if err == nil && len(names) == 0 && tidy != nil {
			err = f.removeEmpty(place)
		}
		return "", errors.Join(kept, err)
	})
}
