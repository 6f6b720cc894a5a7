package limits

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/lab/cluster"
	ct "baton/internal/lab/kit/clustertest"
	"baton/internal/lab/kit/farline"
)

// A play is one telling of a story, by a sender and a recipient of its own.
type play struct {
	*network
	t                 *testing.T
	size              int
	sender, recipient *cluster.User
	link              farline.Shape
	alone             bool // nothing else uses the network, so the nodes' work is the command's
	costs             map[string]cost
	remapped          bool // a node mapped its store anew during a command, so its work is missing from a cost
}

// mostPlays is ample, since a store is mapped anew only when it has doubled.
const mostPlays = 8

// play returns a story's costs. It tells the story again until every node's work was measured in one telling.
func (n *network) play(t *testing.T, s story, size int, link farline.Shape, alone bool) map[string]cost {
	tell := func() *play {
		p := &play{network: n, t: t, size: size, sender: n.newUser(t), recipient: n.newUser(t), link: link, alone: alone, costs: map[string]cost{}}
		s.tell(p)
		return p
	}
	p := tell()
	costs := p.costs
	for plays := 1; p.remapped; plays++ {
		if plays == mostPlays {
			t.Fatalf("a store was mapped anew in each of %d plays of %q", plays, s.name)
		}
		t.Logf("a store was mapped anew, so %q is played again", s.name)
		p = tell()
		for command, c := range costs {
			c.stored = max(c.stored, p.costs[command].stored)
			costs[command] = c
		}
	}
	return costs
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
	link := farline.Open(p.link, func(addr string) bool {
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
