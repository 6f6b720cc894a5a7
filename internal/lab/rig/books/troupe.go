package books

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/roster"
	"baton/internal/core/wire"
	"baton/internal/system/wait"
)

const (
	// troupeSize is the actors of one process. Each takes six open files, and
	// five more while it is dialled back.
	troupeSize = 2000
	// The process that times the calls plays fewer. Like troupeSize, it is a multiple of passerBy.
	timedSize     = 500
	readingAtOnce = 32
	// Each minute, one actor in this many does each of these.
	reportsSpace = 10
	restarts     = 100
	leaves       = 200
	// One actor in this many holds no lots, and only those leave.
	passerBy = 10
)

// A part is the relays that one process plays.
type part struct {
	Port         uint16
	First, Count int
	Relays       int // of the whole network
}

// A troupe is the actors of a part.
type troupe struct {
	world
	part
	watch   *stopwatch
	actors  []*actor
	running sync.WaitGroup
	buffers chan *bytes.Buffer
	cue     chan struct{} // closed when the whole network has enrolled

	holdings holdings

	polls, polledBytes, probes, lookups, left atomic.Int64
}

func newTroupe(p part) *troupe {
	t := &troupe{
		world: newWorld(p.Port), part: p, watch: newStopwatch(), actors: make([]*actor, p.Count),
		buffers: make(chan *bytes.Buffer, readingAtOnce), cue: make(chan struct{}), holdings: holdings{holders: map[delivery.ID][]*actor{}, everyone: map[identity.ID]*actor{}},
	}
	for range readingAtOnce {
		t.buffers <- new(bytes.Buffer)
	}
	return t
}

// enrol returns once every record node lists every actor. They run until ctx ends. All join before any is listed,
// since keeping the first ones listed would take most of the machine.
func (t *troupe) enrol(ctx context.Context) error {
	lives := make([]context.Context, len(t.actors))
	err := spread(ctx, len(t.actors), func(_ context.Context, i int) error {
		a := t.newActor(i)
		life, leave := context.WithCancel(ctx)
		lives[i], a.leave = life, leave //nolint:fatcontext // each actor has its own
		a.client, t.actors[i] = transport.NewClient(a.Key, &transport.Line{}), a
		a.restart()
		a.reportSpace()
		if err := a.listen(life); err != nil {
			return err
		}
		return t.watch.time(life, "relay's join", func() error { return a.join(life) })
	})
	if err != nil {
		return err
	}
	return spread(ctx, len(t.actors), func(_ context.Context, i int) error {
		t.running.Go(func() { t.linger(lives[i], t.actors[i]) })
		return t.checkInAll(lives[i], t.actors[i], "check-in with dial-back")
	})
}

func (t *troupe) checkInAll(ctx context.Context, a *actor, name string) error {
	for _, node := range t.Net.Records {
		if _, err := a.checkIn(ctx, node, name); err != nil {
			return err
		}
	}
	return nil
}

// linger keeps an actor listed until the cue without polls, which would tell
// every actor of every later one. A real network grows over months.
func (t *troupe) linger(ctx context.Context, a *actor) {
	for {
		select {
		case <-time.After(t.Net.Timers.RelayDown / 2):
			_ = t.checkInAll(ctx, a, "check-in") // a later step counts the roster
		case <-t.cue:
			return
		case <-ctx.Done():
			return
		}
	}
}

// play sets the actors to follow the roster from its present state, with churn.
func (t *troupe) play(ctx context.Context) error {
	close(t.cue)
	var cursors []roster.Cursor
	for _, node := range t.Net.Records {
		reply, err := t.actors[0].poll(ctx, node, wire.WatchRequest{})
		if err != nil {
			return err
		}
		cursors = append(cursors, reply.At)
	}
	for _, a := range t.actors {
		life, leave := context.WithCancel(ctx)
		deafen := a.leave
		a.leave = sync.OnceFunc(func() { leave(); deafen(); t.left.Add(1) })
		for i, node := range t.Net.Records {
			t.running.Go(func() { a.follow(life, node, cursors[i]) })
		}
	}
	t.churn(ctx, reportsSpace, 1, (*actor).reportSpace)
	t.churn(ctx, restarts, 1, func(a *actor) {
		a.restart()
		_ = t.tellBoot(ctx, a) // else its records are stale, as if it were slow to announce
	})
	t.churn(ctx, leaves, passerBy, func(a *actor) { a.leave() })
	return nil
}

// churn does something to one actor in oneIn each minute, picked from those
// whose number is a multiple of stride.
func (t *troupe) churn(ctx context.Context, oneIn, stride int, do func(*actor)) {
	t.running.Go(func() {
		for wait.Sleep(ctx, time.Minute*time.Duration(oneIn)/time.Duration(t.Count)) == nil {
			do(t.actors[rand.N(t.Count)/stride*stride])
		}
	})
}

// Understudy plays more relays for [Run], in a process with its own limit on open
// files. It reads its part from in, reports its enrolment with a line, takes a
// line as its cue, answers with a line, and returns at the end of in.
func Understudy(ctx context.Context, in io.Reader, out io.Writer) error {
	lines := bufio.NewScanner(in)
	lines.Scan()
	var p part
	if err := json.Unmarshal(lines.Bytes(), &p); err != nil {
		return fmt.Errorf("read the part to play: %w", err)
	}
	t := newTroupe(p)
	defer t.running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := t.enrol(ctx); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(out); err != nil || !lines.Scan() {
		return err
	}
	if err := spread(ctx, t.Count, func(ctx context.Context, i int) error { return t.tellBoot(ctx, t.actors[i]) }); err != nil {
		return err
	}
	if _, err := fmt.Fprintln(out); err != nil {
		return err
	}
	if err := t.play(ctx); err != nil {
		return err
	}
	lines.Scan()
	return lines.Err()
}

// An understudy is a process that runs [Understudy].
type understudy struct {
	cmd *exec.Cmd
	in  io.Writer
	out io.Reader
}

// hire starts an understudy, which ends with ctx.
func hire(ctx context.Context, command []string, p part) (u understudy, err error) {
	u.cmd = exec.CommandContext(ctx, command[0], command[1:]...)
	u.cmd.Stderr = os.Stderr
	if u.in, err = u.cmd.StdinPipe(); err != nil {
		return u, err
	}
	if u.out, err = u.cmd.StdoutPipe(); err != nil {
		return u, err
	}
	if err := u.cmd.Start(); err != nil {
		return u, err
	}
	return u, json.NewEncoder(u.in).Encode(p)
}

// done waits for the end of what the understudy was last told to do.
func (u understudy) done() error {
	if _, err := u.out.Read(make([]byte, 1)); err != nil {
		return fmt.Errorf("a process of made-up relays ended early: %w", err)
	}
	return nil
}

func (u understudy) play() error {
	if _, err := fmt.Fprintln(u.in); err != nil {
		return err
	}
	return u.done()
}
