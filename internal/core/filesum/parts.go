package filesum

import (
	"context"
	"io"
	"slices"
	"sort"
	"sync"
)

// readBytes is how much of a file is read at a time.
const readBytes = 4 << 20

// Parts are the sums of what has been read of one file, in any order. The zero value is empty, and safe for
// concurrent use.
type Parts struct {
	mu   sync.Mutex
	runs []run // in order, and apart
}

type run struct {
	from, to int64
	sum      Sum
}

// Add notes the bytes at off, unless some of them are noted already.
func (p *Parts) Add(data []byte, off int64) {
	now := run{off, off + int64(len(data)), Of(data)}
	p.mu.Lock()
	defer p.mu.Unlock()
	at := sort.Search(len(p.runs), func(at int) bool { return p.runs[at].to > off })
	if at < len(p.runs) && p.runs[at].from < now.to {
		return
	}
	p.runs = slices.Insert(p.runs, at, now)
	for _, n := range []int{at, at - 1} {
		if n >= 0 && n+1 < len(p.runs) && p.runs[n].to == p.runs[n+1].from {
			first, next := p.runs[n], p.runs[n+1]
			p.runs = slices.Replace(p.runs, n, n+2, run{first.from, next.to, first.sum.Append(next.sum, next.to-next.from)})
		}
	}
}

// Complete returns the sum of a file of some size, and reads only what p lacks. It gives [io.EOF] if the file is shorter.
func (p *Parts) Complete(ctx context.Context, file io.ReaderAt, size int64) (sum Sum, _ error) {
	p.mu.Lock()
	runs := append(slices.Clone(p.runs), run{from: size, to: size})
	p.mu.Unlock()
	room, off := make([]byte, min(size, readBytes)), int64(0)
	for _, next := range runs {
		for off < next.from && ctx.Err() == nil {
			data := room[:min(next.from-off, int64(len(room)))]
			if n, err := file.ReadAt(data, off); n < len(data) {
				return 0, err
			}
			sum, off = sum.Append(Of(data), int64(len(data))), off+int64(len(data))
		}
		sum, off = sum.Append(next.sum, next.to-next.from), next.to
	}
	return sum, context.Cause(ctx)
}
