package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/lab/kit/memnet"
	"baton/internal/system/wait"
)

const (
	pollEvery = 10 * time.Millisecond
	// A killed process ends only once its pending disk writes do.
	deathTimeout = time.Minute
)

// A Node is a relay or a record node, as cluster.json describes it.
type Node struct {
	Name, Role, ID string
	Dir, Addr      string
	Command        []string     // may be changed before [Node.Restart]
	FirstPID       int          `json:"pid"`
	OutboundOnly   bool         `json:"outbound_only"`
	Host           *memnet.Host `json:"-"` // its machine, in a cluster that is [InProcess]
	confine        []string     // see [Options]

	mu      sync.Mutex
	process process // the latest start
	killed  bool
}

// PID returns the node's latest process id.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.PID()
}

// exists reports whether the latest process still runs, and whether it was killed.
func (n *Node) exists() (exists, killed bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && n.process.running(), n.killed
}

// Alive reports whether the node's process exists, paused or not.
func (n *Node) Alive() bool {
	exists, killed := n.exists()
	return exists && !killed
}

// Kill ends the node as a crash would, and returns when it is gone.
func (n *Node) Kill() error {
	if err := n.Signal(os.Kill); err != nil && !errors.Is(err, os.ErrProcessDone) && n.Alive() {
		return err
	}
	for deadline := time.Now().Add(deathTimeout); n.Alive(); time.Sleep(pollEvery) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s (pid %d) outlives its kill", n.Name, n.PID())
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.killed = true
	return nil
}

// Pause freezes the node. Its connections stay open.
func (n *Node) Pause() error { return n.Signal(Pause) }

// Stopped reports whether a pause has reached all threads of a real process, which on a busy machine takes a while.
// Only Linux tells, and elsewhere it is always true.
func (n *Node) Stopped() bool { return stopped(n.PID()) }

// Resume undoes [Node.Pause].
func (n *Node) Resume() error { return n.Signal(Resume) }

// Signal sends the node a signal.
func (n *Node) Signal(signal os.Signal) error {
	if !n.Alive() {
		return fmt.Errorf("%s: %w", n.Name, os.ErrProcessDone)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process.Signal(signal)
}

// Restart kills the node if it runs, and starts it on the same folder. It
// returns once the node accepts connections, which may be before it has caught
// up. If the node exits instead, the error holds the end of its log.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Kill(); err != nil {
		return err
	}
	if err := n.Start(); err != nil {
		return err
	}
	return n.awaitListening(ctx)
}

// Start runs the command of a node that does not run, and waits for nothing.
func (n *Node) Start() error {
	log, err := os.OpenFile(n.LogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	start := n.spawn
	if n.Host != nil {
		start = n.embed
	}
	started, err := start(log)
	if err != nil {
		return err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.process, n.killed = started, false
	return nil
}

// spawn runs the node's command as a process, and closes log.
func (n *Node) spawn(log *os.File) (process, error) {
	defer log.Close()
	line := n.Command
	if len(line) > 1 && line[1] == n.Role { // it is baton itself
		line = slices.Concat(n.confine, line)
	}
	cmd := exec.Command(line[0], line[1:]...) //nolint:noctx // the node outlives the call
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, dieWithParent()
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go cmd.Wait() //nolint:errcheck // it only reaps the process
	return systemProcess{cmd.Process}, nil
}

func (n *Node) awaitListening(ctx context.Context) error {
	for n.Alive() {
		if conn, err := transport.Sockets.Dial(ctx, n.Addr); err == nil {
			return conn.Close()
		}
		if err := wait.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s exited at its start:\n%s", n.Name, n.LogTail(2000))
}

// LogFile returns where the node's output goes.
func (n *Node) LogFile() string { return filepath.Join(n.Dir, "node.log") }

// LogTail returns the last bytes of the node's log.
func (n *Node) LogTail(bytes int) string {
	log, err := os.ReadFile(n.LogFile())
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-bytes):])
}

// Usage returns what the node's present process has used. It needs Linux.
func (n *Node) Usage() (Usage, error) { return usageOf(n.PID()) }

// DiskBytes adds up the sizes of the node's files, its log apart.
func (n *Node) DiskBytes() int64 {
	var total int64
	_ = filepath.WalkDir(n.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && path != n.LogFile() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil // a running node's files come and go
	})
	return total
}

// Live returns those of nodes that are alive.
func Live(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.Alive() })
}

// DiskBytes adds up the sizes of the nodes' files.
func DiskBytes(nodes []*Node) int64 {
	var total int64
	for _, node := range nodes {
		total += node.DiskBytes()
	}
	return total
}

// Fullest returns the n live relays with the most bytes on disk, fullest first.
func (c *Cluster) Fullest(n int) []*Node { return Fullest(c.Relays(), n) }

// Fullest is [Cluster.Fullest] among some relays.
func Fullest(relays []*Node, n int) []*Node {
	relays = Live(relays)
	held := map[*Node]int64{}
	for _, relay := range relays {
		held[relay] = relay.DiskBytes()
	}
	slices.SortStableFunc(relays, func(a, b *Node) int { return cmp.Compare(held[b], held[a]) })
	return relays[:min(n, len(relays))]
}

// Crashed returns the nodes that have ended, though nobody killed them.
func (c *Cluster) Crashed() []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return !n.Crashed() })
}

// Crashed reports whether the node has ended, though nobody killed it.
func (n *Node) Crashed() bool {
	exists, killed := n.exists()
	return !killed && !exists
}
