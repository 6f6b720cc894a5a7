package operating

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

// A site is a folder in which an operator types commands.
type site struct {
	t *testing.T
	*cluster.User
}

func newSite(t *testing.T) site {
	dir := t.TempDir()
	return site{t, &cluster.User{Binary: ct.Binary(t), Dir: dir, Home: filepath.Join(dir, "home")}}
}

func (s site) try(line string) cluster.Result { return s.Run(s.t.Context(), strings.Fields(line)...) }

func (s site) must(line string) string {
	s.t.Helper()
	run := s.try(line)
	ct.Check(s.t, run.Err())
	return strings.TrimSpace(run.Stdout)
}

func (s site) serve(line string) *cluster.Process {
	p := s.Start(s.t.Context(), strings.Fields(line)...)
	s.t.Cleanup(func() { p.Kill() })
	return p
}

func (s site) awaitOutput(line, want string) {
	s.t.Helper()
	ct.Eventually(s.t, time.Minute, func() error {
		if run := s.try(line); !strings.Contains(run.Stdout, want) {
			return fmt.Errorf("baton %s does not say %q:\n%s%s", line, want, run.Stdout, run.Stderr)
		}
		return nil
	})
}

// awaitPage waits until a page of a node that runs with --metrics has status and holds want.
func awaitPage(t *testing.T, node *cluster.Process, path string, status int, want string) (page string) {
	t.Helper()
	ct.Eventually(t, time.Minute, func() error {
		addr := regexp.MustCompile(`serving metrics" addr=(\S+)`).FindStringSubmatch(node.Stderr())
		if addr == nil {
			return errors.New("no metrics: " + node.Stderr())
		}
		resp, err := http.DefaultClient.Do(ct.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+addr[1]+path, nil))(t))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		page = string(ct.Must(io.ReadAll(resp.Body))(t))
		if resp.StatusCode != status || !strings.Contains(page, want) {
			return fmt.Errorf("%s gives %d: %.300s", path, resp.StatusCode, page)
		}
		return nil
	})
	return page
}

// idleAddrs returns loopback addresses that no outgoing connection can take:
// those of a dev cluster that is stopped, but for one node that keeps its block.
func idleAddrs(t *testing.T, n int) (addrs []string) {
	nodes := ct.Start(t, cluster.Options{Records: 1, Relays: n}).Relays()
	for _, node := range nodes {
		ct.Check(t, node.Kill())
		addrs = append(addrs, node.Addr)
	}
	return addrs
}

