package bucket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton/internal/core/listing"
	"baton/internal/files/tree"
)

const (
	// chunkBytes is the most that one request reads.
	chunkBytes = 8 << 20
	// aheadBytes is more than a row, so the next row arrives while one is encoded.
	aheadBytes = 96 << 20
	// disorder is how far from the end of a run a read may begin and still belong to it. 16 pieces are read at once.
	disorder = 16 << 20
	// mostRuns lets a send read rows again for a new holder, and go on with the others.
	mostRuns = 4
)

var errChanged = errors.New("it changed after it was listed")

// A reader gives a package's contents from the objects that one listing has found, and from no other version of them.
// It reads ahead of reads that come in order, by no more than those have taken so far. So scattered reads cost only
// their own bytes.
type reader struct {
	client  *Client
	top     place
	layout  listing.Layout
	only    listing.Selection
	objects []object // by entry; one that does not exist can't be read
	ahead   int64

	ctx      context.Context // of the requests, which outlast the reads that begin them
	stop     context.CancelFunc
	requests chan struct{}
	rooms    sync.Pool

	mu      sync.Mutex
	runs    []*run   // the latest first
	fetches []*fetch // in order, and apart
	held    int64    // their bytes
	reads   int64    // counts the calls, as a clock
}

// A run is some reads that follow each other.
type run struct {
	start, end int64
	taken      int64 // bytes
	asked      int64 // where its reads ahead end
}

// A fetch is one request, and its bytes until they are all read.
type fetch struct {
	listing.Range
	done chan struct{}
	data []byte
	err  error

	unread  int64
	users   int
	touched int64 // see reader.reads
	dropped bool
}

func (c *Client) newReader(ctx context.Context, top place, l *listing.Listing, only listing.Selection, objects []object) *reader {
	r := &reader{client: c, top: top, layout: l.Layout(), only: only, objects: objects, ahead: aheadBytes, requests: make(chan struct{}, atOnce)}
	r.rooms.New = func() any { return new([chunkBytes]byte) }
	r.ctx, r.stop = context.WithCancel(ctx)
	return r
}

// ReadAt leaves the bytes of unwanted entries as they are.
func (r *reader) ReadAt(p []byte, off int64) error {
	wanted := listing.Range{Off: off, Length: int64(len(p))}
	switch {
	case len(p) == 0:
		return nil
	case !r.layout.Holds(wanted):
		return tree.Failure("read", r.top.String(), tree.ErrShort)
	case !r.Has(wanted):
		return tree.Failure("read", r.top.String(), fs.ErrNotExist)
	}
	var failed error
	for _, f := range r.claim(wanted) {
		from, to := max(off, f.Off), min(wanted.End(), f.End())
		if <-f.done; f.err == nil {
			copy(p[from-off:to-off], f.data[from-f.Off:])
		} else if failed == nil {
			failed = f.err
		}
		r.release(f, to-from)
	}
	return failed
}

// Has reports whether all wanted entries in a range have objects.
func (r *reader) Has(wanted listing.Range) bool {
	for span := range r.layout.Spans(wanted) {
		if r.only.Has(span.Entry) && !r.objects[span.Entry].exists() {
			return false
		}
	}
	return true
}

// claim returns the fetches that hold a range, and begins those that should follow.
func (r *reader) claim(wanted listing.Range) (holding []*fetch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads++
	in := r.runOf(wanted)
	limit := wanted.End()
	if in.taken*10 >= (in.end-in.start-disorder)*9 { // or else it skips too much
		limit = in.end + min(in.taken, r.ahead)
	}
	r.dropStale()
	if wanted.End() < in.asked {
		r.cover(wanted.Off, wanted.End(), wanted.End())
		in.asked = r.cover(in.asked, in.asked, limit)
	} else {
		in.asked = r.cover(wanted.Off, wanted.End(), limit)
	}
	for _, f := range r.fetches[r.after(wanted.Off):] {
		if f.Off >= wanted.End() {
			break
		}
		f.users, f.touched, holding = f.users+1, r.reads, append(holding, f)
	}
	return holding
}

func (r *reader) runOf(read listing.Range) *run {
	in := &run{start: read.Off}
	if at := slices.IndexFunc(r.runs, func(in *run) bool { return read.Off >= in.end-2*disorder && read.Off <= in.end+disorder }); at >= 0 {
		in = r.runs[at]
		r.runs = slices.Delete(r.runs, at, at+1)
	}
	r.runs = slices.Insert(r.runs[:min(len(r.runs), mostRuns-1)], 0, in)
	in.end, in.taken = max(in.end, read.End()), in.taken+read.Length
	return in
}

