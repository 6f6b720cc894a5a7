package operating

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/cli/dev"
	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
)

func TestDevDownStopsItsOwnNodesOnlyAndUpResumes(t *testing.T) {
	t.Parallel()
	c := ct.Start(t, cluster.Options{Relays: 4, Gateways: []string{":0"}})
	op, dir := site{t, c.Operator()}, " --dir "+c.Dir
	path, want := ct.Package(t, 0, 1<<20, 1)
	sent := ct.Must(c.User("alice").Send(t.Context(), path, "bob"))(t)
	ct.Fails(t, op.try("dev up"+dir), 1, "up already")

	relays := c.Relays()
	ct.Check(t, relays[0].Restart(t.Context()))
	ct.Check(t, relays[0].Pause())
	ct.Check(t, relays[1].Kill())
	stranger := exec.CommandContext(t.Context(), "cat")
	input := ct.Must(stranger.StdinPipe())(t)
	ct.Check(t, stranger.Start())
	file := filepath.Join(c.Dir, "cluster.json")
	pid := func(pid int) []byte { return fmt.Appendf(nil, `"pid": %d,`, pid) }
	ct.Check(t, os.WriteFile(file, bytes.Replace(ct.Must(os.ReadFile(file))(t), pid(relays[1].PID()), pid(stranger.Process.Pid), 1), 0o600))

	ct.Check(t, ct.Want("the report", op.must("dev down"+dir), "Stopped 9 nodes."))
	ct.Eventually(t, 2*time.Minute, func() error { return ct.Want("live nodes", len(cluster.Live(c.Nodes())), 0) })
	ct.Check(t, input.Close())
	ct.Check(t, stranger.Wait())
	ct.Check(t, ct.Want("the second report", op.must("dev down"+dir), "Stopped 0 nodes."))

	gone := bytes.ReplaceAll(ct.Must(os.ReadFile(file))(t), []byte(c.Binary), []byte("/an/earlier/baton"))
	ct.Check(t, os.WriteFile(file, gone, 0o600))
	op.must("dev up" + dir)
	for i, node := range ct.Must(dev.Load(c.Dir))(t).Nodes {
		ct.Check(t, ct.Want("the address", node.Addr, c.Nodes()[i].Addr))
	}
	ct.Receive(t, c.User("bob"), sent.Delivery, want)
}

func TestDevRefusesBadOptionsAndMakesNothing(t *testing.T) {
	t.Parallel()
	op := newSite(t)
	for flags := range strings.SplitSeq("--relays -1|--records 0|--records 99|--time-scale 0|--capacity 0|--users a,a|--users ../a", "|") {
		ct.Fails(t, op.try("dev up --dir lab "+flags), 2)
	}
	ct.Fails(t, op.try("dev add --dir lab --relays 1"), 5, "dev up")
	ct.Fails(t, op.try("dev down --dir lab"), 5, "no cluster")
	if entries := ct.Must(os.ReadDir(op.Dir))(t); len(entries) > 0 {
		t.Errorf("it made %v", entries)
	}
}
