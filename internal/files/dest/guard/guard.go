// Package guard watches files for other writers, or keeps those out, as far as the system allows. A file for which
// that has worked need not be read back.
package guard

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"time"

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

// A Config describes the files of a [Set].
type Config struct {
	Root       *os.Root // on their file system
	Names      string   // a folder in Root, which the guards may make and put names in
	Entries    int
	LargeBytes int64 // a smaller file is guarded only where that is cheap
	HasLarge   bool  // some file has that size
}

// A Set holds the guards of a tree's files, by entry. The zero value guards nothing. It is safe for concurrent use.
type Set struct {
	sentry *sentry // nil if the file system has no guards

	mu      sync.Mutex
	byEntry map[int]*guard
}

// Begin lets g guard files, if it can. Their file system must have no writer but this system.
func (g *Set) Begin(c Config) { g.sentry, g.byEntry = newSentry(c), map[int]*guard{} }

// Limit lowers the number of files that have a guard at one time. It must come right after [Set.Begin].
func (g *Set) Limit(files int) {
	if g.sentry != nil {
		g.sentry.most = min(g.sentry.most, files)
	}
}

// Suit reports whether a file of that size gets a guard, if all goes well.
func (g *Set) Suit(size int64) bool { return g.sentry != nil && size >= g.sentry.leastBytes }

// Start tries to guard entry i of t, which must have no handle for writing.
func (g *Set) Start(t *tree.Tree, i int) {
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
func (g *Set) of(i int) *guard {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.byEntry[i]
}

// Has reports whether entry i has a guard.
func (g *Set) Has(i int) bool { return g.of(i) != nil }

// File returns the open file that entry i's guard keeps, or nil. The caller must not close it.
func (g *Set) File(i int) *os.File {
	if held := g.of(i); held != nil {
		return held.file
	}
	return nil
}

// Open returns a handle for the writes to entry i that count as the caller's own, if that entry has a guard.
func (g *Set) Open(i, flag int) (_ *os.File, guarded bool, _ error) {
	held := g.of(i)
	if held == nil {
		return nil, false, nil
	}
	f, err := held.open(flag)
	return f, true, err
}

// Rest says that the caller has closed its handles for writing to entry i, and is about to give it that time.
func (g *Set) Rest(i int, modTime time.Time) {
	if held := g.of(i); held != nil {
		g.sentry.rest(held, modTime)
	}
}

// Vouch reports whether info describes the file that entry i's guard has kept, and nobody else has written to that so far.
func (g *Set) Vouch(i int, info fs.FileInfo) bool {
	held := g.of(i)
	if held == nil {
		return false
	}
	guarded, err := held.file.Stat()
	return err == nil && os.SameFile(guarded, info) && g.sentry.vouch(held)
}

// Drop ends entry i's guard, if it has one.
func (g *Set) Drop(i int) {
	g.mu.Lock()
	held := g.byEntry[i]
	delete(g.byEntry, i)
	g.mu.Unlock()
	if held != nil {
		g.sentry.end(held)
		_ = held.file.Close() // only a sync vouches for writes
	}
}

// Release ends all guards. It must not overlap with any call.
func (g *Set) Release() {
	for i := range g.byEntry {
		g.Drop(i)
	}
	if g.sentry != nil {
		g.sentry.close()
		g.sentry = nil
	}
}

// Holds keep writers out of files under the final name, where the system can, so that one read is enough.
type Holds struct {
	Possible bool // on their file system

	mu    sync.Mutex
	files []*os.File
}

// Add reports whether entry i of t can't change from now on.
func (h *Holds) Add(t *tree.Tree, i int) bool {
	h.mu.Lock()
	room := h.Possible && len(h.files) < MaxHolds
	h.mu.Unlock()
	return room && t.At(i, func(parent tree.Parent, name string) error {
		f, err := tree.OpenFile(parent, name, tree.ReadOnly, 0)
		if err != nil {
			return err
		}
		held, err := hold(f)
		if err == nil {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.files = append(h.files, held)
		}
		return errors.Join(err, f.Close())
	}) == nil
}

// Release lets writers in again.
func (h *Holds) Release() {
	for _, f := range h.files {
		_ = f.Close() // it was not even read
	}
	h.files = nil
}
