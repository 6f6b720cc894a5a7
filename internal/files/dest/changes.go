package dest

// A tagger or a sync tool may change a file between its check and the commit. Reading
// everything back would double the disk's work, so the files' times say which to read.

import (
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"baton/internal/core/fault"
	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

// A Changed is the error of a [Dest.Commit] that found the work of another program. The Dest
// is still open: the caller checks Ranges through ReadAt, mends them, and commits again.
type Changed struct {
	error
	Ranges []Range
}

func (c *Changed) Unwrap() error { return c.error }

// A fingerprint changes with each write to a file. The zero value is that of no file.
type fingerprint struct {
	written uint32 // of its size and modification time
	touched uint32 // of its change time, which no program can set back
}

// disturbed stands for the fingerprint of a file that another program has changed.
var disturbed = fingerprint{touched: 1}

var fingerprintSeed = maphash.MakeSeed()

func fingerprintOf(info fs.FileInfo) fingerprint {
	sum := func(a, b int64) uint32 { return uint32(maphash.Comparable(fingerprintSeed, [2]int64{a, b})) }
	return fingerprint{sum(info.Size(), info.ModTime().UnixNano()) | 1, sum(changeTime(info), 0)}
}

// A guard tells a stage's own writes from those of others. It is safe for concurrent use.
type guard struct {
	prints []fingerprint // by entry, after the last of its own writes
	shards [64]guardShard
}

type guardShard struct {
	sync.Mutex
	writers map[int]int // by entry
}

func (g *guard) lock(i int) *guardShard {
	shard := &g.shards[i%len(g.shards)]
	shard.Lock()
	if shard.writers == nil {
		shard.writers = map[int]int{}
	}
	return shard
}

// around runs a change of the stage's own to entry i, which stat describes. Writes that overlap count as one.
func (g *guard) around(i int, stat func() (fs.FileInfo, error), change func() error) error {
	shard := g.lock(i)
	if shard.writers[i] == 0 && g.prints[i] != (fingerprint{}) && g.prints[i] != fingerprintNow(stat) {
		g.prints[i] = disturbed
	}
	shard.writers[i]++
	shard.Unlock()

	err := change()

	defer g.lock(i).Unlock()
	if shard.writers[i]--; shard.writers[i] == 0 {
		delete(shard.writers, i)
		if g.prints[i] != disturbed {
			g.prints[i] = fingerprintNow(stat)
		}
	}
	return err
}

func fingerprintNow(stat func() (fs.FileInfo, error)) fingerprint {
	info, err := stat()
	if err != nil {
		return disturbed
	}
	return fingerprintOf(info)
}

// refuseChanged returns a [Changed] if a staged file or link is not as it was completed.
// It makes those ready to be checked and written again.
func (s *stage) refuseChanged(ctx context.Context) error {
	defer s.tree.Release()
	// Some shares move a file's change time when it is synced.
	local := s.volume.isLocal(s.area.dirPath)
	changed := make([]bool, len(s.listing.Entries))
	err := s.eachLeaf(ctx, func(i int) error {
		found, now, err := s.look(s.tree, i)
		if err != nil {
			return s.failure("examine", i, err)
		}
		was := s.guard.prints[i]
		same := was.written == now.written && (was.touched == now.touched || !local)
		if found == alike && (same || s.listing.Entries[i].Kind == listing.Link) {
			return nil
		}
		changed[i] = true
		s.narrowMode(i)
		return s.reopenLeaf(i)
	})
	if err != nil {
		return err
	}
	return s.changes(s.final, changed)
}

// narrowMode takes from a file that was put in entry i's place the permissions that the package does not give.
func (s *stage) narrowMode(i int) {
	_ = s.at(i, func(folder *os.Root, name string) error { // not every file system has modes
		info, err := folder.Lstat(name)
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		return s.volume.chmod(folder, name, info.Mode().Perm()&(fs.FileMode(s.listing.Entries[i].Mode)|0o600))
	})
}

// refuseChanged is [stage.refuseChanged] for a package that was found under its final name.
func (d *Dest) refuseChanged(ctx context.Context) error {
	before := d.prints
	d.prints = make([]fingerprint, len(before))
	found, err := d.examine(ctx, d.final.tree, d.prints)
	if err != nil {
		return err
	}
	changed := make([]bool, len(found))
	for i, f := range found {
		changed[i] = f != unwanted && (f != alike || d.prints[i] != before[i])
	}
	refusal := d.changes(d.final.tree, changed)
	if refusal == nil {
		return nil
	} else if !found.complete() { // no check can pass, and a rerun says what is in the way
		return errors.Unwrap(refusal)
	}
	if err := d.uncache(ctx, d.final.tree, found); err != nil {
		return err
	}
	return refusal
}

// changes returns a [Changed] for those entries, or nil if there are none.
func (s *shape) changes(final *tree.Tree, changed []bool) error {
	var problems tree.Problems
	var ranges []Range
	for i := range changed {
		if changed[i] {
			size := s.listing.Entries[i].Size
			problems.Add(final.Path(i), "changed after it was verified")
			ranges = append(ranges, Range{Off: s.layout[i] - size, Length: size})
		}
	}
	err := problems.Err("another program changes the files")
	if err == nil {
		return nil
	}
	return &Changed{fault.WithHint(err, "keep taggers and sync tools out of that folder, and run the same command again"), ranges}
}

// removeStrays deletes what other programs have put among the staged files.
func (s *stage) removeStrays(ctx context.Context) error {
	staged := &View{s.shape, s.tree}
	strays, err := staged.extra(ctx, func(int) bool { return true }, s.only)
	if err != nil {
		return err
	}
	for _, path := range strays {
		inner, err := filepath.Rel(s.area.path(""), path)
		if err == nil {
			err = s.area.own.RemoveAll(inner)
		}
		if err != nil {
			return tree.Failure("remove", path, err)
		}
		s.warn.once("another program put this, and maybe more, among the partial data; it is left out", path)
	}
	return nil
}

// A closeWatch tells when another program has had a file open for writing. The file's times
// don't show a write that comes during one of the stage's own.
type closeWatch interface {
	// watch returns a function that ends the watch, and says whether any writer has closed f since.
	watch(f *os.File) (end func() bool)
	close()
}

// noWatch is the closeWatch of a system that has none.
type noWatch struct{}

func (noWatch) watch(*os.File) func() bool { return func() bool { return false } }
func (noWatch) close()                     {}
