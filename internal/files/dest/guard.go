package dest

import (
	"io/fs"
	"os"
	"sync"

	"baton/internal/files/tree"
)

// A guard shows that a staged file has had no writer but this receive, so that it need not be read back.
// It begins before the run's first use of the file. Each system has its own kind.
type guard struct {
	file       *os.File // stays open as long as the guard lasts
	watch      int      // on Linux
	front      *os.File // on Linux, a further hard link to the file, until baton's writes are over
	frontName  string
	hiddenName string // on Linux, the deleted name through which baton writes

	mu      sync.Mutex
	writers map[int]*os.File // on Linux, baton's handles by their flags, until its writes are over
}

// guards holds the guards of a stage. A file that has no guard is read back. It is safe for concurrent use.
type guards struct {
	sentry *sentry // nil if the file system has no guards

	mu      sync.Mutex
	byEntry map[int]*guard
}

// suit reports whether a file of that size gets a guard, if all goes well.
func (g *guards) suit(size int64) bool { return g.sentry != nil && size >= g.sentry.leastBytes }

// start tries to guard entry i of t, which must have no handle for writing.
func (g *guards) start(t *tree.Tree, i int) {
	g.mu.Lock()
	full := len(g.byEntry) >= g.sentry.most
	g.mu.Unlock()
	if full {
		return
	}
	f, err := t.Open(i)
	if err != nil {
		return
	}
	defer f.Close()
	if started, err := g.sentry.start(f); err == nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.byEntry[i] = started
	}
}

// of returns entry i's guard, or nil.
func (g *guards) of(i int) *guard {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byEntry[i]
}

// vouch reports whether info describes the file that entry i's guard has kept, and nobody else has written to that so far.
func (g *guards) vouch(i int, info fs.FileInfo) bool {
	held := g.of(i)
	if held == nil {
		return false
	}
	guarded, err := held.file.Stat()
	return err == nil && os.SameFile(guarded, info) && g.sentry.vouch(held)
}

func (g *guards) drop(i int) {
	g.mu.Lock()
	held := g.byEntry[i]
	delete(g.byEntry, i)
	g.mu.Unlock()
	if held != nil {
		g.sentry.end(held)
		_ = held.file.Close() // only a sync vouches for writes
	}
}

// release must not overlap with any call.
func (g *guards) release() {
	for i := range g.byEntry {
		g.drop(i)
	}
	if g.sentry != nil {
		g.sentry.close()
		g.sentry = nil
	}
}

// holds keep writers out of files under the final name, where the system can, so that one read is enough.
type holds struct {
	possible bool

	mu    sync.Mutex
	files []*os.File
}

// add reports whether entry i of t can't change from now on.
func (h *holds) add(t *tree.Tree, i int) bool {
	h.mu.Lock()
	room := h.possible && len(h.files) < maxHolds
	h.mu.Unlock()
	return room && t.At(i, func(parent tree.Parent, name string) error {
		return withFile(parent, name, tree.ReadOnly, func(f *os.File) error {
			held, err := hold(f)
			if err == nil {
				h.mu.Lock()
				defer h.mu.Unlock()
				h.files = append(h.files, held)
			}
			return err
		})
	}) == nil
}

func (h *holds) release() {
	for _, f := range h.files {
		_ = f.Close() // it was not even read
	}
	h.files = nil
}
