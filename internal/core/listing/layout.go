package listing

import (
	"iter"
	"sort"
)

// A Range is a run of bytes in a package's contents.
type Range struct{ Off, Length int64 }

// A Span is the part of a [Range] that lies in one file.
type Span struct {
	Entry    int
	FileOff  int64 // where it starts in the file
	From, To int64 // where it starts and ends, counted from the range's start
}

// A Layout maps offsets in the contents to files. It holds each entry's end.
type Layout []int64

// Layout returns where each of l's files lies in the contents.
func (l *Listing) Layout() Layout {
	ends := make(Layout, len(l.Entries))
	var end int64
	for i := range l.Entries {
		end += l.Entries[i].Size
		ends[i] = end
	}
	return ends
}

// Holds reports whether r lies wholly inside the contents.
func (y Layout) Holds(r Range) bool {
	return r.Off >= 0 && r.Length >= 0 && r.Length <= y[len(y)-1]-r.Off
}

// Spans cuts r at the files' boundaries. No span is empty, and whatever part
// of r lies past the contents is left out.
func (y Layout) Spans(r Range) iter.Seq[Span] {
	return func(yield func(Span) bool) {
		at, end := max(r.Off, 0), r.Off+r.Length
		for i := sort.Search(len(y), func(i int) bool { return y[i] > at }); i < len(y) && at < end; i++ {
			if y[i] == at {
				continue
			}
			span := Span{Entry: i, FileOff: at, From: at - r.Off, To: min(y[i], end) - r.Off}
			if i > 0 {
				span.FileOff -= y[i-1]
			}
			if !yield(span) {
				return
			}
			at = y[i]
		}
	}
}
