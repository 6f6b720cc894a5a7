package encode

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"baton/internal/core/delivery"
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
func encoderOf(b *testing.B, path, dir string) *Encoder {
	files, err := source.Scan(b.Context(), path, source.Options{})
	treetest.Must(b, err)
	e := &Encoder{Listing: files.Listing().Encode(), Contents: files, Sender: identity.NewKey()}
	e.Geometry, err = geometry.Plan(int64(len(e.Listing)), files.Listing().ContentBytes())
	treetest.Must(b, err)
	e.Code = parity.New(e.Geometry)
	e.Journal, err = OpenJournal(disk.Disk{}, dir, delivery.ID{})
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
	for i := range len(rows) * e.Geometry.Width() {
		sealed := buffer.New(buffer.PageBytes + e.Geometry.SealedBytes() - geometry.NonceBytes)[buffer.PageBytes-geometry.NonceBytes:]
		clear(sealed)
		rows[i%len(rows)] = append(rows[i%len(rows)], sealed)
	}
	b.SetBytes(size)
	began := cpuTime()
	for b.Loop() {
		for row := range e.Geometry.Rows() {
			lot, inStripe := e.Geometry.Locate(row * e.Geometry.Data)
			_, _, err := e.Encode(b.Context(), e.Geometry.Stripe(lot), inStripe, rows[row%len(rows)])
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
	finished := e.Geometry.Stripes() * 9 / 10
	for row := range e.Geometry.FirstRow(finished) {
		treetest.Must(b, e.Journal.putRow(row, make([]digest.Hash, e.Geometry.Width())))
	}
	treetest.Must(b, e.Journal.sync())
	e.Journal.Close()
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
			encoded, err := e.EncodedRows()
			treetest.Must(b, err)
			if encoded[finished-1].Len() != e.Geometry.RowsIn(finished-1) || encoded[finished].Len() != 0 {
				b.Fatal("the journal has other rows")
			}
		})
		timed("roots", func() {
			for stripe := range finished {
				_, err := e.Roots(stripe)
				treetest.Must(b, err)
			}
		})
		e.Journal.Close()
	}
	for name, total := range spent {
		b.ReportMetric(total.Seconds()/float64(b.N), name)
	}
}
