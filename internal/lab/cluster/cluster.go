// Package cluster drives a baton network on this machine, through the command line
// alone. It runs any build of baton as real processes, or this one [InProcess].
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"baton/internal/lab/kit/memnet"
)

// Options describe a cluster. A zero field means the default of `baton dev up`.
type Options struct {
	Binary          string // the baton program; see [Build] and [InProcess]
	Dir             string
	Relays, Records int
	OutboundOnly    int      // the last so many of the relays
	Gateways        []string // their addresses; ":0" is any
	Users           []string
	Capacity        int64 // of each relay, in bytes
	TimeScale       int
	Format          int
	Page            bool     // serve the receiving page, as `baton dev up` does unless it is told not to
	Confine         []string // a command that wraps each node, unless the caller gives it another
}

// A Cluster is a running network. It is safe for concurrent use.
type Cluster struct {
	Binary, Dir string
	NetworkFile string
	Page        string // its address, with [Options.Page]
	PageServer  int    // the process that serves it, and is the browsers' gateway
	withPage    bool
	confine     []string

	mu    sync.Mutex
	nodes []*Node
	users map[string]*User

	guard    *exec.Cmd
	lifeline io.Closer
	runner   *Runner // in their place, if it is [InProcess]
}

// Build compiles baton from the module that holds the working directory, and
// returns its path in dir.
func Build(ctx context.Context, dir string) (string, error) {
	binary, err := filepath.Abs(filepath.Join(dir, "baton"))
	if err != nil {
		return "", err
	}
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "baton/cmd/baton").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build baton: %w\n%s", err, out)
	}
	return binary, nil
}

// Start returns once the network is ready. The caller stops it. Should the
// caller die first, the nodes are stopped all the same.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Binary: options.Binary, Dir: dir, confine: options.Confine, withPage: options.Page, users: map[string]*User{}}
	if c.Binary == InProcess {
		c.runner = &Runner{nodes: map[string]*Node{}}
	} else if err := c.startGuard(); err != nil {
		return nil, err
	}
	if err := c.dev(ctx, "up", options.flags()...); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

func (o Options) flags() []string {
	var flags []string
	for name, value := range map[string]int64{
		"--relays": int64(o.Relays), "--records": int64(o.Records), "--capacity": o.Capacity, "--time-scale": int64(o.TimeScale),
		"--format":        int64(o.Format),
		"--outbound-only": int64(o.OutboundOnly),
	} {
		if value != 0 {
			flags = append(flags, name, strconv.FormatInt(value, 10))
		}
	}
	for _, addr := range o.Gateways {
		flags = append(flags, "--gateway", addr)
	}
	if len(o.Users) > 0 {
		flags = append(flags, "--users", strings.Join(o.Users, ","))
	}
	return flags
}

// startGuard starts a shell that runs `dev down` when this process's end of a
// pipe closes.
func (c *Cluster) startGuard() error {
	c.guard = exec.Command("sh", "-c", `read -r _; exec "$0" dev down --dir "$1"`, c.Binary, c.Dir) //nolint:noctx // it must outlive every context
	c.guard.SysProcAttr = ownProcessGroup()
	pipe, err := c.guard.StdinPipe()
	if err != nil {
		return err
	}
	c.lifeline = pipe
	return c.guard.Start()
}

// Stop kills every node and returns when all are gone. It keeps their files.
func (c *Cluster) Stop() error {
	var errs []error
	if c.runner != nil {
		errs = append(errs, c.runner.stop())
	}
	for _, node := range c.Nodes() {
		errs = append(errs, node.Kill())
	}
	if c.runner != nil {
		return errors.Join(errs...)
	}
	_ = c.lifeline.Close() // the guard sees to nodes of an unfinished `dev up` or `dev add`
	_ = c.guard.Wait()     // and fails if there never was a network
	return errors.Join(errs...)
}

// AddRelays starts n fresh relays and returns them.
func (c *Cluster) AddRelays(ctx context.Context, n int, flags ...string) ([]*Node, error) {
	before := len(c.Nodes())
	err := c.dev(ctx, "add", append([]string{"--relays", strconv.Itoa(n)}, flags...)...)
	return c.Nodes()[before:], err
}

// Replace puts a new record node in the place of one that may be dead, and returns it.
func (c *Cluster) Replace(ctx context.Context, old *Node, flags ...string) (*Node, error) {
	if c.runner != nil {
		return nil, errors.New("`baton dev replace` needs real processes")
	}
	err := c.dev(ctx, "replace", append(flags, old.Name)...)
	return c.Node(old.Name), err
}

