//go:build linux

package dest

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"baton/internal/core/listing"
	"baton/internal/files/source"
	"baton/internal/files/tree"
	"baton/internal/system/buffer"
)

// BenchmarkRoundTrip receives a package into the temporary folder, and then
// reads it as a sender does. Run one shape at a time, with -benchtime=1x: the
// peak memory is the whole process's.
func BenchmarkRoundTrip(b *testing.B) { eachShape(b, false) }

// BenchmarkReopenHuge times a rerun until its first write, with 90% of 8 TB there as holes.
func BenchmarkReopenHuge(b *testing.B) {
	const size = 8e12
	l := &listing.Listing{Name: "film", Entries: []listing.Entry{{Kind: listing.File, Mode: 0o644, Size: size}}}
	out, v := b.TempDir(), roomy{}
	write := func() {
		d, err := open(b.Context(), out, l, Options{}, v)
		must(b, err)
		must(b, d.WriteAt([]byte("x"), size*0.9))
		must(b, d.Close())
	}
	write()
	for b.Loop() {
		write()
	}
}

// roomy has space for anything, and reserves none.
type roomy struct{ disk }

func (roomy) space(string) (space, error) {
	return space{usage: usage{1 << 60, 1}, totalBytes: 1 << 60}, nil
}
func (roomy) reserve(*os.File, int64) error { return nil }

// BenchmarkResume also stops before the commit, and goes on as a rerun does.
func BenchmarkResume(b *testing.B) { eachShape(b, true) }

func eachShape(b *testing.B, resume bool) {
	b.Helper()
	for name, shape := range map[string]struct{ files, size, nameBytes int }{
		"master":    {1, 4 << 30, 16},
		"frames":    {320, 12_746_001, 16},
		"small":     {172_800, 8000, 16},
		"longnames": {250_000, 1024, 195},
		"million":   {1_000_000, 100, 16},
	} {
		b.Run(name, func(b *testing.B) {
			l := &listing.Listing{Name: "film", Entries: make([]listing.Entry, 1+shape.files)}
			l.Entries[0] = listing.Entry{Kind: listing.Folder, Mode: 0o755}
			for i := range shape.files {
				l.Entries[1+i] = listing.Entry{
					Kind: listing.File, Mode: 0o644, Size: int64(shape.size), ModTime: 1.7e18,
					Name: fmt.Sprintf("%0*d.dpx", shape.nameBytes-len(".dpx"), i),
				}
			}
			for b.Loop() {
				roundTrip(b, l, resume)
			}
			var used syscall.Rusage
			must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
			b.ReportMetric(float64(used.Maxrss)/1024, "peak-MiB")
		})
	}
}

func roundTrip(b *testing.B, l *listing.Listing, resume bool) {
	b.Helper()
	const piece, inFlight = 1 << 20, 16
	buffers, total := make(chan []byte, inFlight), l.ContentBytes()
	for range inFlight {
		buffers <- append(buffer.New(piece)[:0], noise(piece)...)
	}
	eachPiece := func(use func(p []byte, off int64) error) {
		offsets := make(chan int64, total/piece+1)
		for off := int64(0); off < total; off += piece {
			offsets <- off
		}
		must(b, tree.Each(b.Context(), len(offsets), func(int) error {
			p, off := <-buffers, <-offsets
			defer func() { buffers <- p }()
			return use(p[:min(piece, total-off)], off)
		}))
	}
	start := time.Now()
	lap := func(unit string) {
		b.ReportMetric(time.Since(start).Seconds(), unit)
		start = time.Now()
	}
	out := b.TempDir()
	d, err := Open(b.Context(), out, l, Options{})
	must(b, err)
	lap("open-s")
	eachPiece(d.WriteAt)
	lap("write-s")
	if resume {
		must(b, d.Close())
		d, err = Open(b.Context(), out, l, Options{})
		must(b, err)
		lap("reopen-s")
		eachPiece(d.ReadAt)
		lap("readback-s")
	}
	path, err := d.Commit(b.Context(), func(_ context.Context, files *View, _ []Range) ([]Range, error) {
		eachPiece(files.ReadAt)
		return nil, nil
	})
	must(b, err)
	must(b, d.Finish())
	lap("commit-s")
	s, err := source.Scan(b.Context(), path, source.Options{})
	must(b, err)
	lap("scan-s")
	eachPiece(s.ReadAt)
	lap("read-s")
	must(b, s.Close())
}
