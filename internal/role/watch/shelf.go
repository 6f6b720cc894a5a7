package watch

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"baton/internal/core/fault"
	"baton/internal/files/objectstore"
)

// A shelf is where a [Folder] keeps its deliveries: on a disk, or in a bucket.
type shelf interface {
	// hold fails if another watch has the place.
	hold() error
	release()
	// names returns what is directly in a folder.
	names(ctx context.Context, folder string) ([]string, error)
	join(folder, name string) string
	// removeEmpty removes a folder that has no names.
	removeEmpty(folder string) error
	// isReplaced reports whether another folder has appeared since the last call, as when a drive is mounted.
	isReplaced() bool
}

// OpenPrefix returns the [Folder] at an address in a bucket. Nothing can be locked there, so only the home's own lock on
// its events keeps a second watch away.
func OpenPrefix(address string, timeout time.Duration, names func(ctx context.Context, address string) ([]string, error)) *Folder {
	return &Folder{shelf: prefix(names), dir: address, timeout: timeout, turn: make(chan struct{}, 1)}
}

type prefix func(ctx context.Context, address string) ([]string, error)

func (p prefix) names(ctx context.Context, folder string) ([]string, error) { return p(ctx, folder) }

func (prefix) hold() error                     { return nil }
func (prefix) release()                        {}
func (prefix) join(folder, name string) string { return objectstore.Join(folder, name) }
func (prefix) removeEmpty(string) error        { return nil }
func (prefix) isReplaced() bool                { return false }

// A drive is the shelf of a folder on a disk.
type drive struct {
	lock
	seen os.FileInfo // what was last at its path, or nil
}

func (*drive) names(_ context.Context, folder string) (names []string, _ error) {
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, fault.Local.Wrap(err)
}

func (*drive) join(folder, name string) string { return filepath.Join(folder, name) }

func (*drive) removeEmpty(folder string) error { return fault.Local.Wrap(os.Remove(folder)) }

func (d *drive) isReplaced() bool {
	now, err := os.Stat(d.dir)
	replaced := err == nil && !os.SameFile(d.seen, now)
	d.seen = now
	return replaced
}
