package sched_test

import (
	"testing"
	"time"

	"baton/internal/core/digest"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/lab/kit/long"
)

// A flooder answers a want with bytes that nobody asked for, without end.
type flooder struct{ *server }

func (f flooder) Step(now time.Time, event machine.Event, out *machine.Effects) {
	if got, ok := event.(machine.Got); ok {
		if want, ok := got.Frame.(frame.Want); ok {
			want.Range.Lot.Delivery[0]++
			f.conns[got.Conn].wants = append(f.conns[got.Conn].wants, frame.Range{Piece: want.Range.Piece, Length: 1 << 20})
		}
	}
	if sent, ok := event.(machine.Sent); ok && len(f.conns[sent.Conn].wants) > 0 {
		f.conns[sent.Conn].wants[0].Offset, f.conns[sent.Conn].wants[0].Length = 0, 1<<20
	}
	f.server.Step(now, event, out)
}

func TestARelayThatSendsWhatNobodyAskedForGetsLittleOfTheLink(t *testing.T) {
	r := newRig(t, 1, trial{bytes: 100e6, line: line(20), relays: 8})
	s := r.servers[0]
	s.node.Start(flooder{s}, func(job machine.Job) { job.(chore).do() })
	if over, waste := r.run(); waste > 0.05 {
		t.Errorf("it ended %v late, and wasted %.3f", over, waste)
	}
}

// A chatterer fills each connection with frames that move no piece.
type chatterer struct{ *server }

func (c chatterer) Step(now time.Time, event machine.Event, out *machine.Effects) {
	c.server.Step(now, event, out)
	if opened, ok := event.(machine.Opened); ok {
		for range 10_000 {
			out.Add(machine.Send{Conn: opened.Conn, Frame: frame.Hashes{Pieces: make([]digest.Hash, 256)}})
		}
	}
}

func TestARelayThatFloodsWithOtherFramesGetsLittleOfTheLink(t *testing.T) {
	long.Only(t)
	r := newRig(t, 1, trial{bytes: 100e6, line: line(20), relays: 8})
	s := r.servers[0]
	s.node.Start(chatterer{s}, func(job machine.Job) { job.(chore).do() })
	if over, waste := r.run(); waste > 0.08 {
		t.Errorf("it ended %v late, and wasted %.3f", over, waste)
	}
}
