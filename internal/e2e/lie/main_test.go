// Package lie holds the promises against the liars of `batonlab lie`, on real processes.
package lie

import (
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/sample"
	"baton/internal/lab/lies/liar"
)

const (
	copies       = 3
	timeScale    = 60
	packageBytes = 2_000_000
	// stepTimeout bounds a send, a receive or a repair among liars.
	stepTimeout = 2 * time.Minute
)

func TestMain(m *testing.M) { ct.Main(m) }

// A scene is a cluster in which some nodes lie.
type scene struct {
	*cluster.Cluster
	t     *testing.T
	liars []*cluster.Node
}

func newScene(t *testing.T, options cluster.Options) *scene {
	t.Parallel()
	options.TimeScale, options.Users = timeScale, []string{"alice", "bob", "carol"}
	return &scene{Cluster: ct.Start(t, options), t: t}
}

// corrupt restarts nodes as liars. The lie "none" leaves them be, as the measure of the others.
func (s *scene) corrupt(lie string, nodes ...*cluster.Node) {
	if lie == "none" {
		return
	}
	for _, node := range nodes {
		node.Command = liar.Command(ct.Lab(s.t), node.Dir, lie)
		ct.Check(s.t, node.Restart(s.t.Context()))
		s.liars = append(s.liars, node)
	}
}

// cheat runs batonlab with a user's home.
func (s *scene) cheat(user string, args ...string) cluster.Result {
	cheater := *s.User(user)
	cheater.Binary = ct.Lab(s.t)
	return cheater.JSON(s.t.Context(), append([]string{"lie"}, args...)...)
}

// A parcel is a delivery from alice to bob and carol.
type parcel struct {
	*scene
	id       string
	manifest sample.Manifest
	lots     int
}

func (s *scene) send(what string, flags ...string) parcel {
	s.t.Helper()
	path, manifest := ct.Package(s.t, 0, packageBytes, 1)
	run := s.User("alice").Start(s.t.Context(), append([]string{"--json", "send", path, "--to", "bob,carol", "--keep", "0", "--verbose"}, flags...)...)
	defer time.AfterFunc(stepTimeout, func() { run.Kill() }).Stop()
	sent := ct.Must(cluster.Last[cluster.Transfer](run.Wait()))(s.t)
	s.t.Logf("send %s: %.1f s, %.2f times the package", what, run.Wait().Wall.Seconds(), float64(sent.SentBytes)/packageBytes)
	p := parcel{scene: s, id: sent.Delivery, manifest: manifest}
	p.lots = len(p.holders(s.Relays()))
	return p
}

func (p parcel) receive(what, user string) {
	p.t.Helper()
	got := ct.Receive(p.t, p.User(user), p.id, p.manifest)
	p.t.Logf("receive %s: %.1f s", what, got.Run.Wall.Seconds())
}

// holders returns, by lot, those of relays that have it on disk, signed for.
func (p parcel) holders(relays []*cluster.Node) map[int][]*cluster.Node {
	holders := map[int][]*cluster.Node{}
	for _, relay := range relays {
		for lot := range p.lotFiles(relay) {
			holders[lot] = append(holders[lot], relay)
		}
	}
	return holders
}

func (p parcel) lotFiles(relay *cluster.Node) map[int]string {
	files := map[int]string{}
	for _, path := range ct.Must(filepath.Glob(filepath.Join(relay.Dir, "*", "lots", p.id+"-*.lot")))(p.t) {
		files[ct.Must(strconv.Atoi(strings.Split(filepath.Base(path), "-")[1]))(p.t)] = path
	}
	return files
}

func (s *scene) lies(node *cluster.Node) bool { return slices.Contains(s.liars, node) }

func (s *scene) honestRelays() []*cluster.Node { return slices.DeleteFunc(s.Relays(), s.lies) }

// held returns an error unless every lot is on the disks of least of relays.
func (p parcel) held(relays []*cluster.Node, least int) error {
	holders := p.holders(relays)
	for lot := range max(p.lots, 1) {
		if len(holders[lot]) < least {
			return fmt.Errorf("lot %d has %d true copies, want %d", lot, len(holders[lot]), least)
		}
	}
	return nil
}

func (p parcel) awaitRepair(relays []*cluster.Node) {
	p.t.Helper()
	start := time.Now()
	ct.Eventually(p.t, stepTimeout, func() error { return p.held(relays, copies) })
	p.t.Logf("repair: %.1f s", time.Since(start).Seconds())
}
