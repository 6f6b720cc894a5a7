package timed

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/connect/host"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

// A puppet asks for the effects that it is handed.
type puppet struct{ next []machine.Effect }

func (p *puppet) Step(_ time.Time, _ machine.Event, out *machine.Effects) {
	out.List, p.next = p.next, nil
}

type chore struct{ machine.Work }

func TestEachRequestIsTimedToItsOwnAnswer(t *testing.T) {
	file, inner := filepath.Join(t.TempDir(), "times"), new(puppet)
	log := &Log{file: file, times: Times{}}
	config := log.Adapt(host.Config{Machine: inner, Do: func(context.Context, machine.Job) machine.Event { return nil }})
	step := func(second int64, event machine.Event, effects ...machine.Effect) {
		inner.next = effects
		config.Machine.Step(time.Unix(second, 0), event, new(machine.Effects))
	}
	span := func(row, offset, length int) frame.Range {
		return frame.Range{Piece: frame.Piece{Row: row}, Offset: offset, Length: length}
	}
	want := func(row int) machine.Effect {
		return machine.Send{Conn: 1, Frame: frame.Want{Range: span(row, 0, 100)}}
	}
	got := func(f frame.Frame) machine.Event { return machine.Got{Conn: 1, Frame: f} }

	step(10, machine.Tick{}, machine.Dial{Conn: 1}, machine.Dial{Conn: 2, Direct: true}, want(0), want(1), want(2))
	step(11, machine.Opened{Conn: 1}, machine.Send{Conn: 1, Frame: frame.Put{}}, machine.SendData{Conn: 1, Range: span(5, 0, 50)})
	step(12, got(frame.Data{Range: span(1, 0, 60)}), machine.Send{Conn: 1, Frame: frame.Ping{}})
	step(13, got(frame.Data{Range: span(1, 60, 40)}))
	step(14, got(frame.Lack{Range: span(0, 0, 100)}))
	step(15, got(frame.Ack{Bytes: 49}))
	step(16, got(frame.Ack{Bytes: 50}))
	step(18, got(frame.Pong{}))
	step(19, machine.Closed{Conn: 2})
	config.Do(t.Context(), chore{})
	step(20, machine.Tick{}, machine.Close{Conn: 1}, machine.Finish{})

	times := Read(file)
	for kind, seconds := range map[string]float64{Dial: 1, Fetch: 3, TakenBack: 4, Put: 5, Ping: 6, FailedPunch: 9, CutOff: 10} {
		if h := times[kind]; h == nil || h.Count != 1 || h.Sum.Seconds() != seconds {
			t.Errorf("%s: %+v, and not once for %v s", kind, h, seconds)
		}
	}
	if len(times) != 9 || times[Step].Count != 10 || times["job timed.chore"] == nil {
		t.Errorf("the times are %v", times)
	}
}

func TestQuantilesOfSeveralProcessesAreWithinATwentieth(t *testing.T) {
	all, halves := Times{}, [2]Times{{}, {}}
	for ms := range 1000 {
		halves[ms/500].Note(Fetch, time.Duration(ms+1)*time.Millisecond)
	}
	all.Add(halves[0])
	all.Add(halves[1])
	for _, share := range []float64{0.1, 0.5, 0.99} {
		if got := all[Fetch].Quantile(share).Seconds(); got < 0.95*share || got > 1.05*share {
			t.Errorf("the quantile %v is %v s", share, got)
		}
	}
}
