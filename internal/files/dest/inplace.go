package dest

// An existing file of the right size under the final name lends its bytes to the stage, so they are checked where
// they are. The file stays in place unless some bytes prove wrong. The correct bytes for those ranges are then
// written to the stage, and the commit adds the rest: see complete.go.

import (
	"cmp"
	"context"
)

// InPlace reports whether files under the final name may hold all of r. [Dest.ReadAt] reads those,
// and they can't be trusted before they are checked.
func (d *Dest) InPlace(r Range) bool {
	for span := range d.layout.Spans(r) {
		if d.present[span.Entry] != alike {
			return false
		}
	}
	return true
}

// rangeOf returns where entry i lies in the contents.
func (s *shape) rangeOf(i int) Range {
	size := s.listing.Entries[i].Size
	return Range{Off: s.layout[i] - size, Length: size}
}

// rangeIn returns where p lies in the contents, if it stands at off in entry i.
func (s *shape) rangeIn(i int, p []byte, off int64) Range {
	return Range{Off: s.rangeOf(i).Off + off, Length: int64(len(p))}
}

// borrows reports whether the bytes of entry i that the stage lacks are read from the final tree.
func (s *stage) borrows(i int) bool { return s.present[i] == alike && s.listing.Entries[i].Size > 0 }

// inPlace reports whether all bytes of entry i are read from the final tree.
func (s *stage) inPlace(i int) bool { return s.borrows(i) && !s.own.Touches(s.rangeOf(i)) }

// A fileReader fills p from off on in the file that is entry i.
type fileReader = func(i int, p []byte, off int64) error

// withBorrowed adds the borrowed bytes to a reader of the staged ones.
func (s *stage) withBorrowed(staged fileReader) fileReader {
	return func(i int, p []byte, off int64) error {
		if !s.borrows(i) {
			return staged(i, p, off)
		}
		r, at := s.rangeIn(i, p, off), int64(0)
		upTo := func(end int64, read fileReader) (err error) {
			if end > at {
				err = read(i, p[at:end], off+at)
			}
			at = end
			return err
		}
		for _, gap := range s.own.Gaps(r) {
			if err := cmp.Or(upTo(gap.Off-r.Off, staged), upTo(gap.End()-r.Off, readerOf(s.final))); err != nil {
				return err
			}
		}
		return upTo(r.Length, staged)
	}
}

// examineFinal looks at the final tree. A file that has gone from its place is missing from the stage from now on.
func (d *Dest) examineFinal(ctx context.Context) (findings, []fingerprint, error) {
	found, prints, err := d.examine(ctx, d.final.tree, d.clock)
	for i, f := range found {
		if err == nil && f != alike && d.stage.borrows(i) {
			d.present[i] = f
		}
	}
	return found, prints, err
}

// doubtfulInPlace returns the files in place that are not known to be as they were read, and takes their fingerprints anew.
func (d *Dest) doubtfulInPlace(ctx context.Context) (doubtful []int, _ error) {
	if d.present[0] != alike {
		return nil, nil
	}
	_, prints, err := d.examineFinal(ctx)
	for i, now := range prints {
		if err == nil && d.stage.inPlace(i) && !d.clock.same(now, d.prints[i]) {
			doubtful, d.prints[i] = append(doubtful, i), now
		}
	}
	return doubtful, err
}
