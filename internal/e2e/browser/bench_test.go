//go:build linux

package browser

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farline"
)

var (
	cores     = flag.String("cores", "", "the cores for the browser, such as 0-3")
	megabytes = flag.Int64("megabytes", 2000, "the size of the benchmarks' package")
	frames    = flag.Int("frames", 200, "the files of the benchmarks' folder")
	relays    = flag.Int("relays", 24, "the relays of the benchmarks' network")
)

const (
	roundTrip = 100 * time.Millisecond
	gigabit   = 118e6 // bytes a second, after TCP's headers
)

// behind starts a browser whose page and gateway are at the far end of a line.
func behind(b *testing.B, browser string, rate int64) user {
	line := farline.Open(farline.Shape{Rate: rate, RoundTrip: roundTrip}, func(addr string) bool { return strings.HasPrefix(addr, "127.0.0.1:") })
	b.Cleanup(line.Close)
	u := user{b, browsers[browser](b, line.Addr())}
	time.Sleep(5 * time.Second) // a browser that has just started is busy
	return u
}

func startForBenchmark(b *testing.B) *cluster.Cluster {
	c := ct.Start(b, cluster.Options{Relays: *relays, Users: []string{"alice"}, Page: true, Capacity: *megabytes*1e6 + 1e9})
	warm := user{b, startChromium(b, "")} // the first visitor waits for the page's build
	warm.newTab(c.Page)
	warm.see("This page needs a link")
	warm.browser().stop()
	return c
}

// BenchmarkClickToList is a first visit, at 100 Mbit/s.
func BenchmarkClickToList(b *testing.B) {
	c := startForBenchmark(b)
	path, _ := ct.Package(b, *frames, 20e6, 1)
	p := send(b, c, path, []string{"North"}, "--browser")
	for _, browser := range slices.Sorted(maps.Keys(browsers)) {
		b.Run(browser, func(b *testing.B) {
			u := behind(b, browser, gigabit/10)
			began := time.Now()
			u.newTab(p.Links[0].Link)
			u.see("Opening the link")
			b.ReportMetric(time.Since(began).Seconds(), "s-to-page")
			u.see("reel-0")
			b.ReportMetric(time.Since(began).Seconds(), "s-to-list")
		})
	}
}

// BenchmarkSave runs from the click on Save to the receipt, at 1 Gbit/s. Its user shows a download at once.
func BenchmarkSave(b *testing.B) {
	c := startForBenchmark(b)
	for _, way := range []string{"chromium/file", "firefox/file", "chromium/folder"} {
		b.Run(way, func(b *testing.B) {
			browser, kind, _ := strings.Cut(way, "/")
			size := *megabytes * 1e6
			path, _ := ct.Package(b, map[string]int{"folder": *frames}[kind], size, 1)
			p := send(b, c, path, []string{"North"}, "--browser", "--copies", "1")
			defer func() { ct.Check(b, p.alice.Run(b.Context(), "cancel", p.Delivery).Err()) }()
			u, out := behind(b, browser, gigabit), b.TempDir()
			u.newTab(p.Links[0].Link)
			u.see("Save and sign")
			saved, label, transferred := filepath.Join(out, filepath.Base(path)), "Save", "One step is left"
			if kind == "folder" {
				u.driver.(*chromium).willPick(out)
				label, transferred = "Save into a folder…", "Reading the files back"
			}
			before, peak := u.browser().usage(), u.browser().watchMemory()
			u.push(label)
			began := time.Now()
			u.see(transferred)
			b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), "MB/s")
			after := u.browser().usage()
			if kind == "file" {
				saved = u.downloaded(filepath.Base(path), size)
				u.chooseFile(saved)
			}
			u.see("Saved and signed")
			b.ReportMetric(time.Since(began).Seconds()/(float64(size)/gigabit), "stretch")
			b.ReportMetric(float64(peak())/1e6, "peak-MB")
			all, busiest := after.since(before)
			b.ReportMetric(all/(float64(size)/1e9), "cpu-s/GB")
			b.ReportMetric(busiest/(float64(size)/1e9), "thread-s/GB")
			ct.Check(b, ct.Want("a receipt", p.signed(b, p.Links[0]), true))
			ct.Check(b, sameFiles(path, saved))
		})
	}
}

// A usage is what all processes of a browser have used.
type usage struct {
	seconds map[string]float64 // of CPU, by thread
	bytes   int64              // that no file backs
}

func (r *remote) usage() usage {
	u := usage{seconds: map[string]float64{}}
	fieldsOf := func(dir string) []string { // of proc_pid_stat(5), from the third on
		stat, _ := os.ReadFile(filepath.Join(dir, "stat")) // it may have ended
		return strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if fields := fieldsOf(process); len(fields) < 13 || fields[2] != strconv.Itoa(r.process.Process.Pid) {
			continue
		}
		var size, resident, shared int64
		statm, _ := os.ReadFile(filepath.Join(process, "statm"))
		_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
		u.bytes += (resident - shared) * int64(os.Getpagesize())
		threads, _ := filepath.Glob(filepath.Join(process, "task", "*"))
		for _, thread := range threads {
			if fields := fieldsOf(thread); len(fields) > 12 {
				own, _ := strconv.ParseFloat(fields[11], 64)
				system, _ := strconv.ParseFloat(fields[12], 64)
				u.seconds[thread] = (own + system) / 100
			}
		}
	}
	return u
}

func (u usage) since(before usage) (all, busiest float64) {
	for thread, seconds := range u.seconds {
		all, busiest = all+seconds-before.seconds[thread], max(busiest, seconds-before.seconds[thread])
	}
	return all, busiest
}

// watchMemory samples the browser's memory until peak is called.
func (r *remote) watchMemory() (peak func() int64) {
	result := make(chan int64)
	go func() {
		for most := int64(0); ; {
			select {
			case result <- most:
				return
			case <-r.t.Context().Done():
				return
			case <-time.After(time.Second):
				most = max(most, r.usage().bytes)
			}
		}
	}()
	return func() int64 { return <-result }
}
