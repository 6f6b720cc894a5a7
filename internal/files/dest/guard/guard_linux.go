package guard

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/system/disk"
)

const (
	// maxGuards is more than the large files that a download has begun and not ended. Each pins an inode and takes two descriptors.
	maxGuards = 256
	// writes are the events of a change. One through a memory map has none, but its file is closed in the end.
	// A watch ends with its first event, so the queue stays short with nobody reading it.
	writes = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_ONESHOT
)

// A sentry guards files with inotify, which does not say who wrote. But inotify can leave out what is done through
// a name that has been deleted. So baton writes through such a name, and any event comes from another writer, even
// within this process. A program can reach that name through /proc or by the file's number. So baton keeps its own
// handles open, and the folder's watch reports any writer that closes the file under that name.
type sentry struct {
	leastBytes int64
	most       int
	events     int
	names      *os.File // the folder for those names

	mu     sync.Mutex
	quiet  map[int]bool   // the watches that have had no event
	hidden map[string]int // the watches by those names, until baton closes its own handles
}

// newSentry returns nil if there can be none. A small file costs less to read from the cache than to guard.
func newSentry(c Config) *sentry {
	var limit unix.Rlimit
	if !c.HasLarge || unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || c.Root.MkdirAll(c.Names, 0o700) != nil {
		return nil
	}
	names, err := c.Root.Open(c.Names)
	if err != nil {
		return nil
	}
	events, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		_ = names.Close()
		return nil
	}
	if _, err := unix.InotifyAddWatch(events, disk.PathOf(names), unix.IN_CLOSE_WRITE); err != nil {
		_, _ = names.Close(), unix.Close(events)
		return nil
	}
	return &sentry{leastBytes: c.LargeBytes, most: int(min(maxGuards, limit.Cur/16)), events: events, names: names, quiet: map[int]bool{}, hidden: map[string]int{}}
}

// hardLink gives f another name, and opens that.
func (w *sentry) hardLink(f *os.File, name string) (*os.File, error) {
	folder := int(w.names.Fd())
	if err := unix.Linkat(unix.AT_FDCWD, disk.PathOf(f), folder, name, unix.AT_SYMLINK_FOLLOW); err != nil {
		return nil, err
	}
	fd, err := unix.Openat(folder, name, unix.O_RDONLY|unix.O_CLOEXEC|unix.O_LARGEFILE|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, errors.Join(err, w.unlink(name))
	}
	return os.NewFile(uintptr(fd), f.Name()), nil
}

func (w *sentry) unlink(name string) error { return unix.Unlinkat(int(w.names.Fd()), name, 0) }

func (w *sentry) start(f *os.File) (*guard, error) {
	hiddenName, frontName := rand.Text(), rand.Text()
	hidden, err := w.hardLink(f, hiddenName)
	if err != nil {
		return nil, err
	}
	// An NFS server opens a file by its number, and Linux then takes the newest name in its cache. That must not be the deleted one.
	front, linkErr := w.hardLink(f, frontName)
	g, unlinkErr := &guard{file: hidden, front: front, frontName: frontName, hiddenName: hiddenName, writers: map[int]*os.File{}}, w.unlink(hiddenName)
	w.mu.Lock()
	// Another program that would hide in the same way must make a hard link, which changes an attribute.
	g.watch, err = unix.InotifyAddWatch(w.events, disk.PathOf(g.file), writes|unix.IN_ATTRIB|unix.IN_EXCL_UNLINK)
	w.quiet[g.watch], w.hidden[hiddenName] = true, g.watch
	w.mu.Unlock()
	if err := cmp.Or(linkErr, unlinkErr, err, disk.CheckNoWriter(g.file)); err != nil {
		w.end(g)
		return nil, errors.Join(err, g.file.Close())
	}
	return g, nil
}

// open returns a handle whose writes count as baton's.
func (g *guard) open(flag int) (*os.File, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.writers[flag] == nil {
		f, err := os.OpenFile(disk.PathOf(g.file), os.O_RDWR|flag, 0)
		if err != nil {
			return nil, err
		}
		g.writers[flag] = f
	}
	fd, err := unix.FcntlInt(g.writers[flag].Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), g.file.Name()), nil
}

// closeWriters closes baton's last handles for writing, whose events count for nothing.
func (w *sentry) closeWriters(g *guard) {
	w.mu.Lock()
	w.readEvents()
	delete(w.hidden, g.hiddenName)
	w.mu.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, f := range g.writers {
		_ = f.Close() // only a sync vouches for writes
	}
	clear(g.writers)
}

// rest is called once baton's handles for writing are closed, and lets baton set the file's attributes. From then
// on no name hides a write.
func (w *sentry) rest(g *guard, _ time.Time) {
	w.closeWriters(g)
	if watch, _ := unix.InotifyAddWatch(w.events, disk.PathOf(g.file), writes); watch != g.watch { // the old watch has had its event
		w.end(g)
		g.watch = watch
	}
	w.dropFront(g)
}

func (w *sentry) dropFront(g *guard) {
	if g.front != nil {
		_ = errors.Join(w.unlink(g.frontName), g.front.Close()) // a name that stays goes with the area
		g.front = nil
	}
}

// vouch reports whether nobody else has written to the file. It checks for open writers first: a writer that has
// closed the file has left its event by then.
func (w *sentry) vouch(g *guard) bool {
	alone := disk.CheckNoWriter(g.file) == nil
	w.mu.Lock()
	defer w.mu.Unlock()
	w.readEvents()
	return alone && w.quiet[g.watch]
}

// readEvents empties the queue into w.quiet. The caller holds w.mu.
func (w *sentry) readEvents() {
	for room := make([]byte, 4096); ; {
		n, err := unix.Read(w.events, room)
		if err != nil {
			if !errors.Is(err, unix.EAGAIN) {
				clear(w.quiet)
			}
			return
		}
		for rest := room[:n]; len(rest) > 0; {
			watch, mask, end := binary.NativeEndian.Uint32(rest), binary.NativeEndian.Uint32(rest[4:]), unix.SizeofInotifyEvent+binary.NativeEndian.Uint32(rest[12:])
			if delete(w.quiet, int(watch)); mask&unix.IN_Q_OVERFLOW != 0 {
				clear(w.quiet)
			}
			if hidden, is := w.hidden[unix.ByteSliceToString(rest[unix.SizeofInotifyEvent:end])]; is {
				delete(w.quiet, hidden)
			}
			rest = rest[end:]
		}
	}
}

func (w *sentry) end(g *guard) {
	w.closeWriters(g)
	w.dropFront(g)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.quiet, g.watch)
	_, _ = unix.InotifyRmWatch(w.events, uint32(g.watch)) // it may have ended by itself
}

func (w *sentry) close() {
	_ = w.names.Close()
	_ = unix.Close(w.events)
}
