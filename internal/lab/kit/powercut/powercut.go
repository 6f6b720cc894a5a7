// Package powercut follows the changes to a real folder, stops a program at any
// of them, and puts the folder into a state that a power cut could leave.
package powercut

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"baton/internal/system/disk"
)

// ErrStopped is what every change fails with once the program is stopped.
var ErrStopped = errors.New("the program is stopped")

// An FS is a [disk.FS] for the paths below one folder. It syncs nothing, and only
// notes what would be synced. It is safe for concurrent use.
type FS struct {
	dir string

	mu      sync.Mutex
	root    *node
	left    int    // changes before the stop; negative for no stop
	last    string // the change after which it stops, if any
	stop    func()
	stopped bool
}

// A node is a folder or a file.
type node struct {
	names, syncedNames map[string]*node // nil for a file
	synced             []byte
	unsynced           []change
}

// A change is a write or, with nil data, a truncation.
type change struct {
	at   int
	data []byte
}

func (c change) apply(content []byte) []byte {
	content = append(content, make([]byte, max(0, c.at+len(c.data)-len(content)))...)
	if c.data == nil {
		return content[:c.at]
	}
	copy(content[c.at:], c.data)
	return content
}

func newFolder() *node { return &node{names: map[string]*node{}, syncedNames: map[string]*node{}} }

// New starts on dir, which must be empty.
func New(dir string) *FS { return &FS{dir: dir, root: newFolder(), left: -1} }

// Start is a new run of the program, with all that is unsynced still so. After
// that many changes, if it is not negative, stop is called and the rest fail.
func (f *FS) Start(changes int, stop func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.left, f.last, f.stop, f.stopped = changes, "", stop, false
}

// StopAfter brings the stop forward to just after a change to an open file:
// "write", "truncate" or "sync", a space, and the file's own name.
func (f *FS) StopAfter(change string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last = change
}

// Stopped reports whether this run has reached its stop.
func (f *FS) Stopped() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.stopped
}

// Cut rewrites the folder with all that is synced, and a random part of the
// other names and writes, some of them torn. With a nil rng, none of those.
func (f *FS) Cut(rng *rand.Rand) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := os.RemoveAll(f.dir); err != nil {
		return err
	}
	f.root = f.root.cut(func() bool { return rng != nil && rng.IntN(2) == 0 })
	return f.root.write(f.dir)
}

func (n *node) cut(lands func() bool) *node {
	if n.names == nil {
		content := slices.Clone(n.synced)
		for _, c := range n.unsynced {
			if torn := lands(); torn && lands() {
				c.data = c.data[:len(c.data)/2]
			}
			if lands() {
				content = c.apply(content)
			}
		}
		return &node{synced: content}
	}
	after, all := newFolder(), maps.Clone(n.names)
	maps.Copy(all, n.syncedNames)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		child := n.syncedNames[name]
		if child != n.names[name] && lands() {
			child = n.names[name]
		}
		if child != nil {
			after.names[name] = child.cut(lands)
		}
	}
	after.syncedNames = maps.Clone(after.names)
	return after
}

func (n *node) write(path string) error {
	if n.names == nil {
		return os.WriteFile(path, n.synced, 0o600)
	}
	err := os.Mkdir(path, 0o700)
	for name, child := range n.names {
		err = errors.Join(err, child.write(filepath.Join(path, name)))
	}
	return err
}

// do makes a change, and has note follow it.
func (f *FS) do(change func() error, note func()) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.left == 0 {
		f.stopped = true
		f.stop()
		return ErrStopped
	}
	f.left--
	err := change()
	if err == nil {
		note()
	}
	return err
}

// folder returns the node of dir, and makes those that are missing on the way.
func (f *FS) folder(dir string) *node {
	n := f.root
	for name := range strings.FieldsFuncSeq(strings.TrimPrefix(dir, f.dir), func(r rune) bool { return r == filepath.Separator }) {
		if n.names[name] == nil {
			n.names[name] = newFolder()
		}
		n = n.names[name]
	}
	return n
}

func (f *FS) place(path string) (names map[string]*node, name string) {
	return f.folder(filepath.Dir(path)).names, filepath.Base(path)
}

func nothing() error { return nil }

// MkdirAll implements [disk.FS].
func (f *FS) MkdirAll(path string, perm fs.FileMode) error {
	return f.do(func() error { return os.MkdirAll(path, perm) }, func() { f.folder(path) })
}

// Rename implements [disk.FS].
func (f *FS) Rename(from, to string) error {
	return f.do(func() error { return os.Rename(from, to) }, func() {
		source, old := f.place(from)
		target, name := f.place(to)
		target[name] = source[old]
		delete(source, old)
	})
}

// Remove implements [disk.FS].
func (f *FS) Remove(path string) error {
	return f.do(func() error { return os.Remove(path) }, func() {
		names, name := f.place(path)
		delete(names, name)
	})
}

// SyncDir implements [disk.FS].
func (f *FS) SyncDir(dir string) error {
	return f.do(nothing, func() {
		if strings.HasPrefix(dir, f.dir) {
			n := f.folder(dir)
			n.syncedNames = maps.Clone(n.names)
		}
	})
}

// SyncAfter implements [disk.FS].
func (f *FS) SyncAfter(dir string, change func() error) error {
	if err := change(); err != nil {
		return err
	}
	return f.SyncDir(dir)
}

// OpenFile implements [disk.FS].
func (f *FS) OpenFile(path string, flag int, perm fs.FileMode) (disk.File, error) {
	opened := &file{fs: f}
	_, absent := os.Lstat(path)
	err := f.do(func() (err error) {
		opened.File, err = os.OpenFile(path, flag, perm)
		return err
	}, func() {
		names, name := f.place(path)
		if absent != nil {
			names[name] = new(node)
		}
		opened.node = names[name]
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

type file struct {
	*os.File
	fs   *FS
	node *node
}

func (f *file) do(verb string, change func() error, note func()) error {
	return f.fs.do(change, func() {
		if note(); f.fs.last == verb+" "+filepath.Base(f.Name()) {
			f.fs.left = 0
		}
	})
}

func (f *file) WriteAt(p []byte, at int64) (n int, err error) {
	err = f.do("write", func() (err error) {
		n, err = f.File.WriteAt(p, at)
		return err
	}, func() { f.node.unsynced = append(f.node.unsynced, change{int(at), append([]byte{}, p...)}) })
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.do("truncate", func() error { return f.File.Truncate(size) }, func() { f.node.unsynced = append(f.node.unsynced, change{at: int(size)}) })
}

func (f *file) Sync() error {
	return f.do("sync", nothing, func() {
		for _, c := range f.node.unsynced {
			f.node.synced = c.apply(f.node.synced)
		}
		f.node.unsynced = nil
	})
}
