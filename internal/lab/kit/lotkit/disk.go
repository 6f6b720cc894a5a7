package lotkit

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"baton/internal/storage/lotstore"
	"baton/internal/system/buffer"
)

// An Op names a file system operation.
type Op string

// The operations.
const (
	Present Op = "present"
	List    Op = "list"
	Create  Op = "create"
	Open    Op = "open"
	Size    Op = "size"
	Rename  Op = "rename"
	Remove  Op = "remove"
	SyncDir Op = "syncdir"
	Read    Op = "read"
	Write   Op = "write"
	Sync    Op = "sync"
)

// Changes reports whether op writes to the disk.
func (op Op) Changes() bool {
	return slices.Contains([]Op{Create, Rename, Remove, SyncDir, Write, Sync}, op)
}

// A Disk is a [lotstore.FS] in memory that knows what is synced. It is safe for
// concurrent use.
type Disk struct {
	mu      sync.Mutex
	names   map[string]*inode
	durable map[string]*inode
	before  func(Op, string) error
	peak    int64
}

type inode struct {
	data, synced []byte
	renamedOver  bool // it loses its name only in the rename that gives that name to another
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return &Disk{names: map[string]*inode{}, durable: map[string]*inode{}} }

// Before has hook called ahead of every operation, which fails with its error.
// The hook may block, and is called from several goroutines. nil removes it.
func (d *Disk) Before(hook func(op Op, name string) error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.before = hook
}

// PowerCut returns what a power cut now would leave: all that is synced, and a
// random part of the other names and pages. With a nil rng, none of those.
func (d *Disk) PowerCut(rng *rand.Rand) *Disk {
	lands := func() bool { return rng != nil && rng.IntN(2) == 0 }
	d.mu.Lock()
	defer d.mu.Unlock()
	// A rename lands whole or not at all, so each file has one name or none, and a name that it takes over is never free.
	nameOf, now := map[*inode]string{}, map[*inode]string{}
	for name, node := range d.durable {
		nameOf[node] = name
	}
	for name, node := range d.names {
		now[node] = name
	}
	all := maps.Clone(nameOf)
	maps.Copy(all, now)
	after := NewDisk()
	for _, node := range slices.SortedFunc(maps.Keys(all), func(a, b *inode) int { return strings.Compare(all[a], all[b]) }) {
		name := nameOf[node]
		replaced := node.renamedOver && d.names[name] != nil
		if lands() && !replaced {
			name = now[node]
		}
		if name == "" || replaced && after.names[name] != nil {
			continue
		}
		data := make([]byte, len(node.data))
		copy(data, node.synced)
		for at := 0; at < len(data); at += buffer.PageBytes {
			if lands() {
				copy(data[at:], node.data[at:min(at+buffer.PageBytes, len(data))])
			}
		}
		after.names[name] = &inode{data: data, synced: bytes.Clone(data)}
	}
	after.durable = maps.Clone(after.names)
	return after
}

// Kill returns what a killed process leaves: everything, as unsynced as it was.
func (d *Disk) Kill() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	after, copies := NewDisk(), map[*inode]*inode{}
	clone := func(from, to map[string]*inode) {
		for name, node := range from {
			if copies[node] == nil {
				copies[node] = &inode{bytes.Clone(node.data), node.synced, node.renamedOver}
			}
			to[name] = copies[node]
		}
	}
	clone(d.names, after.names)
	clone(d.durable, after.durable)
	return after
}

// Edit replaces a file's contents behind the store's back.
func (d *Disk) Edit(name string, edit func([]byte) []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		d.names[name] = &inode{}
	}
	node := d.names[name]
	node.data = edit(node.data)
	node.synced, d.durable[name] = bytes.Clone(node.data), node
}

// Files returns a copy of every file, by its name.
func (d *Disk) Files() map[string][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := map[string][]byte{}
	for name, node := range d.names {
		files[name] = bytes.Clone(node.data)
	}
	return files
}

// Replace puts another file under a name, or none if data is nil. Handles keep the file that they have opened.
func (d *Disk) Replace(name string, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.names, name)
	if delete(d.durable, name); data != nil {
		d.names[name] = &inode{data: bytes.Clone(data), synced: bytes.Clone(data)}
		d.durable[name] = d.names[name]
	}
}

// Link makes the name to lead to the file that is under from, if there is one. [Disk.PowerCut] keeps only one of its names.
func (d *Disk) Link(from, to string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if node := d.names[from]; node != nil {
		d.names[to] = node
	}
}

