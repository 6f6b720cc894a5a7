package world_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/lab/seeded/world"
)

// steps is a machine written in place.
type steps func(time.Time, machine.Event, *machine.Effects)

func (s steps) Step(now time.Time, e machine.Event, out *machine.Effects) { s(now, e, out) }

type load struct{ machine.Work }

var idle = steps(func(time.Time, machine.Event, *machine.Effects) {})

const chunk = 64 << 10

// flood sends data on some connections for ever.
func flood(from, to *world.Node, flows int) {
	data := func(conn machine.Conn) machine.Effect {
		return machine.SendData{Conn: conn, Range: frame.Range{Length: chunk}, From: 1}
	}
	from.Start(steps(func(_ time.Time, event machine.Event, out *machine.Effects) {
		switch e := event.(type) {
		case machine.Tick:
			out.Add(machine.Lend{Buffer: 1, Bytes: chunk})
			out.Add(load{})
			for conn := range machine.Conn(flows) {
				out.Add(machine.Dial{Conn: conn + 1, To: to.Peer()})
				out.Add(data(conn + 1))
			}
		case machine.Sent:
			out.Add(data(e.Conn))
		}
	}), func(machine.Job) { from.Buffer(1).Fill(frame.Piece{}, chunk, true) })
}

func pair(seed uint64, line world.Line, roundTrip time.Duration) (w *world.World, user, relay *world.Node) {
	w = world.New(seed, world.Regions(roundTrip))
	user, relay = w.Add("user", line), w.Add("relay", world.Line{Region: 1, Up: 1e10, Down: 1e10, Cubic: line.Cubic})
	relay.Start(idle, nil)
	return w, user, relay
}

func run(t testing.TB, w *world.World, span time.Duration) {
	t.Helper()
	if err := w.Run(span, nil); err != nil {
		t.Fatal(err)
	}
}

// The bounds are around what Linux did on such lines: see journal/sender-flows.md.
func TestFlowsCarryWhatRealOnesDo(t *testing.T) {
	for name, c := range map[string]struct {
		line        world.Line
		flows       int
		least, most float64 // Mbit/s
	}{
		"one BBR flow":        {world.Line{Up: 200e6, Down: 200e6}, 1, 95, 115},
		"8 BBR flows":         {world.Line{Up: 200e6, Down: 200e6}, 8, 175, 194},
		"48 BBR flows":        {world.Line{Up: 200e6, Down: 200e6}, 48, 175, 194},
		"48 BBR flows, lossy": {world.Line{Up: 200e6, Down: 200e6, Loss: 0.02}, 48, 175, 194},
		"8 CUBIC flows":       {world.Line{Up: 200e6, Down: 200e6, Cubic: true}, 8, 160, 194},
		"100 CUBIC, lossy":    {world.Line{Up: 200e6, Down: 200e6, Loss: 0.02, Cubic: true}, 100, 42, 54},
		"a slow, deep link":   {world.Line{Up: 2e6, Down: 2e6, Queue: time.Second, Cubic: true}, 4, 1.8, 2},
		"a limit of 1 MB/s":   {world.Line{Up: 200e6, Down: 200e6, Limit: 1e6}, 8, 7.5, 8.2},
	} {
		t.Run(name, func(t *testing.T) {
			for _, way := range []string{"up", "down"} {
				w, from, to := pair(1, c.line, 200*time.Millisecond)
				if way == "down" {
					from, to = to, from
					to.Start(idle, nil)
				}
				flood(from, to, c.flows)
				run(t, w, 10*time.Second)
				before := to.DataIn
				run(t, w, 30*time.Second)
				rate := float64(to.DataIn-before) * 8 / 30e6
				if t.Logf("%s: %.2f Mbit/s", way, rate); rate < c.least || rate > c.most {
					t.Errorf("%s: %.2f Mbit/s, want %v to %v", way, rate, c.least, c.most)
				}
			}
		})
	}
}