// after returns the index of the first fetch that ends after off.
func (r *reader) after(off int64) int {
	return sort.Search(len(r.fetches), func(i int) bool { return r.fetches[i].End() > off })
}

// cover begins the fetches that are lacking from off to needed. It goes on towards limit while whole requests fit and
// there is room, and returns where it has stopped.
func (r *reader) cover(off, needed, limit int64) int64 {
	for off < limit {
		at, entry := r.after(off), sort.Search(len(r.layout), func(i int) bool { return r.layout[i] > off })
		switch {
		case entry == len(r.layout):
			return off
		case at < len(r.fetches) && r.fetches[at].Off <= off:
			off = r.fetches[at].End()
			continue
		case !r.only.Has(entry) || !r.objects[entry].exists():
			off = r.layout[entry]
			continue
		}
		end := min(off+chunkBytes, r.layout[entry])
		if at < len(r.fetches) {
			end = min(end, r.fetches[at].Off)
		}
		if end > limit || r.held+end-off > r.ahead+disorder || len(r.fetches) >= 8*atOnce {
			if off >= needed {
				break
			}
			end = min(end, needed)
		}
		f := &fetch{Range: listing.Range{Off: off, Length: end - off}, done: make(chan struct{}), unread: end - off, touched: r.reads}
		r.fetches, r.held = slices.Insert(r.fetches, at, f), r.held+f.Length
		go r.perform(f, entry)
		off = end
	}
	return off
}

// dropStale frees what a run has left behind, once twice as many reads have passed as could have been ahead of it.
func (r *reader) dropStale() {
	const patience = 2 * aheadBytes >> 20
	if r.reads%16 == 0 {
		for _, f := range slices.Clone(r.fetches) {
			if r.reads-f.touched > patience {
				r.drop(f)
			}
		}
	}
}

func (r *reader) drop(f *fetch) {
	if !f.dropped {
		at := r.after(f.Off)
		f.dropped, r.fetches, r.held = true, slices.Delete(r.fetches, at, at+1), r.held-f.Length
	}
}

func (r *reader) release(f *fetch, taken int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f.users, f.unread = f.users-1, f.unread-taken; f.unread <= 0 || f.err != nil {
		r.drop(f)
	}
	if f.dropped && f.users == 0 && len(f.data) == chunkBytes {
		r.rooms.Put((*[chunkBytes]byte)(f.data))
	}
}

func (r *reader) perform(f *fetch, entry int) {
	defer close(f.done)
	r.requests <- struct{}{}
	defer func() { <-r.requests }()
	if f.Length == chunkBytes {
		f.data = r.rooms.Get().(*[chunkBytes]byte)[:]
	} else {
		f.data = make([]byte, f.Length)
	}
	o := r.objects[entry]
	f.err = r.client.get(r.ctx, r.top, o, f.data, f.Off-(r.layout[entry]-o.size))
}

// get fills p from o. After a cut answer it asks only for the rest. A server may ignore the condition and the range,
// so both are checked in the answer.
func (c *Client) get(ctx context.Context, in place, o object, p []byte, off int64) error {
	_, err := call(ctx, c, "read", in.address(o.key), func() (none struct{}, _ error) {
		span := fmt.Sprintf("%d-%d", off, off+int64(len(p))-1)
		got, err := c.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: &in.bucket, Key: &o.key, Range: new("bytes=" + span), IfMatch: quoted(o.etag)})
		if status := statusOf(err); status == http.StatusPreconditionFailed || status == http.StatusRequestedRangeNotSatisfiable || hasCode(err, "NoSuchKey") {
			return none, errChanged
		} else if err != nil {
			return none, err
		}
		defer got.Body.Close()
		whole := got.ContentRange == nil && int64(len(p)) == o.size && aws.ToInt64(got.ContentLength) == o.size
		if bare(got.ETag) != o.etag {
			return none, errChanged
		} else if !whole && strings.TrimPrefix(aws.ToString(got.ContentRange), "bytes ") != fmt.Sprintf("%s/%d", span, o.size) {
			return none, fmt.Errorf("%w: it has other bytes than those asked for", errUnsound)
		}
		n, err := io.ReadFull(got.Body, p)
		p, off = p[n:], off+int64(n)
		return none, err
	})
	return err
}

// Refresh drops what was read ahead.
func (r *reader) Refresh() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.fetches {
		f.dropped = true
	}
	r.runs, r.fetches, r.held = nil, nil, 0
}

// Close ends the reads ahead.
func (r *reader) Close() error {
	r.stop()
	r.Refresh()
	return nil
}
