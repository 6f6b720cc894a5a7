package guard

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
	"baton/internal/lab/kit/treetest"
)

func TestAWriteWhoseEventIsLostInAnOverflowIsNoticed(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/fs/inotify/max_queued_events")
	treetest.Must(t, err)
	room, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if treetest.Must(t, err); room > 1<<16 {
		t.Skip("the queue of events is too long to fill")
	}
	dir, other := t.TempDir(), t.TempDir()
	path := filepath.Join(dir, "film")
	treetest.Must(t, os.WriteFile(path, []byte("a"), 0o600))
	root, err := os.OpenRoot(dir)
	treetest.Must(t, err)
	defer root.Close()
	files := tree.NewIn(root, "film", &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.File, Size: 1}}})
	defer files.Release()
	var g Set
	defer g.Release()
	if g.Begin(Config{Root: root, Names: "names", Entries: 1, LargeBytes: 1, HasLarge: true}); g.Suit(1) {
		g.Start(files, 0)
	}
	if !g.Has(0) {
		t.Skip("this file system has no guards")
	}
	events := g.sentry.events
	for range room { // the end of a watch is an event
		watch, err := unix.InotifyAddWatch(events, other, unix.IN_MODIFY)
		treetest.Must(t, err)
		_, err = unix.InotifyRmWatch(events, uint32(watch))
		treetest.Must(t, err)
	}
	g.Rest(0, time.Time{})
	if !g.sentry.quiet[g.of(0).watch] {
		t.Fatal("the guard has ended before the write")
	}
	treetest.Must(t, os.WriteFile(path, []byte("b"), 0o600))
	info, err := os.Stat(path)
	if treetest.Must(t, err); g.Vouch(0, info) {
		t.Error("the guard vouches for the file")
	}
}