// NewRecordNode makes the folder of a record node that is not yet the network's, at a
// free address near the others'. [Node.Restart] starts it, with the draft in file.
func (c *Cluster) NewRecordNode(ctx context.Context, file string) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := &Node{Name: fmt.Sprint("record-", len(c.nodes)), Role: "record", confine: c.confine, killed: true}
	n.Dir = filepath.Join(c.Dir, n.Name)
	n.Command = []string{c.Binary, "record", "run", "--dir", n.Dir, "--network", file}
	if c.runner != nil {
		n.Host = NewHost()
		n.Addr = n.Host.Addr(nodePort)
	}
	first := netip.MustParseAddrPort(c.nodes[0].Addr)
	for port := first.Port(); n.Addr == ""; port++ {
		addr := netip.AddrPortFrom(first.Addr(), port).String()
		if slices.ContainsFunc(c.nodes, func(known *Node) bool { return known.Addr == addr }) {
			continue
		}
		if probe, err := new(net.ListenConfig).Listen(ctx, "tcp", addr); err == nil {
			n.Addr, _ = addr, probe.Close()
		}
	}
	made, err := Last[struct{ ID string }](c.Operator().JSON(ctx, "record", "init", "--dir", n.Dir, "--addr", n.Addr))
	n.ID, c.nodes = made.ID, append(c.nodes, n)
	return n, err
}

// Card returns what names a record node to `baton network change`.
func (n *Node) Card() string { return n.ID + "@" + n.Addr }

// dev runs a `baton dev` command, and learns of the nodes that it started.
func (c *Cluster) dev(ctx context.Context, verb string, flags ...string) error {
	operator := c.Operator()
	operator.Prefix, operator.runner = c.confine, c.runner
	if c.runner == nil && !c.withPage {
		operator.Env = append(operator.Env, "BATON_DEV_NO_PAGE=1")
	}
	if err := operator.Run(ctx, append([]string{"dev", verb, "--dir", c.Dir}, flags...)...).Err(); err != nil {
		return err
	}
	data, err := os.ReadFile(filepath.Join(c.Dir, "cluster.json"))
	if err != nil {
		return err
	}
	var described struct {
		Network, Page string
		PageServer    struct{ PID int } `json:"page_server"`
		Nodes         []*Node
		Users         map[string]*User
	}
	if err := json.Unmarshal(data, &described); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if verb == "up" {
		c.Page, c.PageServer = described.Page, described.PageServer.PID
	}
	for _, node := range described.Nodes {
		at := slices.IndexFunc(c.nodes, func(known *Node) bool { return known.Name == node.Name })
		if at >= 0 && c.nodes[at].ID == node.ID {
			continue
		}
		if c.runner != nil {
			started := c.runner.node(node.Addr)
			node.Host, node.process = started.Host, started.process
		} else if found, err := os.FindProcess(node.FirstPID); err == nil {
			node.process, node.confine = systemProcess{found}, c.confine
		} else {
			return err
		}
		if at < 0 {
			c.nodes = append(c.nodes, node)
		} else {
			c.nodes[at] = node
		}
	}
	if c.NetworkFile == "" {
		c.NetworkFile, c.users = described.Network, described.Users
		for _, user := range c.users {
			if user.Binary = c.Binary; c.runner != nil {
				user.Host = NewHost()
			}
		}
	}
	return nil
}

// User returns one of the users that the cluster started with.
func (c *Cluster) User(name string) *User {
	user, known := c.users[name]
	if !known {
		panic("the cluster has no user " + name)
	}
	return user
}

// Operator returns someone with no identity, for the commands that need none.
func (c *Cluster) Operator() *User {
	operator := &User{Binary: c.Binary, Home: filepath.Join(c.Dir, "no-home")}
	if c.runner != nil {
		operator.Host = memnet.NewVisitor()
	}
	return operator
}

// Nodes returns all nodes, dead ones too, in the order in which they started.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.nodes)
}

// Relays returns all relays, dead ones too.
func (c *Cluster) Relays() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.Role != "relay" })
}

// Records returns all record nodes, dead ones too.
func (c *Cluster) Records() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.Role != "record" })
}

// Gateways returns all gateways, dead ones too.
func (c *Cluster) Gateways() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.Role != "gateway" })
}

// Node returns the node with the given name or id, or nil.
func (c *Cluster) Node(nameOrID string) *Node {
	for _, node := range c.Nodes() {
		if node.Name == nameOrID || node.ID == nameOrID {
			return node
		}
	}
	return nil
}
