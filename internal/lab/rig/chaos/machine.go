package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/core/network"
	"baton/internal/lab/cluster"
	"baton/internal/lab/rig/history"
	"baton/internal/role/authority"
	"baton/internal/storage/nodedir"
)

const (
	diskBytes    = 192 << 20
	restartPause = 300 * time.Millisecond
	logTailBytes = 3000
)

// A machine runs one node whenever no fault holds it down, as a service manager would.
type machine struct {
	lab             *lab
	name, role, dir string
	id, addr        string
	port            int    // also the node's group id, by which the firewall knows its packets
	card            string // of a successor
	command         []string
	store           string
	disk            *disk // nil without the rights
	clock           *Clock
	lie             string // what it tells, if it is a liar

	outboundOnly, mapped bool // it has no inbound port, or one that a router may forget

	claimed atomic.Bool // by a lane of faults
	gone    atomic.Bool // for good
	absent  atomic.Bool // a record node before or after its time
	process atomic.Pointer[os.Process]
	drained atomic.Pointer[chan struct{}] // set once it is told to drain, and closed when it has

	mu      sync.Mutex
	holds   int
	paused  bool
	honest  bool          // though it is a liar
	ended   chan struct{} // closed when the process has
	full    bool
	lots    diskSnapshot
	wasFull atomic.Bool // since the process started
}

// newMachine returns node's machine, held down.
func (l *lab) newMachine(ctx context.Context, node *cluster.Node) (*machine, error) {
	addr, err := netip.ParseAddrPort(node.Addr)
	if err != nil {
		return nil, err
	}
	m := &machine{
		lab: l, name: node.Name, role: node.Role, dir: node.Dir, id: node.ID, addr: node.Addr, port: int(addr.Port()),
		command: node.Command, store: filepath.Join(node.Dir, "store"), holds: 1, outboundOnly: node.OutboundOnly,
		lots: diskSnapshot{time.Now(), map[string][]int{}},
	}
	if m.clock, err = NewClock(filepath.Join(l.work, m.name+".clock")); err != nil {
		return nil, err
	}
	if l.shaper != nil {
		l.check(l.shaper.enrol(ctx, m.port))
	}
	if err := m.backUp(); err != nil || l.downloads == nil {
		return m, err
	}
	if m.disk, err = newDisk(ctx, filepath.Join(l.work, m.name), diskBytes); err != nil {
		return nil, err
	}
	link := m.store
	m.store = filepath.Join(m.disk.dir, "store")
	return m, errors.Join(os.RemoveAll(link), os.Symlink(m.store, link), m.goBack())
}

func (m *machine) isRelay() bool   { return m.role == "relay" }
func (m *machine) logFile() string { return filepath.Join(m.lab.Dir, m.name+".log") }

func (m *machine) log() string {
	text, err := os.ReadFile(m.logFile())
	m.lab.check(err)
	return string(text)
}

// hold kills the node, and keeps it down until a matching release.
func (m *machine) hold() { m.holdBetween(func() error { return nil }, func() error { return nil }) }

func (m *machine) holdBetween(before, after func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holds++
	process := m.process.Swap(nil)
	m.lab.check(before())
	if process != nil {
		_ = process.Kill() // it may have ended by itself
		<-m.ended
	}
	m.lab.check(errors.Join(after(), m.noteLots()))
}

// cutPower is hold, with the loss of all that the node has not synced.
func (m *machine) cutPower() {
	if m.disk == nil {
		m.hold()
		return
	}
	m.signal(cluster.Pause) // so that it never sees its disk fail
	m.holdBetween(m.disk.cut, m.disk.remount)
}

func (m *machine) release() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.holds--
	m.lab.check(errors.Join(m.noteLots(), m.start()))
}

// start runs the node if it should run and does not. The caller holds mu.
func (m *machine) start() error {
	if m.holds > 0 || m.process.Load() != nil {
		return nil
	}
	log, err := os.OpenFile(m.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	fmt.Fprintf(log, "--- started by the lab at %s\n", time.Now().UTC().Format("15:04:05.000"))
	line := m.commandLine()
	cmd := exec.Command(line[0], line[1:]...) //nolint:noctx // hold ends it
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), m.clock.env()...), log, log
	cmd.SysProcAttr = nodeAttributes(m.lab.shaper != nil, m.port)
	if err := cmd.Start(); err != nil {
		return err
	}
	m.ended = make(chan struct{})
	m.wasFull.Store(m.full)
	m.process.Store(cmd.Process)
	if m.paused {
		m.signal(cluster.Pause)
	}
	go m.watch(cmd, m.ended)
	return nil
}

// watch reports a node that ends by itself, and starts it again.
func (m *machine) watch(cmd *exec.Cmd, ended chan struct{}) {
	_ = cmd.Wait() // the exit code tells
	byItself := m.process.CompareAndSwap(cmd.Process, nil)
	close(ended)
	if !byItself {
		return
	}
	if cmd.ProcessState.Success() {
		if drained := m.drained.Swap(nil); drained != nil {
			close(*drained)
			return
		}
	}
	const refusedDraft = 5 // the exit code if its command still names the draft that added it
	if code := cmd.ProcessState.ExitCode(); (code == 0 || code == refusedDraft) && m.hasRetired() {
		return
	}
	log := m.log()
	log = log[strings.LastIndex(log, "--- started by the lab"):]
	if at := max(strings.Index(log, "\npanic:"), strings.Index(log, "\nfatal error:")); at >= 0 {
		log = log[at:min(len(log), at+logTailBytes)]
	}
	m.lab.history.Add(history.Event{Exit: &history.Exit{
		Node: m.name, Code: cmd.ProcessState.ExitCode(), DiskFull: m.wasFull.Load(),
		Log: cmd.ProcessState.String() + "\n" + log[max(0, len(log)-logTailBytes):],
	}})
	time.Sleep(restartPause)
	m.locked(m.start)
}

// hasRetired reports whether the machine's record node has erased its key, after which it has nothing to run.
// One that has done so while the newest epoch still lists it has not retired, and its exit is a finding.
func (m *machine) hasRetired() bool {
	if _, err := nodedir.Inspect(m.dir); !errors.Is(err, nodedir.ErrKeyErased) {
		return false
	}
	known, err := authority.ReadNetwork((&nodedir.Node{Dir: m.dir}).NetworkPath())
	return err == nil && !slices.ContainsFunc(known.Newest().Records, func(p network.Peer) bool { return p.ID.String() == m.id })
}

// signal takes no lock, so that many nodes can be stopped in one instant.
func (m *machine) signal(signal os.Signal) {
	if process := m.process.Load(); process != nil {
		_ = process.Signal(signal) // it may have ended
	}
}

func (m *machine) setPaused(paused bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.paused = paused; paused {
		m.signal(cluster.Pause)
	} else {
		m.signal(cluster.Resume)
	}
}

// locked runs work on the machine's disk, which no power cut takes away meanwhile.
func (m *machine) locked(work func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lab.check(work())
}

// run runs a tool to its end. It is in a process group of its own, so that an
// interrupt does not stop it halfway.
func run(ctx context.Context, input string, command ...string) error {
	cmd := exec.CommandContext(context.WithoutCancel(ctx), command[0], command[1:]...)
	cmd.Stdin, cmd.SysProcAttr = strings.NewReader(input), toolAttributes()
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, strings.TrimSpace(string(out)))
	}
	return nil
}
