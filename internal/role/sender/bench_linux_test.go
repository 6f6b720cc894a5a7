package sender

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/core/geometry"
	"baton/internal/core/identity"
	"baton/internal/core/parity"
	"baton/internal/files/source"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/kit/treetest"
	"baton/internal/system/buffer"
	"baton/internal/system/disk"
)

// encoderOf scans path, and opens the journal in dir.
func encoderOf(b *testing.B, path, dir string) *encoder {
	files, err := source.Scan(b.Context(), path, source.Options{})
	treetest.Must(b, err)
	e := &encoder{listing: files.Listing().Encode(), contents: files, sender: identity.NewKey()}
	e.g, err = geometry.Plan(int64(len(e.listing)), files.Listing().ContentBytes())
	treetest.Must(b, err)
	e.code = parity.New(e.g)
	e.journal, err = openJournal(disk.Disk{}, &attempt{dir: dir}, "a benchmark")
	treetest.Must(b, err)
	return e
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkEncode reads, seals and signs a cached file, into as many rows of memory as a send has.
func BenchmarkEncode(b *testing.B) {
	const size = 1 << 30
	path := filepath.Join(b.TempDir(), "master")
	treetest.Must(b, sample.File(path, size, 1))
	e := encoderOf(b, path, b.TempDir())
	var rows [3][][]byte
	for i := range len(rows) * e.g.Width() {
		sealed := buffer.New(buffer.PageBytes + e.g.SealedBytes() - geometry.NonceBytes)[buffer.PageBytes-geometry.NonceBytes:]
		clear(sealed)
		rows[i%len(rows)] = append(rows[i%len(rows)], sealed)
	}
	b.SetBytes(size)
	began := cpuTime()
	for b.Loop() {
		for row := range e.g.Rows() {
			lot, inStripe := e.g.Locate(row * e.g.Data)
			_, _, err := e.encode(b.Context(), e.g.Stripe(lot), inStripe, rows[row%len(rows)])
			treetest.Must(b, err)
		}
	}
	b.ReportMetric((cpuTime()-began).Seconds()/float64(b.N)/(size/1e9), "cpu-s/GB")
}

// BenchmarkResumeOf8TB times a send's own work, after a kill at 90% of 170,000 sparse frames: what comes
// before it can ask the relays what they hold, and then the roots of the stripes that it had finished.
func BenchmarkResumeOf8TB(b *testing.B) {
	const frames, frameBytes = 170_000, 47_000_000
	path, dir := b.TempDir(), b.TempDir()
	for i := range frames {
		frame, err := os.Create(filepath.Join(path, fmt.Sprintf("reel.%07d.exr", i)))
		treetest.Must(b, err)
		treetest.Must(b, frame.Truncate(frameBytes))
		treetest.Must(b, frame.Close())
	}
	e := encoderOf(b, path, dir)
	finished := e.g.Stripes() * 9 / 10
	for row := range e.g.FirstRow(finished) {
		treetest.Must(b, e.journal.putRow(row, make([]digest.Hash, e.g.Width())))
	}
	treetest.Must(b, e.journal.sync())
	e.journal.close()
	spent := map[string]time.Duration{}
	timed := func(name string, work func()) {
		began, cpu := time.Now(), cpuTime()
		work()
		spent[name+"-s"] += time.Since(began)
		spent[name+"-cpu-s"] += cpuTime() - cpu
	}
	for b.Loop() {
		timed("scan", func() { e = encoderOf(b, path, dir) })
		timed("journal", func() {
			encoded, err := e.encodedRows()
			treetest.Must(b, err)
			if encoded[finished-1].Len() != e.g.RowsIn(finished-1) || encoded[finished].Len() != 0 {
				b.Fatal("the journal has other rows")
			}
		})
		timed("roots", func() {
			for stripe := range finished {
				_, err := e.roots(stripe)
				treetest.Must(b, err)
			}
		})
		e.journal.close()
	}
	for name, total := range spent {
		b.ReportMetric(total.Seconds()/float64(b.N), name)
	}
}
