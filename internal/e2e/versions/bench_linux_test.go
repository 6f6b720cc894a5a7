package versions_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
)

var (
	fileBytes = flag.Int64("file", 1e9, "the size of the one file, for BenchmarkSecondVersion")
	onDisk    = flag.String("disk", "", "a folder on a disk for its users' files, if the temporary one is in memory")
)

// BenchmarkSecondVersion measures what a second version costs against the first, and against a read of its source.
func BenchmarkSecondVersion(b *testing.B) {
	for _, frameBytes := range []int64{100_000, 1_000_000} {
		b.Run(fmt.Sprintf("frames-%dkB", frameBytes/1000), func(b *testing.B) {
			dir := usersDir(b)
			render := func(name string, seed int) {
				ct.Check(b, sample.File(filepath.Join(dir, name), frameBytes, uint64(seed)))
			}
			for n := range 3000 {
				render(frame(n), n)
			}
			measure(b, dir, 4*frameBytes, func() {
				for n, name := range []string{frame(7), frame(1200), frame(2200), "2500b.dpx"} {
					render(name, 3000+n)
				}
				ct.Check(b, os.Remove(filepath.Join(dir, frame(600))))
			})
		})
	}
	b.Run("file", func(b *testing.B) {
		const changed = 1_000_000
		dir := usersDir(b)
		path := filepath.Join(dir, "master.mov")
		ct.Check(b, sample.File(path, *fileBytes, 1))
		measure(b, dir, changed, func() {
			file := ct.Must(os.OpenFile(path, os.O_WRONLY, 0))(b)
			ct.Must(file.WriteAt(make([]byte, changed), *fileBytes/3))(b)
			ct.Check(b, file.Close())
		})
	})
}

func usersDir(b *testing.B) string {
	dir := ct.Must(os.MkdirTemp(*onDisk, "files"))(b)
	b.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// measure sends dir in one copy, and again after an edit. Then one recipient updates, and another has nothing.
func measure(b *testing.B, dir string, changed int64, edit func()) {
	c := ct.Start(b, cluster.Options{Relays: 8, Capacity: 100e9, Users: []string{"alice", "bob", "carol"}})
	run := func(b *testing.B, metric, user string, args ...string) cluster.Transfer {
		ran := c.User(user).JSON(b.Context(), args...)
		b.ReportMetric(ran.Wall.Seconds(), metric+"-s")
		b.ReportMetric(ran.CPU.Seconds(), metric+"-cpu-s")
		b.ReportMetric(float64(ran.PeakBytes)/1e6, metric+"-peak-MB")
		return ct.Must(cluster.Last[cluster.Transfer](ran))(b)
	}
	var first, second cluster.Transfer
	b.Run("send", func(b *testing.B) {
		uncache(b, dir)
		first = run(b, "first", "alice", "send", dir, "--to", "bob,carol", "--copies", "1")
		edit()
		uncache(b, dir)
		b.ReportMetric(read(b, dir).Seconds(), "read-s")
		uncache(b, dir)
		second = run(b, "second", "alice", "send", dir, "--replaces", first.Delivery, "--copies", "1")
		b.ReportMetric(float64(second.SentBytes)/1e6, "uploaded-MB")
		b.ReportMetric(100*float64(second.SentBytes-changed)/float64(second.Bytes), "beyond-changed-%")
	})
	b.Run("receive", func(b *testing.B) {
		want, out := ct.Must(sample.Describe(dir))(b), usersDir(b)
		run(b, "first", "bob", "receive", first.Delivery, "--out", out)
		for _, r := range []struct{ metric, user string }{{"update", "bob"}, {"whole", "carol"}} {
			got := run(b, r.metric, r.user, "receive", second.Delivery, "--out", out, "--overwrite")
			b.ReportMetric(float64(got.ReceivedBytes)/1e6, r.metric+"-MB")
			ct.Check(b, errors.Join(want.Check(got.Path), os.RemoveAll(got.Path)))
		}
	})
}

func uncache(b *testing.B, dir string) {
	eachFile(b, dir, func(file *os.File) error {
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	})
}

// read returns how long `cat` would take.
func read(b *testing.B, dir string) time.Duration {
	began, buffer := time.Now(), make([]byte, 128<<10)
	eachFile(b, dir, func(file *os.File) error {
		_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{file}, buffer) // bare, so that they use the buffer
		return err
	})
	return time.Since(began)
}

func eachFile(b *testing.B, dir string, visit func(*os.File) error) {
	for _, entry := range ct.Must(os.ReadDir(dir))(b) {
		file := ct.Must(os.Open(filepath.Join(dir, entry.Name())))(b)
		ct.Check(b, errors.Join(visit(file), file.Close()))
	}
}
