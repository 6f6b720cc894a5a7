//go:build linux

package browser

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"io/fs"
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
			sent := digest(b, path)
			ct.Check(b, os.RemoveAll(path)) // a third copy of 20 GB may not fit
			defer func() { ct.Check(b, p.alice.Run(b.Context(), "cancel", p.Delivery).Err()) }()
			u, out := behind(b, browser, gigabit), b.TempDir()
			u.newTab(p.Links[0].Link)
			u.see("Save and sign")
			saved, label, transferred := filepath.Join(out, filepath.Base(path)), "Save", "One step is left"
			if kind == "folder" {
				u.driver.(*chromium).willPick(out)
				label, transferred = "Save into a folder…", "Reading the files back"
			}
			before, samples := u.browser().usage(), u.browser().watchMemory()
			u.push(label)
			began := time.Now()
			u.see(transferred)
			b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), "MB/s")
			after, arrived := u.browser().usage(), time.Now()
			if kind == "file" {
				saved = u.downloaded(filepath.Base(path), size)
				u.chooseFile(saved)
			}
			u.see("Saved and signed")
			b.ReportMetric(time.Since(began).Seconds()/(float64(size)/gigabit), "stretch")
			b.ReportMetric(time.Since(arrived).Seconds(), "s-to-read-back")
			reportMemory(b, samples())
			reportCPU(b, before, after, float64(size)/1e9)
			ct.Check(b, ct.Want("a receipt", p.signed(b, p.Links[0]), true))
			ct.Check(b, ct.Want("the digest of what was saved", digest(b, saved), sent))
		})
	}
}

// digest covers names and bytes, since a browser keeps no modes or times.
func digest(b *testing.B, root string) string {
	hash := sha256.New()
	ct.Check(b, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		fmt.Fprintf(hash, "%q %v", strings.TrimPrefix(path, root), entry.Type())
		if entry.IsDir() {
			return nil
		}
		file := ct.Must(os.Open(path))(b)
		defer file.Close()
		_, err = io.Copy(hash, file)
		return err
	}))
	return fmt.Sprintf("%x", hash.Sum(nil))
}

// reportMemory shows whether the memory stays level, and which processes hold it.
func reportMemory(b *testing.B, samples []usage) {
	byTotal := func(x, y usage) int { return cmp.Compare(sum(x.megabytes), sum(y.megabytes)) }
	var course []int
	for part := range slices.Chunk(samples, (len(samples)+9)/10) {
		course = append(course, int(sum(slices.MaxFunc(part, byTotal).megabytes)))
	}
	peak := slices.MaxFunc(samples, byTotal).megabytes
	b.ReportMetric(sum(peak), "peak-MB")
	b.Logf("peak MB in each tenth of the time: %v; by process: %s", course, largest(peak))
}

func reportCPU(b *testing.B, before, after usage, gigabytes float64) {
	cost := map[task]float64{}
	for thread, seconds := range after.seconds {
		cost[thread] = (seconds - before.seconds[thread]) / gigabytes
	}
	b.ReportMetric(sum(cost), "cpu-s/GB")
	b.Logf("s/GB by thread: %s", largest(cost))
}

// A task is a process or a thread.
type task struct{ id, name string }

func sum(of map[task]float64) (all float64) {
	for _, amount := range of {
		all += amount
	}
	return all
}

func largest(of map[task]float64) string {
	tasks := slices.SortedFunc(maps.Keys(of), func(x, y task) int { return cmp.Compare(of[y], of[x]) })
	var words []string
	for _, t := range tasks[:min(len(tasks), 5)] {
		words = append(words, fmt.Sprintf("%s %.4g", t.name, of[t]))
	}
	return strings.Join(words, ", ")
}

// A usage is what all processes of a browser have used.
type usage struct {
	seconds   map[task]float64 // of CPU, by thread
	megabytes map[task]float64 // that no file backs, by process
}

// statOf returns the fields of proc_pid_stat(5) from the third on, or none if the task has ended.
func statOf(dir string) (task, []string) {
	stat, _ := os.ReadFile(filepath.Join(dir, "stat"))
	end := bytes.LastIndexByte(stat, ')')
	id, name, _ := strings.Cut(string(stat[:max(end, 0)]), " (")
	return task{id, name}, strings.Fields(string(stat[end+1:]))
}

func (r *remote) usage() usage {
	u := usage{map[task]float64{}, map[task]float64{}}
	dirs, _ := filepath.Glob("/proc/[0-9]*")
	for _, dir := range dirs {
		process, fields := statOf(dir)
		if len(fields) < 13 || fields[2] != strconv.Itoa(r.process.Process.Pid) {
			continue
		}
		var size, resident, shared int
		statm, _ := os.ReadFile(filepath.Join(dir, "statm"))
		_, _ = fmt.Sscan(string(statm), &size, &resident, &shared)
		u.megabytes[process] = float64((resident-shared)*os.Getpagesize()) / 1e6
		threads, _ := filepath.Glob(filepath.Join(dir, "task", "*"))
		for _, dir := range threads {
			if thread, fields := statOf(dir); len(fields) > 12 {
				own, _ := strconv.ParseFloat(fields[11], 64)
				system, _ := strconv.ParseFloat(fields[12], 64)
				u.seconds[thread] = (own + system) / 100
			}
		}
	}
	return u
}

// watchMemory takes a sample each second, until samples is called.
func (r *remote) watchMemory() (samples func() []usage) {
	result := make(chan []usage)
	go func() {
		for taken := []usage{r.usage()}; ; {
			select {
			case result <- taken:
				return
			case <-r.t.Context().Done():
				return
			case <-time.After(time.Second):
				taken = append(taken, r.usage())
			}
		}
	}()
	return func() []usage { return <-result }
}