// Bytes returns the size of all files now, and the most that it has been.
func (d *Disk) Bytes() (now, peak int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bytes(), d.peak
}

func (d *Disk) bytes() (total int64) {
	for _, node := range d.names {
		total += int64(len(node.data))
	}
	return total
}

// do runs an operation. Those on a name get its file, and fail without one.
func (d *Disk) do(op Op, name string, work func(*inode)) error {
	d.mu.Lock()
	hook := d.before
	d.mu.Unlock()
	if hook != nil {
		if err := hook(op, name); err != nil {
			return &fs.PathError{Op: string(op), Path: name, Err: err}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil && slices.Contains([]Op{Open, Size, Rename, Remove}, op) {
		return &fs.PathError{Op: string(op), Path: name, Err: fs.ErrNotExist}
	}
	work(d.names[name])
	return nil
}

// Present implements [lotstore.FS].
func (d *Disk) Present() error { return d.do(Present, "", func(*inode) {}) }

// Free implements [lotstore.FS]. The disk is as large as a test needs.
func (d *Disk) Free() (int64, error) { return 1 << 40, nil }

// List implements [lotstore.FS].
func (d *Disk) List() (names []string, err error) {
	err = d.do(List, "", func(*inode) { names = slices.Sorted(maps.Keys(d.names)) })
	return names, err
}

// Create implements [lotstore.FS].
func (d *Disk) Create(name string, _ lotstore.Mode, _, size int64) (f lotstore.File, err error) {
	err = d.do(Create, name, func(*inode) {
		d.names[name] = &inode{data: make([]byte, size)}
		d.peak, f = max(d.peak, d.bytes()), file{d, name, d.names[name]}
	})
	return f, err
}

// Open implements [lotstore.FS].
func (d *Disk) Open(name string, _ lotstore.Mode) (f lotstore.File, err error) {
	err = d.do(Open, name, func(node *inode) { f = file{d, name, node} })
	return f, err
}

// Size implements [lotstore.FS].
func (d *Disk) Size(name string) (size int64, err error) {
	err = d.do(Size, name, func(node *inode) { size = int64(len(node.data)) })
	return size, err
}

// Rename implements [lotstore.FS].
func (d *Disk) Rename(from, to string) error {
	return d.do(Rename, from, func(node *inode) {
		if old := d.names[to]; old != nil && old != node {
			old.renamedOver = true
		}
		delete(d.names, from)
		d.names[to] = node
	})
}

// Remove implements [lotstore.FS].
func (d *Disk) Remove(name string) error {
	return d.do(Remove, name, func(*inode) { delete(d.names, name) })
}

// SyncAfter implements [lotstore.FS].
func (d *Disk) SyncAfter(change func() error) error {
	if err := change(); err != nil {
		return err
	}
	return d.do(SyncDir, "", func(*inode) { d.durable = maps.Clone(d.names) })
}

type file struct {
	disk *Disk
	name string
	node *inode
}

func (f file) Close() error { return nil }

func (f file) Prefetch(_, _ int64) {}

func (f file) StartWriteback(_, _ int64) {}

func (f file) Truncate(size int64) error {
	return f.disk.do(Write, f.name, func(*inode) {
		f.node.data = append(f.node.data, make([]byte, max(0, int(size)-len(f.node.data)))...)[:size]
	})
}

func (f file) Sync() error {
	return f.disk.do(Sync, f.name, func(*inode) { f.node.synced = bytes.Clone(f.node.data) })
}

func (f file) ReadAt(p []byte, offset int64) (n int, err error) {
	mustAlign(p, offset)
	err = f.disk.do(Read, f.name, func(*inode) { n = copy(p, f.node.data[min(int(offset), len(f.node.data)):]) })
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f file) WriteAt(p []byte, offset int64) (n int, err error) {
	mustAlign(p, offset)
	err = f.disk.do(Write, f.name, func(*inode) {
		f.node.data = append(f.node.data, make([]byte, max(0, int(offset)+len(p)-len(f.node.data)))...)
		n = copy(f.node.data[offset:], p)
	})
	return n, err
}

func mustAlign(p []byte, offset int64) {
	if len(p)%buffer.PageBytes != 0 || offset%buffer.PageBytes != 0 {
		panic("the store made an access that direct I/O would refuse")
	}
}
