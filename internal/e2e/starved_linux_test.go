package e2e

import (
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/system/progress"
)

// Of a crowd that asks starved record nodes at once, at least as many must get an answer as one
// user does who asks again and again, and nobody may wait for more than the promised 15 s.
func BenchmarkACrowdAtStarvedRecordNodes(b *testing.B) {
	const crowd, promised = 150, 15 * time.Second
	c := ct.Start(b, cluster.Options{Relays: 3})
	path, _ := ct.Package(b, 1, 100, 1)
	alice, nodes := c.User("alice"), c.Records()
	sent := ct.Must(alice.Send(b.Context(), path, "bob"))(b)
	starve(b, nodes)
	ask := func(i int) error {
		began := time.Now()
		_, err := alice.Status(b.Context(), sent.Delivery, "--node", nodes[i%len(nodes)].Addr)
		if took := time.Since(began); took > promised {
			b.Errorf("a query took %v", took)
		}
		return err
	}
	for b.Loop() {
		alone := 0
		for began := time.Now(); time.Since(began) < progress.QueryTime; alone++ {
			ct.Check(b, ask(alone))
		}
		var answered atomic.Int64
		var asking sync.WaitGroup
		for i := range crowd {
			asking.Go(func() {
				if ask(i) == nil {
					answered.Add(1)
				}
			})
		}
		asking.Wait()
		b.ReportMetric(float64(alone), "answers-alone")
		b.ReportMetric(float64(answered.Load()), "answers-in-a-crowd")
		if int(answered.Load()) < min(alone, crowd) {
			b.Errorf("one user got %d answers, and a crowd of %d got %d", alone, crowd, answered.Load())
		}
	}
}

// starve makes nodes share one core with 60 busy programs.
func starve(b *testing.B, nodes []*cluster.Node) {
	var allowed unix.CPUSet
	ct.Check(b, unix.SchedGetaffinity(0, &allowed))
	first := 0
	for !allowed.IsSet(first) {
		first++
	}
	core := strconv.Itoa(first)
	for _, node := range nodes {
		ct.Check(b, exec.CommandContext(b.Context(), "taskset", "-apc", core, strconv.Itoa(node.PID())).Run())
	}
	for range 60 {
		busy := exec.CommandContext(b.Context(), "taskset", "-c", core, "sh", "-c", "while :; do :; done")
		busy.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL} // Linux shares a core among sessions
		ct.Check(b, busy.Start())
		b.Cleanup(func() { _ = busy.Wait() })
	}
}
