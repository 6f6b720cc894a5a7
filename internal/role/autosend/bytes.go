package autosend

// This file compares a card's bytes with those of a delivery.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/core/delivery"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
	"baton/internal/home/memo"
	"baton/internal/role/account"
	"baton/internal/role/sender"
)

// answers keeps what [isIntact] has said of one state of a card. A try that was given up may still use it.
type answers struct {
	mu sync.Mutex
	of map[delivery.ID]bool
}

// isIntact reads the card once for each delivery and stamp.
func (t *try) isIntact(ctx context.Context, id delivery.ID) (bool, error) {
	t.intact.mu.Lock()
	intact, known := t.intact.of[id]
	t.intact.mu.Unlock()
	if known {
		return intact, nil
	}
	intact, err := isIntact(ctx, t.user, t.path, id)
	if err == nil {
		t.intact.mu.Lock()
		defer t.intact.mu.Unlock()
		t.intact.of[id] = intact
	}
	return intact, err
}

// isIntact reports whether each file of a delivery lies below top, and begins with the bytes that were sent.
func isIntact(ctx context.Context, user *account.Account, top string, id delivery.ID) (bool, error) {
	l, err := memo.ReadFiles(user.Home, id)
	if l == nil {
		return false, err
	}
	for i, e := range l.Entries {
		path := filepath.Join(top, l.Inner(i))
		switch user.Progress.Advance(0); e.Kind {
		case listing.Folder:
		case listing.File:
			if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() < e.Size {
				return false, nil
			}
		default:
			if _, err := os.Lstat(path); err != nil {
				return false, nil
			}
		}
	}
	sent, err := user.Read(ctx, id, "")
	if err != nil {
		return false, err
	}
	intact, err := sender.HasBytes(ctx, user.Home, sent, asSent{top, l, l.Layout()}, user.Progress)
	if errors.Is(err, sender.ErrNoIndex) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return false, nil
	}
	return intact, err
}

// asSent reads the files below top that a listing names, each as far as it then went.
type asSent struct {
	top    string
	list   *listing.Listing
	layout listing.Layout
}

func (a asSent) ReadAt(p []byte, off int64) error {
	for len(p) > 0 {
		i, _ := slices.BinarySearch(a.layout, off+1)
		part := p[:min(int64(len(p)), a.layout[i]-off)]
		path := filepath.Join(a.top, a.list.Inner(i))
		file, err := os.OpenFile(path, tree.ReadOnly, 0)
		if err == nil {
			_, err = file.ReadAt(part, off-a.layout[i]+a.list.Entries[i].Size)
			err = cmp.Or(err, file.Close())
		}
		if err != nil {
			return tree.Failure("read", path, err)
		}
		p, off = p[len(part):], off+int64(len(part))
	}
	return nil
}
