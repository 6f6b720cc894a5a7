package source_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/core/listing"
	"baton/internal/lab/kit/treetest"
)

// A writer that never rests makes its page dirty again right after each sync.
func TestABusyMappedWriterIsNoticed(t *testing.T) {
	path := filepath.Join(film(t, treetest.Files{"a": "frame"}), "a")
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	must(t, err)
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 5, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	must(t, err)
	must(t, file.Close())
	defer func() { must(t, syscall.Munmap(mapped)) }()
	for range 10 {
		var scanned atomic.Bool
		done := make(chan struct{})
		go func() {
			defer close(done)
			for last := false; !last; time.Sleep(time.Microsecond) {
				last = scanned.Load()
				mapped[0]++
			}
		}()
		s, _ := scan(t, path)
		scanned.Store(true)
		<-done
		if same, err := s.Unchanged(t.Context()); same && s.TimesTell() || err != nil {
			t.Fatalf("Unchanged = %v, %v", same, err)
		}
	}
}

// A write that is under way has moved the times already.
func TestTimesTellNothingWhileAFileHasAWriter(t *testing.T) {
	path := filepath.Join(film(t, treetest.Files{"a": "frame"}), "a")
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	during, _ := scan(t, path)
	must(t, file.Close())
	if after, _ := scan(t, path); during.TimesTell() || after.TimesTell() && after.Fingerprint() == during.Fingerprint() {
		t.Error("a scan beside a writer is trusted")
	}
}

func TestOnlyTheFileWithAWriterIsReadTwice(t *testing.T) {
	dir := film(t, treetest.Files{"a": "frame", "b": "frame"})
	if s, _ := scan(t, dir); !s.TimesTell() {
		t.Skip("all files on this file system are read twice")
	}
	writer, err := os.OpenFile(filepath.Join(dir, "b"), os.O_WRONLY, 0)
	must(t, err)
	defer writer.Close()
	s, _ := scan(t, dir)
	if a, b := s.NeedsSecondRead(listing.Range{Length: 5}), s.NeedsSecondRead(listing.Range{Off: 4, Length: 2}); a || !b {
		t.Errorf("a second read is needed without a writer: %v, and with one: %v", a, b)
	}
}
