package cluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/lab/kit/memnet"
	"baton/internal/storage/nodedir"
)

// InProcess stands in the place of a program's path. Commands then run as goroutines on the network
// of package memnet, so they can run in fake time. Such a command differs from a process in that:
//   - a killed command loses its connections at once, but still closes its files in order;
//   - a paused one is silent, but its timers go on;
//   - paths must be absolute, and it has no environment, prefix, process id or usage of its own.
const InProcess = "(in this process)"

// A Command is one run of baton [InProcess].
type Command struct {
	Args           []string
	Home           string
	Stdout, Stderr io.Writer
	Runner         *Runner // for `baton dev`
}

// RunInProcess returns the command's exit code. Package clustertest sets it, so that
// this package does not import all of baton, and the tests of any role can use it.
var RunInProcess func(context.Context, Command) int

const nodePort = 7400

// NewHost returns a machine with a gigabit line, on which a round trip to another such takes 4 ms.
func NewHost() *memnet.Host {
	host := memnet.NewHost()
	host.SetLine(memnet.Line{Delay: time.Millisecond, Up: 125e6, Down: 125e6})
	return host
}

// An embedded is a command that runs in this process.
type embedded struct {
	sockets *memnet.Program
	stop    context.CancelFunc
	killed  atomic.Bool
	done    chan struct{}
	code    int // once it is done
}

// embed starts a command on host. It is killed if ctx ends.
func embed(ctx context.Context, host *memnet.Host, command Command) *embedded {
	e := &embedded{sockets: host.NewProgram(), done: make(chan struct{})}
	running, stop := context.WithCancel(e.sockets.Context(context.WithoutCancel(ctx)))
	e.stop, command.Stdout, command.Stderr = stop, untilKilled{e, command.Stdout}, untilKilled{e, command.Stderr}
	go func() {
		defer close(e.done)
		defer context.AfterFunc(ctx, func() { _ = e.Signal(os.Kill) })()
		if e.code = RunInProcess(running, command); e.killed.Load() {
			e.code = -1
		}
		e.sockets.Kill()
		stop()
	}()
	return e
}

// untilKilled drops what a killed command says while it winds up.
type untilKilled struct {
	command *embedded
	to      io.Writer
}

func (u untilKilled) Write(p []byte) (int, error) {
	if u.command.killed.Load() {
		return len(p), nil
	}
	return u.to.Write(p)
}

func (e *embedded) PID() int { return 0 }

func (e *embedded) running() bool {
	select {
	case <-e.done:
		return false
	default:
		return true
	}
}

// Signal takes every signal that does not pause, resume or kill as a request to stop.
func (e *embedded) Signal(signal os.Signal) error {
	switch {
	case !e.running():
		return os.ErrProcessDone
	case signal == Pause:
		e.sockets.Pause()
	case signal == Resume:
		e.sockets.Resume()
	case signal == os.Kill:
		e.killed.Store(true)
		e.sockets.Kill()
		e.stop()
	default:
		e.stop()
	}
	return nil
}

// Context returns a context under which calls of the public package come from u's machine.
func (u *User) Context(ctx context.Context) context.Context {
	if u.Host == nil {
		return ctx
	}
	return u.Host.NewProgram().Context(ctx)
}

// startInProcess is [User.Start]. A user who has no host gets a new one for each command.
func (u *User) startInProcess(ctx context.Context, args []string) *Process {
	p, started := &Process{done: make(chan struct{})}, time.Now()
	if err := u.checkInProcess(args); err != nil {
		return p.neverStarted(args, err)
	}
	host := u.Host
	if host == nil {
		host = NewHost()
	}
	var stdout lockedBuffer
	e := embed(ctx, host, Command{args, u.Home, &stdout, &p.stderr, u.runner})
	p.process = e
	go func() {
		defer close(p.done)
		<-e.done
		p.result = Result{Args: args, Code: e.code, Stdout: stdout.String(), Stderr: p.Stderr(), Wall: time.Since(started)}
	}()
	return p
}

func (u *User) checkInProcess(args []string) error {
	words := slices.DeleteFunc(slices.Clone(args), func(arg string) bool { return strings.HasPrefix(arg, "-") })
	words = append(words, "")
	if words[0] == "demo" || words[0] == "ui" || words[0] == "dev" && u.runner == nil {
		return fmt.Errorf("`baton %s` needs a real process", words[0])
	} else if u.Home == "" || u.Dir != "" || u.Env != nil || u.Prefix != nil {
		return errors.New("a command in this process needs a Home, and can have no Dir, Env or Prefix")
	}
	return nil
}

// embed runs the node's command, and closes log when that ends.
func (n *Node) embed(log *os.File) (process, error) {
	if node, err := nodedir.Inspect(n.Dir); err == nil && strings.HasPrefix(node.Relay.Addr, ":") {
		return nil, errors.Join(errors.New("a relay that finds out its address would ask the real router, and needs a real process"), log.Close())
	}
	e := embed(context.Background(), n.Host, Command{Args: n.Command[1:], Home: n.Dir, Stdout: log, Stderr: log})
	go func() { <-e.done; _ = log.Close() }()
	return e, nil
}

// A Runner starts the nodes of `baton dev up` and `baton dev add` in this process.
type Runner struct {
	mu    sync.Mutex
	nodes map[string]*Node // by address
}

// NewAddr returns the address for a node on a new host.
func (r *Runner) NewAddr() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	host := NewHost()
	r.nodes[host.Addr(nodePort)] = &Node{Host: host}
	return host.Addr(nodePort)
}

// Start starts the node for which [Runner.NewAddr] gave addr.
func (r *Runner) Start(dir, addr string, command []string) error {
	n := r.node(addr)
	n.Name, n.Dir, n.Command = filepath.Base(dir), dir, command
	return n.Start()
}

func (r *Runner) node(addr string) *Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.nodes[addr]
}

// stop kills all its nodes, also those of an unfinished `dev up` or `dev add`.
func (r *Runner) stop() (err error) {
	r.mu.Lock()
	nodes := slices.Collect(maps.Values(r.nodes))
	r.mu.Unlock()
	for _, n := range nodes {
		_ = n.Signal(os.Kill) // it may have ended
	}
	for _, n := range nodes {
		err = errors.Join(err, n.Kill())
	}
	return err
}
