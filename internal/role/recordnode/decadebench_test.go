package recordnode

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/lab/cluster"
	"baton/internal/system/wait"
)

var (
	deliveries = flag.Int("deliveries", 50_000, "finished ones, for BenchmarkTenYears")
	program    = flag.String("baton", "", "the program for BenchmarkTenYears, if not a build of this checkout")
)

// BenchmarkTenYears runs real processes on a long record, and prints what each step costs.
// It needs Linux. Where the temporary folder has reflinks, it needs room for two stores and not six.
func BenchmarkTenYears(b *testing.B) {
	ctx := b.Context()
	if *program == "" {
		*program = must(cluster.Build(ctx, b.TempDir()))(b)
	}
	up := func() *cluster.Cluster {
		c := must(cluster.Start(ctx, cluster.Options{Binary: *program, Dir: filepath.Join(b.TempDir(), "net"), Relays: 4, Users: []string{"alice", "bob", "carol"}}))(b)
		b.Cleanup(func() { check(b, c.Stop()) })
		return c
	}
	empty, c := up(), up()
	file := filepath.Join(b.TempDir(), "file")
	check(b, os.WriteFile(file, []byte("a small package"), 0o600))
	p := newPast(b, c, c.User("bob"), c.User("carol"))
	for _, node := range c.Records() {
		check(b, node.Kill())
	}
	step(b, c, "write the record", func() { p.write(b, *deliveries) })
	fmt.Printf("a store has %d bytes for each delivery\n", must(os.Stat(p.files[0]))(b).Size()/int64(*deliveries))
	step(b, c, "start all", func() {
		for _, node := range c.Records() {
			launch(b, node)
		}
		for _, node := range c.Records() {
			awaitCatchUp(b, node)
		}
	})
	step(b, c, "idle", func() { check(b, wait.Sleep(ctx, 20*time.Second)) })
	for _, user := range []string{"bob", "carol"} {
		step(b, c, user+"'s first inbox", func() {
			for run := (cluster.Result{Code: -1}); run.Code != 0; {
				run = c.User(user).Run(ctx, "inbox")
				fmt.Printf("  exit %d after %.1f s, %.1f CPU s, %d lines\n", run.Code, run.Wall.Seconds(), run.CPU.Seconds(), strings.Count(run.Stdout, "\n"))
			}
		})
		step(b, c, user+"'s commands", func() { compareCommands(b, file, user, empty, c) })
	}
	last := c.Records()[4]
	step(b, c, "restore", func() {
		backup := filepath.Join(b.TempDir(), "backup")
		check(b, c.Operator().Run(ctx, "record", "backup", "--dir", last.Dir, "--out", backup).Err())
		check(b, last.Kill())
		check(b, os.RemoveAll(last.Dir))
		check(b, c.Operator().Run(ctx, "record", "restore", "--dir", last.Dir, "--from", backup).Err())
		launch(b, last)
		awaitCatchUp(b, last)
	})
	fmt.Printf("its store has %d bytes for each delivery\n", last.DiskBytes()/int64(*deliveries))
	check(b, last.Kill())
	check(b, os.Remove(p.files[4]))
	step(b, c, "replace", func() {
		known := must(c.User("alice").Send(ctx, file, "bob", "--again"))(b).Delivery
		changing, done := context.WithCancel(ctx)
		var user sync.WaitGroup
		var longest time.Duration
		user.Go(func() {
			for wait.Sleep(changing, 100*time.Millisecond) == nil {
				run := c.User("bob").Run(ctx, "status", known)
				if longest = max(longest, run.Wall); run.Code != 0 {
					b.Error(run.Err())
				}
			}
		})
		_, err := c.Replace(ctx, last)
		done()
		user.Wait()
		check(b, err)
		fmt.Printf("  the longest status took %.1f s\n", longest.Seconds())
	})
}

func launch(b *testing.B, node *cluster.Node) {
	check(b, os.WriteFile(node.LogFile(), nil, 0o600))
	check(b, node.Restart(b.Context()))
}

func awaitCatchUp(b *testing.B, node *cluster.Node) {
	for !strings.Contains(node.LogTail(1<<16), "caught up") {
		if !node.Alive() {
			b.Fatal(node.LogTail(1 << 12))
		}
		check(b, wait.Sleep(b.Context(), 20*time.Millisecond))
	}
}

// compareCommands prints the median times of a user's commands, which it runs on the two networks in turn.
func compareCommands(b *testing.B, file, name string, empty, full *cluster.Cluster) {
	took := map[string][2][]time.Duration{}
	for range 11 {
		for i, c := range []*cluster.Cluster{empty, full} {
			sent := must(c.User("alice").Send(b.Context(), file, name, "--again", "--keep", "0"))(b)
			for _, args := range [][]string{{"status", sent.Delivery[:12]}, {"receive", sent.Delivery, "--out", b.TempDir()}, {"inbox"}} {
				run, times := c.User(name).Run(b.Context(), args...), took[args[0]]
				check(b, run.Err())
				times[i] = append(times[i], run.Wall)
				took[args[0]] = times
			}
		}
	}
	for command, times := range took {
		slices.Sort(times[0])
		slices.Sort(times[1])
		fmt.Printf("  %-8s %4.0f ms on the empty record, %4.0f ms on the long one\n", command, milliseconds(times[0][5]), milliseconds(times[1][5]))
	}
}

// step prints what do cost each record node. The heap is all memory but the store's mapped pages.
func step(b *testing.B, c *cluster.Cluster, name string, do func()) {
	type cost struct {
		cpu                  float64
		read, heap, resident uint64
	}
	first, last := map[int]cost{}, map[int]cost{}
	sample := func() {
		for _, node := range cluster.Live(c.Records()) {
			note := func(p procfs.Proc, _ error) { // one that has just ended counts for nothing
				stat, _ := p.Stat()
				status, _ := p.NewStatus()
				io, _ := p.IO()
				last[p.PID] = cost{stat.CPUTime(), io.RChar, max(last[p.PID].heap, status.RssAnon), status.VmHWM}
			}
			note(procfs.NewProc(node.PID()))
		}
	}
	sample()
	first, last = last, first
	ctx, done := context.WithCancel(b.Context())
	defer done()
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for wait.Sleep(ctx, 200*time.Millisecond) == nil {
			sample()
		}
	})
	began := time.Now()
	do()
	done()
	sampler.Wait()
	sample()
	load := must(must(procfs.NewDefaultFS())(b).LoadAvg())(b).Load1
	fmt.Printf("%s: %.1f s at load %.0f\n", name, time.Since(began).Seconds(), load)
	for _, node := range cluster.Live(c.Records()) {
		from, to := first[node.PID()], last[node.PID()]
		fmt.Printf("  %s: %.2f CPU s, received %d KB, heap %d MB, peak resident %d MB\n", node.Name, to.cpu-from.cpu, (to.read-from.read)/1e3, to.heap/1e6, to.resident/1e6)
	}
}
