package browser

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"baton/internal/browser/save"
	"baton/internal/core/listing"
)

// A computer is a model of a browser and its disk, as the trials found Chromium and Firefox to behave.
type computer struct {
	mu      sync.Mutex
	name    string            // of the chosen folder
	files   map[string][]byte // a folder is nil
	room    int               // for the files and the drafts
	drafts  int               // their bytes
	writes  int
	written int
	mishap  mishap // happens at one write
	closeIt context.CancelFunc
	closed  bool     // the tab
	users   []string // the files that hold usersWork
	lost    []string // those of them that the page has changed
	shows   []string // what the user shows the page, before the download itself
	asked   int
}

// A mishap changes the computer, and returns the bytes that reach the disk in place of p. A download has no name.
type mishap struct {
	at     int
	happen func(c *computer, name string, p []byte) []byte
}

var (
	usersWork = []byte("a day's work")
	errClosed = errors.New("the tab is closed")
	errGaveUp = errors.New("the user has no other file to show")
)

func newComputer() *computer { return &computer{files: map[string][]byte{}, room: 1 << 30} }

// use runs one of the page's calls.
func (c *computer) use(call func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errClosed
	}
	return call()
}

func (c *computer) free() int {
	free := c.room - c.drafts
	for _, data := range c.files {
		free -= len(data)
	}
	return free
}

// pass counts a write, and lets its mishap happen.
func (c *computer) pass(name string, p []byte) []byte {
	c.written += len(p)
	if c.writes++; c.mishap.happen != nil && c.writes == c.mishap.at {
		return c.mishap.happen(c, name, slices.Clone(p))
	}
	return p
}

func (c *computer) putUsersWork(name string) {
	c.files[name], c.users = usersWork, append(c.users, name)
}

func (c *computer) set(name string, data []byte) {
	if slices.Contains(c.users, name) {
		c.lost = append(c.lost, name)
	}
	c.files[name] = data
}

// has reports whether the disk has all of want.
func (c *computer) has(want map[string][]byte) bool {
	for name, data := range want {
		if got, is := c.files[name]; !is || (got == nil) != (data == nil) || !bytes.Equal(got, data) {
			return false
		}
	}
	return true
}

func (c *computer) names() []string { return slices.Sorted(maps.Keys(c.files)) }

func (c *computer) Name() string { return c.name }

func (c *computer) List(dir string) (names []string, _ error) {
	err := c.use(func() error {
		for name := range c.files {
			if path.Dir(name) == path.Clean(dir) {
				names = append(names, path.Base(name))
			}
		}
		return nil
	})
	return names, err
}

func (*computer) Allows(name string) (bool, error) { return !strings.HasSuffix(name, ".lnk"), nil }

func (c *computer) Stat(name string) (kind listing.Kind, size int64, _ error) {
	err := c.use(func() error {
		data, is := c.files[name]
		if kind, size = listing.File, int64(len(data)); !is {
			return fs.ErrNotExist
		} else if data == nil {
			kind = listing.Folder
		}
		return nil
	})
	return kind, size, err
}

func (c *computer) Make(name string, kind listing.Kind) error {
	return c.use(func() error {
		if above, is := c.files[path.Dir(name)]; path.Dir(name) != "." && (!is || above != nil) {
			return fs.ErrNotExist
		} else if _, is := c.files[name]; !is {
			c.files[name] = map[listing.Kind][]byte{listing.File: {}}[kind]
		}
		return nil
	})
}

func (c *computer) Draft(name string) (save.Draft, error) {
	return &draft{computer: c, name: name, data: []byte{}}, c.Make(name, listing.File)
}

func (c *computer) ReadAt(name string, p []byte, off int64) error {
	return c.use(func() error { return readFrom(c.files[name], p, off) })
}

func readFrom(data, p []byte, off int64) error {
	if int64(len(data)) < off+int64(len(p)) {
		return fs.ErrNotExist
	}
	copy(p, data[off:])
	return nil
}

func (c *computer) Remove(name string) error {
	return c.use(func() error {
		c.set(name, nil)
		delete(c.files, name)
		return nil
	})
}

type draft struct {
	*computer
	name string
	data []byte
}

func (d *draft) WriteAt(p []byte, off int64) error {
	return d.use(func() error {
		p = d.pass(d.name, p)
		more := max(int(off)+len(p)-len(d.data), 0)
		if more > d.free() {
			return syscall.ENOSPC
		}
		d.data, d.drafts = append(d.data, make([]byte, more)...), d.drafts+more
		copy(d.data[off:], p)
		return nil
	})
}

func (d *draft) Close() error {
	defer d.Abort()
	return d.use(func() error {
		d.set(d.name, d.data)
		return nil
	})
}

func (d *draft) Abort() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.drafts, d.data = d.drafts-len(d.data), nil
}

// A download takes every byte and ends well, even if the disk does not.
type download struct{ draft }

func (c *computer) Begin(_ context.Context, name string, _ int64) (save.Stream, error) {
	return &download{draft{computer: c, name: name}}, c.use(func() error {
		c.shows, c.asked = append(c.shows, name), 0
		return nil
	})
}

func (d *download) Write(_ context.Context, p []byte) error {
	return d.use(func() error {
		p = d.pass("", p)
		p = p[:max(min(len(p), d.free()), 0)]
		d.data, d.drafts = append(d.data, p...), d.drafts+len(p)
		return nil
	})
}

func (d *download) Close(context.Context) error { return d.draft.Close() }

func (c *computer) AskFor(context.Context, error) (shown save.File, _ error) {
	err := c.use(func() error {
		if c.asked++; c.asked > len(c.shows) {
			return errGaveUp
		}
		shown = c.file(c.shows[c.asked-1])
		return nil
	})
	return shown, err
}

type shownFile struct {
	name string
	data []byte
}

func (c *computer) file(name string) save.File { return shownFile{name, c.files[name]} }

func (f shownFile) Name() string                     { return f.name }
func (f shownFile) Size() int64                      { return int64(len(f.data)) }
func (f shownFile) ReadAt(p []byte, off int64) error { return readFrom(f.data, p, off) }

// A slowUser does something else before showing the file.
type slowUser struct {
	*computer
	meanwhile func()
}

func (u slowUser) AskFor(ctx context.Context, complaint error) (save.File, error) {
	u.meanwhile()
	return u.computer.AskFor(ctx, complaint)
}

// newTab forgets the last tab and its drafts, and returns a context that ends when this one is closed.
func (c *computer) newTab(ctx context.Context, m mishap) context.Context {
	ctx, c.closeIt = context.WithCancel(ctx)
	c.closed, c.drafts, c.writes, c.mishap, c.shows = false, 0, 0, m, nil
	return ctx
}