func TestOperatorsSetUpANetworkByHand(t *testing.T) {
	t.Parallel()
	addrs, op := idleAddrs(t, 10), newSite(t)
	var cards string
	for i := range 5 {
		cards += " " + op.must(fmt.Sprintf("record init --dir record%d --addr %s", i, addrs[i]))
	}
	ct.Fails(t, op.try("record init --dir record0 --addr "+addrs[0]), 5, "already holds a node")
	ct.Fails(t, op.try("record run --dir record0"), 2, "--network")
	ct.Fails(t, op.try("network init --dir net"+cards), 2, "--private")
	op.must("network init --dir net --private --time-scale 60" + cards)
	ct.Fails(t, op.try("network init --dir net --private"+cards), 5, "already holds")
	ct.Fails(t, op.try("network status --dir net"), 75, "0 of the 5")

	var records, relays []*cluster.Process
	for i := range 5 {
		records = append(records, op.serve(fmt.Sprintf("record run --dir record%d --network net/network.json --metrics 127.0.0.1:0", i)))
		invite := op.must(fmt.Sprintf("network invite --dir net --relay v%d --region europe", i))
		op.must(fmt.Sprintf("relay init %s --dir relay%d --addr %s --capacity 1GB --uplink 1Gbit", invite, i, addrs[5+i]))
		relays = append(relays, op.serve(fmt.Sprintf("relay run --dir relay%d --metrics 127.0.0.1:0", i)))
	}
	op.awaitOutput("network status --dir net", "5 up, of 5 volunteers")
	op.awaitOutput("network status --dir net", "5 of 5 nodes up")
	ct.Fails(t, op.try("relay run --dir relay0"), 1, fmt.Sprintf("process %d", relays[0].PID()))
	ct.Fails(t, op.try("relay run --dir record0"), 2, "baton record")

	ct.Fails(t, op.try("network invite --dir net --user guest --quota 0"), 2, "no limit")
	invite := op.must("network invite --dir net --user studio --quota 1GB")
	ct.Fails(t, op.try("relay init "+invite+" --dir other --capacity 1GB --uplink 1Gbit"), 2, "for a user")
	op.ID = op.must("join " + invite)
	path, want := ct.Package(t, 5, 1<<20, 1)
	sent := ct.Must(op.Send(t.Context(), path, op.ID))(t)
	op.must("doctor")
	op.must("doctor --dir record0")
	awaitPage(t, relays[0], "/healthz", http.StatusOK, "ok")
	checkAlertsUseRealMetrics(t, awaitPage(t, records[0], "/metrics", http.StatusOK, "baton_roster_relays 5")+
		awaitPage(t, relays[0], "/metrics", http.StatusOK, "baton_healthy 1"))

	// A record node loses its disk, and is needed for a quorum once it is back.
	records[0].Kill()
	ct.Check(t, os.RemoveAll(filepath.Join(op.Dir, "record0", "store")))
	ct.Fails(t, op.try("record run --dir record0"), 5, "store is missing", "record restore")
	op.awaitOutput("doctor --dir record0", "store is missing")
	if entries := ct.Must(os.ReadDir(filepath.Join(op.Dir, "record0")))(t); len(entries) != 1 {
		t.Errorf("a node without its store made %v", entries)
	}
	op.must("record restore --dir record0")
	awaitPage(t, op.serve("record run --dir record0 --metrics 127.0.0.1:0"), "/healthz", http.StatusOK, "ok")
	records[1].Kill()

	op.must("network withdraw --dir net v0 --undrained")
	op.awaitOutput("network status --dir net", "4 up")
	op.awaitOutput("relay status --dir relay0", "withdrawn")
	awaitPage(t, relays[0], "/healthz", http.StatusServiceUnavailable, "withdrawn")
	ct.Receive(t, op.User, sent.Delivery, want)

	relays[1].Kill()
	ct.Fails(t, op.try("relay status --dir relay1"), 1, "not running")
	op.must("relay set --dir relay1 --addr " + addrs[1] + " --listen " + addrs[6])
	op.serve("relay run --dir relay1")
	op.awaitOutput("doctor --dir relay1", "forward the port")
	op.awaitOutput("relay status --dir relay1", "unreachable: 0 of 5")

	op.must("network withdraw --dir net studio")
	if run := op.try("send " + path + " --timeout 20s --copies 1 --to " + op.ID); run.Code == 0 || run.Code == 75 {
		t.Errorf("a withdrawn user's send gives %d: %s", run.Code, run.Stderr)
	}
}

func checkAlertsUseRealMetrics(t *testing.T, metrics string) {
	t.Helper()
	names := regexp.MustCompile(`baton_[a-z]+_\w+`).FindAllString(string(ct.Must(os.ReadFile("../../../packaging/alerts.yml"))(t)), -1)
	for _, name := range names {
		if !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("an alert uses %s, which no node exports", name)
		}
	}
}

// Every node is stopped as a service manager would, and started from another
// copy of the program, while deliveries run without a pause.
func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 6})
	op := site{t, c.Operator()}
	upgraded := filepath.Join(t.TempDir(), "baton")
	ct.Check(t, os.Symlink(c.Binary, upgraded))
	path, want := ct.Package(t, 3, 2<<20, 1)

	var delivered atomic.Int64
	var load sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer load.Wait()
	defer stop()
	deliver := func(out string) error {
		sent, err := c.User("alice").Send(t.Context(), path, "bob", "--timeout", "2m", "--title", out)
		if err != nil {
			return err
		}
		got, err := c.User("bob").Receive(t.Context(), sent.Delivery, out, "--timeout", "2m")
		if err != nil {
			return err
		}
		return want.Check(got.Path)
	}
	load.Go(func() {
		for ; running.Err() == nil; delivered.Add(1) {
			if err := deliver(t.TempDir()); err != nil {
				t.Error(err)
			}
		}
	})
	for _, node := range c.Nodes() {
		before := delivered.Load()
		ct.Check(t, node.Signal(syscall.SIGTERM))
		ct.Eventually(t, time.Minute, func() error { return ct.Want(node.Name+" runs", node.Alive(), false) })
		if log := node.LogTail(200); !strings.Contains(log, "stopped") {
			t.Errorf("%s did not stop cleanly: %s", node.Name, log)
		}
		node.Command[0] = upgraded
		ct.Check(t, node.Restart(t.Context()))
		op.awaitOutput("network status --dir "+c.Dir, "5 of 5 nodes up")
		ct.Eventually(t, 3*time.Minute, func() error { return ct.Want("a delivery ended", delivered.Load() > before, true) })
	}
	t.Logf("%d deliveries ran meanwhile", delivered.Load())
}
