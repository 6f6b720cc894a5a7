package dest

// A tagger or a sync tool may write to a file at any moment, also during one of baton's own
// writes. So every byte is read back once its file is finished. Times only tell that a file
// is still as it was read, and only where no write can leave them as they were.

import (
	"context"
	"hash/maphash"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/core/fault"
	"baton/internal/files/tree"
	"baton/internal/system/wait"
)

const (
	// maxReads bounds the race with a program that keeps touching the files.
	maxReads = 3
	// kernelTick is longer than the step of the clock that dates writes.
	kernelTick = 20 * time.Millisecond
)

// A Check reads some ranges of the contents from files, and returns where they are not the verified bytes.
type Check func(ctx context.Context, files *View, ranges []Range) (wrong []Range, err error)

// A Changed is the error of a [Dest.Commit] that found the work of another program. The Dest is still
// open: the caller writes Ranges again, or checks an existing package again, and then commits again.
type Changed struct {
	error
	Ranges []Range
}

func (c *Changed) Unwrap() error { return c.error }

// A fingerprint changes when a file is written. The zero value is that of no file.
type fingerprint struct {
	written uint32 // of its size and modification time
	touched uint32 // of its change time, which no program can set back
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprintOf(info fs.FileInfo) fingerprint {
	sum := func(a, b int64) uint32 { return uint32(maphash.Comparable(fingerprintSeed, [2]int64{a, b})) }
	return fingerprint{sum(info.Size(), info.ModTime().UnixNano()) | 1, sum(changeTime(info), 0)}
}

// same leaves out the change time where it proves nothing: some shares move it at a sync.
func (f fingerprint) same(other fingerprint, timesTell bool) bool {
	return f.written == other.written && (f.touched == other.touched || !timesTell)
}

// awaitTick makes a later write move the fingerprints that were just taken. One through a
// memory map does so only if the file is also synced, or dropped from the cache, after this.
func (d *Dest) awaitTick(ctx context.Context) error {
	if !d.timesTell {
		return nil
	}
	tick := kernelTick
	if info, err := d.area.own.Stat("."); err != nil || changeTime(info)%int64(time.Second) == 0 {
		tick += time.Second
	}
	return wait.Sleep(ctx, tick)
}

// readBack returns a [Changed] unless the chosen files of t hold the verified bytes.
func (d *Dest) readBack(ctx context.Context, t *tree.Tree, chosen []bool, check Check) error {
	defer t.Release()
	var ranges []Range
	for i := range chosen {
		size := d.listing.Entries[i].Size
		switch last := len(ranges) - 1; {
		case !chosen[i] || size == 0:
		case last >= 0 && ranges[last].Off+ranges[last].Length == d.layout[i]-size:
			ranges[last].Length += size
		default:
			ranges = append(ranges, Range{Off: d.layout[i] - size, Length: size})
		}
	}
	wrong, err := check(ctx, &View{d.shape, t}, ranges)
	if err != nil || len(wrong) == 0 {
		return err
	}
	differences := make([]Difference, len(wrong))
	for at, r := range wrong {
		differences[at] = Difference{r}
	}
	var problems tree.Problems
	for i, certain := range d.final.suspects(differences) {
		problems.Add(d.final.tree.Path(i), map[bool]string{true: "changed", false: "may have changed"}[certain]+" after it was verified")
	}
	return &Changed{meddled(&problems), wrong}
}

// refuseRestless returns the error for entries that were touched after each of their reads.
func (d *Dest) refuseRestless(chosen []bool) error {
	var problems tree.Problems
	for i := range chosen {
		if chosen[i] {
			problems.Add(d.final.tree.Path(i), "is touched again each time that it is verified")
		}
	}
	return meddled(&problems)
}

func meddled(problems *tree.Problems) error {
	return fault.WithHint(problems.Err("another program changes the files, or the disk loses what is written"),
		"keep taggers and sync tools out of that folder, and run the same command again")
}

// confirm returns nil if the whole package was under its final name at one moment. Its files were
// each found right while they had the fingerprints in d.prints. Where those can't show that a file
// has stayed so, a second read does. So it does for one whose change time never rests.
func (d *Dest) confirm(ctx context.Context, check Check) error {
	for reads := 0; ; reads++ {
		before := d.prints
		d.prints = make([]fingerprint, len(before))
		found, err := d.examine(ctx, d.final.tree, d.prints)
		if err != nil {
			return err
		}
		var problems tree.Problems
		doubtful, strict := make([]bool, len(found)), d.timesTell && reads < maxReads
		for i, f := range found {
			if e := &d.listing.Entries[i]; f == alike {
				doubtful[i] = e.Size > 0 && (!d.prints[i].same(before[i], strict) || reads == 0 && !d.timesTell)
			} else if f != unwanted && found.reachable(d.listing, i) {
				problems.Add(d.final.tree.Path(i), f.describe(e))
			}
		}
		switch {
		case !found.complete():
			return meddled(&problems)
		case !slices.Contains(doubtful, true):
			return nil
		case reads == maxReads:
			return d.refuseRestless(doubtful)
		}
		if err := d.awaitTick(ctx); err != nil {
			return err
		}
		if err := d.uncache(ctx, d.final.tree, func(i int) bool { return doubtful[i] }); err != nil {
			return err
		}
		if err := d.readBack(ctx, d.final.tree, doubtful, check); err != nil {
			return err
		}
	}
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
