package limits

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farlink"
)

// A play is one telling of a story, by a sender and a recipient of its own.
type play struct {
	*network
	t                 *testing.T
	size              int
	sender, recipient *cluster.User
	link              farlink.Shape
	alone             bool // nothing else uses the network, so the nodes' work is the command's
	costs             map[string]cost
}

func (n *network) play(t *testing.T, s story, size int, link farlink.Shape, alone bool) map[string]cost {
	p := &play{network: n, t: t, size: size, sender: n.newUser(t), recipient: n.newUser(t), link: link, alone: alone, costs: map[string]cost{}}
	s.tell(p)
	return p.costs
}

// prepare runs a command whose cost is no part of the story.
func (p *play) prepare(user *cluster.User, args ...string) cluster.Result {
	p.t.Helper()
	result := user.JSON(p.t.Context(), args...)
	ct.Check(p.t, result.Err())
	return result
}

// run runs a command over the play's link, with its default patience. It must succeed.
func (p *play) run(name string, user *cluster.User, args ...string) (result cluster.Result) {
	p.t.Helper()
	link := farlink.Open(p.link, func(addr string) bool {
		return slices.ContainsFunc(p.Nodes(), func(node *cluster.Node) bool { return node.Addr == addr })
	})
	defer link.Close()
	far := *user
	far.Env = append(slices.Clone(far.Env), link.Env()...)
	ctx, cancel := context.WithTimeout(p.t.Context(), forever())
	defer cancel()
	stored := p.touched(func() { result = far.JSON(ctx, args...) })
	c := cost{link.Bytes.Load(), link.Turns.Load(), stored, result.Usage, result.Wall, strings.Count(result.Stdout, `"custody":"safe"`)}
	if p.costs[name] = c; result.Code != 0 {
		p.t.Fatalf("%q at size %d: exit %d after %s (-1 is one that did not end):\n%s", name, p.size, result.Code, c, result.Stderr[max(0, len(result.Stderr)-1000):])
	}
	return result
}

// forever is many times what any command needs.
func forever() time.Duration {
	if *full {
		return 30 * time.Minute
	}
	return 3 * time.Minute
}

var storeMapping = regexp.MustCompile(`(?s)/record\.db\n.*?\nReferenced: +(\d+) kB`)

// touched returns the most of its store that a record node read or wrote during work, by the
// kernel's count of the mapped pages in use. Unlike a time, that is the same on a busy machine.
func (p *play) touched(work func()) (most int64) {
	if !p.alone {
		work()
		return 0
	}
	for _, node := range p.Records() {
		ct.Check(p.t, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.PID()), []byte("1"), 0))
	}
	work()
	for _, node := range p.Records() {
		found := storeMapping.FindSubmatch(ct.Must(os.ReadFile(fmt.Sprintf("/proc/%d/smaps", node.PID())))(p.t))
		if found == nil {
			p.t.Fatalf("%s has not mapped its store", node.Name)
		}
		most = max(most, ct.Must(strconv.ParseInt(string(found[1]), 10, 64))(p.t)<<10)
	}
	return most
}

// newUser joins with an invite of its own, and so has its own limits and caches.
func (n *network) newUser(t *testing.T) *cluster.User {
	user := &cluster.User{Binary: n.Binary, Home: t.TempDir()}
	joined := ct.Must(cluster.Last[struct{ ID string }](user.JSON(t.Context(), "join", n.invite(t))))(t)
	user.ID = joined.ID
	return user
}

func (n *network) invite(t *testing.T) string {
	n.inviting.Lock()
	defer n.inviting.Unlock()
	n.invited++
	result := n.Operator().Run(t.Context(), "network", "invite", "--dir", n.Dir, "--user", fmt.Sprint("user-", n.invited))
	ct.Check(t, result.Err())
	return strings.TrimSpace(result.Stdout)
}

// path returns a name in a new folder.
func (p *play) path(name string) string { return filepath.Join(p.t.TempDir(), name) }

func (p *play) file(name, text string) string {
	path := p.path(name)
	ct.Check(p.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// copyOf returns user with a copy of its home, so that what one command keeps spares the next nothing.
func (p *play) copyOf(user *cluster.User) *cluster.User {
	other := *user
	other.Home = p.path("home")
	ct.Check(p.t, exec.CommandContext(p.t.Context(), "cp", "-a", user.Home, other.Home).Run())
	return &other
}
