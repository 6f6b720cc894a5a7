package tree_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton/internal/core/fault"
	"baton/internal/files/tree"
)

type handle struct {
	key    int
	open   *atomic.Int64
	closed atomic.Bool
}

var errLateWrite = errors.New("a write failed late")

func (h *handle) Close() error {
	runtime.Gosched()
	h.closed.Store(true)
	if h.open.Add(-1); h.key == 5 {
		return errLateWrite
	}
	return nil
}

func TestPoolBoundsHandles(t *testing.T) {
	const limit = 3
	var open atomic.Int64
	pool := tree.NewPool(limit, func(key int) (*handle, error) {
		if key == 0 {
			return nil, fs.ErrNotExist
		}
		if n := open.Add(1); n > limit {
			t.Errorf("%d handles are open", n)
		}
		return &handle{key: key, open: &open}, nil
	})
	var users sync.WaitGroup
	for user := range 40 {
		users.Go(func() {
			for round := range 200 {
				key := (user + round) % 9
				err := pool.Use(key, func(h *handle) error {
					if runtime.Gosched(); h.key != key || h.closed.Load() {
						return errors.New("wrong or closed handle")
					}
					return nil
				})
				if errors.Is(err, fs.ErrNotExist) != (key == 0) || err != nil && key != 0 {
					t.Errorf("key %d: %v", key, err)
				}
			}
		})
	}
	users.Wait()
	if err := pool.Drain(); !errors.Is(err, errLateWrite) || open.Load() != 0 {
		t.Errorf("Drain gave %v and left %d handles", err, open.Load())
	}
}

func TestProblemsAreSortedBoundedAndPrintable(t *testing.T) {
	var problems tree.Problems
	err := tree.Each(t.Context(), 1000, func(i int) error {
		path := fmt.Sprintf("%03d\x1b", i)
		problems.AddError(path, &fs.PathError{Op: "open", Path: path, Err: fs.ErrPermission})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	err = problems.Err("bad")
	lines := strings.Split(err.Error(), "\n  ")
	if !fault.Local.Has(err) || len(lines) != 102 || lines[100] != `099\x1b: permission denied` || lines[101] != "and 900 more" {
		t.Errorf("got %q", err)
	}
}

func TestEachReportsCancellation(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := tree.Each(ctx, 10_000, func(int) error { cancel(); return nil }); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