func TestASeedReplaysAndAnotherDiffers(t *testing.T) {
	hash := func(seed uint64) uint64 {
		w, user, relay := pair(seed, world.Line{Up: 20e6, Down: 20e6, Loss: 0.01}, 80*time.Millisecond)
		flood(user, relay, 10)
		run(t, w, 5*time.Second)
		return w.Hash()
	}
	if first, again, other := hash(1), hash(1), hash(2); first != again || first == other {
		t.Errorf("hashes %x, %x and %x", first, again, other)
	}
}

// ping dials at once, and pings every second. It returns when what first happened.
func ping(from, to *world.Node) (seen map[string]time.Duration, closed *error) {
	seen, closed = map[string]time.Duration{}, new(error)
	from.Start(steps(func(now time.Time, event machine.Event, out *machine.Effects) {
		name, _, _ := strings.Cut(world.Describe(event), "{")
		if _, before := seen[name]; !before {
			if seen[name] = now.Sub(world.Epoch); name == "Tick" {
				out.Add(machine.Dial{Conn: 1, To: to.Peer()})
			}
		}
		switch e := event.(type) {
		case machine.Tick:
			out.Add(machine.Send{Conn: 1, Frame: frame.Ping{}})
			out.Wake(now.Add(time.Second))
		case machine.Closed:
			*closed = e.Err
		}
	}), nil)
	return seen, closed
}

var pong = steps(func(_ time.Time, event machine.Event, out *machine.Effects) {
	if got, is := event.(machine.Got); is {
		out.Add(machine.Send{Conn: got.Conn, Frame: frame.Pong{}})
	}
})

func TestWhatAPeerSeesOfEachFault(t *testing.T) {
	const trip = 100 * time.Millisecond
	restart := func(n *world.Node) {
		n.Vanish()
		n.World().After(3*time.Second, func() { n.Start(pong, nil) })
	}
	finish := func(n *world.Node) {
		n.Start(steps(func(_ time.Time, e machine.Event, out *machine.Effects) {
			if _, is := e.(machine.Got); is {
				out.Add(machine.Finish{})
			}
		}), nil)
	}
	for name, c := range map[string]struct {
		fault           func(*world.Node)
		at              time.Duration
		why             error
		opened, got, by time.Duration
	}{
		"none":             {func(*world.Node) {}, 0, nil, 2 * trip, 3 * trip, 0},
		"dead before":      {(*world.Node).Kill, 0, world.ErrRefused, 0, 0, trip},
		"off before":       {(*world.Node).Vanish, 0, world.ErrTimeout, 0, 0, 10 * time.Second},
		"frozen before":    {(*world.Node).Freeze, 0, world.ErrTimeout, 0, 0, 10 * time.Second},
		"killed":           {(*world.Node).Kill, 5 * trip, world.ErrReset, 2 * trip, 3 * trip, 5*trip + trip/2},
		"frozen":           {(*world.Node).Freeze, 5 * trip, nil, 2 * trip, 3 * trip, 0},
		"off":              {(*world.Node).Vanish, 5 * trip, nil, 2 * trip, 3 * trip, 0},
		"off and on again": {restart, 5 * trip, world.ErrReset, 2 * trip, 3 * trip, -1},
		"finishes":         {finish, 0, io.EOF, 2 * trip, 0, 3 * trip},
	} {
		t.Run(name, func(t *testing.T) {
			w, user, relay := pair(1, world.Line{Up: 1e9, Down: 1e9}, trip)
			relay.Start(pong, nil)
			w.After(c.at, func() { c.fault(relay) })
			seen, closed := ping(user, relay)
			run(t, w, 30*time.Second)
			for event, want := range map[string]time.Duration{"Opened": c.opened, "Got": c.got, "Closed": c.by} {
				if want >= 0 && (seen[event]-want).Abs() > 2*time.Millisecond {
					t.Errorf("%s came at %v, want %v", event, seen[event], want)
				}
			}
			if !errors.Is(*closed, c.why) {
				t.Errorf("closed by %v, want %v", *closed, c.why)
			}
		})
	}
}

