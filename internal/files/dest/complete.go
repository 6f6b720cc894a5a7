package dest

// A staged file may hold only the bytes that were wrong in the existing file under the final name. The code here
// copies the rest into it. The existing file may be the only copy of an earlier version, so it is never written
// to.

import (
	"cmp"
	"context"
	"os"
	"sync/atomic"
)

// Clones begin and end at multiples of cloneGrain, which is a record of ZFS and whole blocks elsewhere.
// One call takes cloneBytes at most, so that the receive can be stopped.
const cloneGrain, cloneBytes = 128 << 10, 1 << 30

// copyBorrowed completes the files that have both staged and borrowed bytes. prints are the fingerprints with
// which the files in place were found right.
func (s *stage) copyBorrowed(ctx context.Context, prints []fingerprint, check Check) error {
	defer s.final.Release()
	for i := range s.listing.Entries {
		if s.borrows(i) && !s.inPlace(i) && !s.own.Covers(s.rangeOf(i)) {
			if err := s.complete(ctx, i, prints[i], check); err != nil {
				return err
			}
		}
	}
	return nil
}

// complete clones what it can of the file in place, and copies the rest. A clone has the very blocks that were
// found right, and a copy is checked on its way. So the staged file is then as trustworthy as a downloaded file,
// unless the file in place was touched.
func (s *stage) complete(ctx context.Context, i int, right fingerprint, check Check) error {
	whole := s.rangeOf(i)
	gaps := s.own.Gaps(whole)
	if gaps[0].Off == whole.Off {
		s.firstOwn[i] = gaps[0].Length
	}
	untouched := func() bool {
		info, err := s.final.Lstat(i)
		return err == nil && s.clock.same(s.clock.print(s.final, i, info), right)
	}
	if !untouched() {
		s.distrustWrites(i)
	} else if s.clock.tells && whole.Length >= largeFileBytes {
		s.clone(ctx, i, gaps)
	}
	passed, err := s.copyChecked(ctx, i, check)
	if err != nil {
		s.distrustWrites(i)
		return err
	} else if !passed || !untouched() {
		s.distrustWrites(i)
	}
	s.own.Add(whole)
	for _, gap := range gaps { // only now, since the follower takes the file as soon as it is whole
		s.arrived(gap)
	}
	return nil
}

// clone shares the gaps' blocks with the file in place, and stops at the first failure. Most file systems can't
// clone, and any other cause shows in the copy.
func (s *stage) clone(ctx context.Context, i int, gaps []Range) {
	start := s.rangeOf(i).Off
	for _, gap := range gaps {
		end := (gap.End() - start) / cloneGrain * cloneGrain
		for off := (gap.Off - start + cloneGrain - 1) / cloneGrain * cloneGrain; off < end && ctx.Err() == nil; off += cloneBytes {
			length := min(end-off, cloneBytes)
			open, err := s.useOpen(i, func(to *stagedFile) error {
				return s.final.Use(i, func(from *os.File) error { return cloneRange(to.File, from, off, length) })
			})
			if !open || err != nil {
				return
			}
			s.own.Add(Range{Off: start + off, Length: length})
		}
	}
}

// copyChecked has check read what entry i still borrows, and writes the bytes that it reads. It reports
// whether all were right. If not, the read back will say why.
func (s *stage) copyChecked(ctx context.Context, i int, check Check) (passed bool, _ error) {
	staged := s.newTree()
	defer staged.Release()
	var writeErr atomic.Pointer[error]
	read := s.withBorrowed(readerOf(staged))
	copying := &View{s.shape, s.final, func(entry int, p []byte, off int64) error {
		if err := read(entry, p, off); err != nil || entry != i {
			return err
		}
		r := s.rangeIn(i, p, off)
		for _, gap := range s.own.Gaps(r) {
			err := s.write(i, p[gap.Off-r.Off:][:gap.Length], off+gap.Off-r.Off)
			if err == nil && s.sweep != nil {
				err = s.sweep.wrote(gap)
			}
			if err != nil {
				writeErr.CompareAndSwap(nil, &err)
				return context.Canceled // check would go on after an error that looks like a lost read
			}
		}
		return nil
	}}
	wrong, err := check(ctx, copying, s.own.Gaps(s.rangeOf(i)))
	return err == nil && len(wrong) == 0 && s.own.Covers(s.rangeOf(i)), cmp.Or(*cmp.Or(writeErr.Load(), new(error)), context.Cause(ctx))
}

// distrustWrites makes sure that entry i counts as right only after it is read back.
func (s *stage) distrustWrites(i int) {
	s.used[i].Store(true)
	s.files.Drop(i)
	s.guards.Drop(i)
	s.small.take(i) // the copy's own sums can't fill the file
}
