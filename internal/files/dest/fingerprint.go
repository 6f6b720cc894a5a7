package dest

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"io/fs"
	"os"
	"syscall"
	"time"

	"baton/internal/files/tree"
	system "baton/internal/system/disk"
	"baton/internal/system/wait"
)

// kernelTick is longer than the step of the clock that dates writes.
const kernelTick = 20 * time.Millisecond

// A fingerprint changes when a file is written. The zero value fits no file.
type fingerprint struct {
	written uint32 // hash of its size and modification time
	touched uint32 // hash of its change time, which no program can set back
}

var fingerprintSeed = maphash.MakeSeed()

// A timekeeping is what is known of a file system's change times.
type timekeeping uint8

const (
	someTimes    timekeeping = iota // a write may leave the change time as it was
	noTimes                         // no change time is stored, so it may move without a write
	unknownTimes                    // a probe must tell, and the system may have the times cached
	trueTimes                       // every write to a file that has no writer yet moves its change time
)

// A clock takes and compares the fingerprints of one file system.
type clock struct {
	keeping  timekeeping
	tells    bool // an equal fingerprint shows that the file has not changed
	lax      bool // the change times keep moving, and are not compared
	restless bool // the probe has seen a change time move with no write
	local    bool // the system tells who has a file open
	tick     time.Duration
}

func newClock(ctx context.Context, a *area) *clock {
	c := &clock{keeping: a.volume.timekeeping(a.dirPath), local: a.volume.isLocal(a.dirPath), tick: kernelTick}
	if info, err := a.own.Stat("."); err != nil || changeTime(info)%int64(time.Second) == 0 {
		c.tick += time.Second
	}
	c.tells, c.lax = c.keeping == trueTimes || c.keeping == unknownTimes && c.probe(ctx, a), c.keeping == noTimes
	return c
}

// probe reports whether fingerprints are reliable here: a write changes the fingerprint even if the modification
// time is restored, and a sync does not change it.
func (c *clock) probe(ctx context.Context, a *area) bool {
	const name = "times"
	defer a.own.Remove(name) //nolint:errcheck // it goes with the area
	failed, old := a.clear(name), time.Unix(1e9, 0)
	after := func(err error) fingerprint {
		info, statErr := a.own.Lstat(name)
		if failed = cmp.Or(failed, err, statErr); failed != nil || changeTime(info) == old.UnixNano() {
			return fingerprint{}
		}
		return c.printOf(a.own, name, info)
	}
	write := func() fingerprint {
		return after(cmp.Or(a.own.WriteFile(name, []byte{1}, 0o600), a.volume.chtimes(a.own, name, old), a.volume.syncFile(a.own, name)))
	}
	first := write()
	if first == (fingerprint{}) || wait.Sleep(ctx, c.tick) != nil {
		return false
	}
	c.restless = after(a.volume.syncFile(a.own, name)) != first && failed == nil
	return !c.restless && write() != first && failed == nil
}

// relax gives up on change times that the file system itself keeps moving. Elsewhere a moved time shows another
// program, which may have written.
func (c *clock) relax() { c.lax = c.lax || c.restless }

// printOf returns the fingerprint of the file that info has just described.
func (c *clock) printOf(parent tree.Parent, name string, info fs.FileInfo) fingerprint {
	change, info := c.changeOf(parent, name, info)
	written := maphash.Comparable(fingerprintSeed, [2]int64{info.Size(), info.ModTime().UnixNano()})
	return fingerprint{uint32(written) | 1, uint32(maphash.Comparable(fingerprintSeed, change))}
}

// changeOf returns when the file that info has just described was last changed. It describes the file again if the
// system may have answered from its cache.
func (c *clock) changeOf(parent tree.Parent, name string, info fs.FileInfo) (system.Change, fs.FileInfo) {
	change := system.Change{Time: changeTime(info)}
	if c.keeping == trueTimes {
		change.Count = inodeOf(info) // files that were finished together may have equal times
	} else if c.keeping == unknownTimes && info.Mode().IsRegular() {
		_ = withFile(parent, name, tree.ReadOnly, func(f *os.File) error { // whoever reads it says what is wrong
			fresh, err := system.ChangeOf(f)
			if now, statErr := f.Stat(); err == nil && statErr == nil {
				change, info = fresh, now
			}
			return nil
		})
	}
	return change, info
}

// print is printOf for entry i of t. It is zero if info is nil, or the folder has gone.
func (c *clock) print(t *tree.Tree, i int, info fs.FileInfo) (now fingerprint) {
	if info != nil {
		_ = t.At(i, func(parent tree.Parent, name string) error {
			now = c.printOf(parent, name, info)
			return nil
		})
	}
	return now
}

func (c *clock) same(a, b fingerprint) bool {
	return a.written == b.written && a.written != 0 && (a.touched == b.touched || c.lax)
}

// awaitTick waits for the file system's clock to tick, so that any later write changes the fingerprints that were
// just taken.
func (c *clock) awaitTick(ctx context.Context) error {
	if !c.tells {
		return nil
	}
	return wait.Sleep(ctx, c.tick)
}

// ready must be called between [clock.awaitTick] and the read of a file. It reports whether the file's fingerprint
// will show every write from then on. A write through a memory map changes the fingerprint only once the file is
// written out, and a write that is under way does not change it. The read then comes from the device, unless
// cacheIsWitness says that the page cache can be trusted.
func (c *clock) ready(t *tree.Tree, i int, cacheIsWitness bool) (tells bool, _ error) {
	f, tells, err := c.readyOpen(t, i, cacheIsWitness)
	if f != nil {
		err = tree.Failure("read", t.Path(i), f.Close())
	}
	return tells, err
}

// readyOpen is [clock.ready], but returns the file's handle for the read, unless it had to close that.
func (c *clock) readyOpen(t *tree.Tree, i int, cacheIsWitness bool) (_ *os.File, tells bool, _ error) {
	f, err := t.Open(i)
	if err != nil {
		return nil, false, tree.Failure("read", t.Path(i), err)
	}
	alone := !c.local || !errors.Is(system.CheckNoWriter(f), syscall.EAGAIN)
	if alone && cacheIsWitness {
		return f, c.tells, nil
	}
	return nil, c.tells && alone, tree.Failure("read", t.Path(i), system.CloseUncached(f))
}