func TestAFlowOutlastsAFreezeAndACut(t *testing.T) {
	w, user, relay := pair(1, world.Line{Up: 20e6, Down: 20e6}, 50*time.Millisecond)
	flood(user, relay, 2)
	for _, fault := range [][2]func(){{relay.Freeze, relay.Thaw}, {func() { relay.Side = 1 }, func() { relay.Side = 0 }}} {
		run(t, w, 3*time.Second)
		fault[0]()
		run(t, w, time.Second)
		sent, got := user.DataOut, relay.DataIn
		run(t, w, 5*time.Second)
		if user.DataOut != sent || relay.DataIn != got {
			t.Fatalf("%d bytes left and %d arrived during the fault", user.DataOut-sent, relay.DataIn-got)
		}
		fault[1]()
		run(t, w, 15*time.Second)
		if relay.DataIn < got+10e6 {
			t.Fatalf("only %d bytes arrived after the fault", relay.DataIn-got)
		}
	}
}

func TestBuffersKnowWhatLiesWhere(t *testing.T) {
	w, user, _ := pair(1, world.Line{Up: 1e6, Down: 1e6}, time.Millisecond)
	user.Start(steps(func(_ time.Time, _ machine.Event, out *machine.Effects) {
		out.Add(machine.Lend{Buffer: 1, Bytes: 100})
	}), nil)
	run(t, w, time.Second)
	b, piece := user.Buffer(1), frame.Piece{Row: 3}
	part := func(from, to int) frame.Range { return frame.Range{Piece: piece, Offset: from, Length: to - from} }
	for i, step := range []struct {
		at    int
		put   frame.Range
		sound bool
		want  world.Contents
	}{
		{60, part(60, 100), true, world.Other},
		{0, part(0, 59), true, world.Other},
		{50, part(50, 70), true, world.Sound},
		{20, part(20, 30), false, world.Corrupt},
		{10, part(10, 25), true, world.Corrupt},
		{25, part(25, 30), true, world.Sound},
		{40, part(41, 42), true, world.Other},
	} {
		b.Put(step.at, step.put, step.sound)
		if got := b.Holds(0, part(0, 100)); got != step.want {
			t.Errorf("after step %d the buffer holds %v, want %v", i, got, step.want)
		}
	}
}

func TestMisuseBreaksTheRun(t *testing.T) {
	lend := machine.Lend{Buffer: 1, Bytes: 10}
	for want, effects := range map[string][]machine.Effect{
		"not lent":       {lend, machine.Return{Buffer: 1}, machine.Return{Buffer: 1}},
		"lent already":   {lend, lend},
		"other bytes":    {lend, machine.SendData{Conn: 1, Range: frame.Range{Length: 10}, From: 1}},
		"did not get":    {lend, machine.Keep{Length: 10, Into: 1}},
		"dials with the": {machine.Dial{Conn: -1}},
		"already due":    nil,
	} {
		w, user, _ := pair(1, world.Line{Up: 1e6, Down: 1e6}, time.Millisecond)
		user.Start(steps(func(now time.Time, _ machine.Event, out *machine.Effects) {
			out.List = append(out.List, effects...)
			out.Wake(now)
		}), nil)
		if err := w.Run(time.Minute, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestACallTakesThreeRoundTripsAndThenOne(t *testing.T) {
	const trip = 100 * time.Millisecond
	w, user, relay := pair(1, world.Line{Up: 1e9, Down: 1e9}, trip)
	user.Start(nil, nil)
	for _, want := range []time.Duration{3 * trip, trip} {
		start, done := w.Elapsed(), false
		user.Call(relay, 100, time.Minute, func(reply world.Reply) { reply(100, func() { done = true }) }, func(err error) { t.Error(err) })
		if err := w.Run(time.Minute, func() bool { return done }); err != nil || (w.Elapsed()-start-want).Abs() > time.Millisecond {
			t.Errorf("took %v, want %v: %v", w.Elapsed()-start, want, err)
		}
	}
}

func BenchmarkBulk(b *testing.B) {
	for b.Loop() {
		w, user, relay := pair(1, world.Line{Up: 200e6, Down: 200e6}, 100*time.Millisecond)
		flood(user, relay, 16)
		run(b, w, 100*time.Second)
		b.SetBytes(relay.DataIn)
	}
}
