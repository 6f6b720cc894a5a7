package host

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/network"
	"baton/internal/core/wire"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/tuning"
)

// raw opens a stream, and sends a hello and then data.
func raw(t *testing.T, peer network.Peer, hello frame.Hello, data ...byte) *transport.Stream {
	t.Helper()
	stream, err := newClient().Dial(t.Context(), peer)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = stream.Close() })
	_ = stream.Write(frame.Append(nil, hello), data) // the host may hang up
	return stream
}

// hear returns the next frame after a hello.
func hear(stream *transport.Stream, d *frame.Decoder) (frame.Frame, error) {
	for {
		in := make([]byte, 1)
		if _, err := stream.Read(in); err != nil {
			return nil, err
		}
		if f, _, err := d.Next(&in); err != nil || f != nil && f != frame.Ours() {
			return f, err
		}
	}
}

// closings returns a machine that gives each event to m, and reports why connections end.
func closings(m script) (script, <-chan error) {
	ends := make(chan error, 1000)
	return func(now time.Time, event machine.Event, out *machine.Effects) {
		if e, ok := event.(machine.Closed); ok {
			ends <- e.Err
		}
		m(now, event, out)
	}, ends
}

func echo(_ time.Time, event machine.Event, out *machine.Effects) {
	if e, ok := event.(machine.Got); ok {
		out.Add(machine.Send{Conn: e.Conn, Frame: e.Frame})
	}
}

func (h *Host) holds() (held int) {
	h.Inspect(func() { held = h.held })
	return held
}

func TestHoardersAreClosedAndOthersStay(t *testing.T) {
	const unfinished = 2<<20 - 1
	head := binary.BigEndian.AppendUint32(nil, unfinished+1)
	head[0] = frame.Append(nil, frame.Reserve{})[0]
	have := frame.Append(nil, frame.Have{Refusal: wire.Busy.Refuse(strings.Repeat("x", 500))})
	lendEach := func(now time.Time, event machine.Event, out *machine.Effects) {
		if e, ok := event.(machine.Got); ok && e.Frame == (frame.Want{}) {
			out.Add(machine.Lend{Buffer: 1, Bytes: pieceBytes})
			out.Add(machine.SendData{Conn: e.Conn, Range: frame.Range{Length: pieceBytes}, From: 1})
			out.Add(machine.Return{Buffer: 1})
		} else {
			echo(now, event, out)
		}
	}
	for name, story := range map[string]struct {
		conns int
		bytes []byte
	}{
		"unfinished frames": {2 * tuning.HeldBytes / unfinished, append(head, make([]byte, unfinished)...)},
		"unread replies":    {1, slices.Repeat(have, 2*tuning.HeldBytes/len(have))},
		"unread pieces":     {1, slices.Repeat(frame.Append(nil, frame.Want{}), 2*tuning.HeldBytes/pieceBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			m, ends := closings(lendEach)
			h, peer := serve(t, 100, m)
			honest := raw(t, peer, frame.Ours())
			var hoarders []*transport.Stream
			for range story.conns {
				hoarders = append(hoarders, raw(t, peer, frame.Ours(), story.bytes...))
			}
			if err := <-ends; !errors.Is(err, ErrHoarding) || h.holds() > tuning.HeldBytes {
				t.Errorf("a connection ended with %v, and %d bytes are held", err, h.holds())
			}
			_ = honest.Write(frame.Append(nil, frame.Ping{Number: 7}))
			if f, err := hear(honest, new(frame.Decoder)); f != (frame.Ping{Number: 7}) {
				t.Errorf("an honest peer got %v, %v", f, err)
			}
			for _, hoarder := range hoarders {
				_ = hoarder.Close()
			}
			for h.holds() != 0 { // a leak in the count hangs the test
				time.Sleep(time.Millisecond)
			}
		})
	}
}

func TestIdleStreamsMakeRoomAndOneAtWorkStays(t *testing.T) {
	const maxConns = 8
	_, peer := source(t, maxConns)
	want := frame.Append(nil, frame.Want{Range: frame.Range{Length: 1}})
	var d frame.Decoder
	working := raw(t, peer, frame.Ours(), want...)
	for range 10 * maxConns {
		if f, err := hear(working, &d); err != nil {
			t.Fatalf("the stream at work got %v, %v", f, err)
		}
		raw(t, peer, frame.Ours())
		_ = working.Write(want)
	}
}

func TestAPeerIsToldWhyItsBytesAreRefused(t *testing.T) {
	m, ends := closings(echo)
	_, peer := serve(t, 100, m)
	f, err := hear(raw(t, peer, frame.Ours(), 200, 0, 0, 0), new(frame.Decoder))
	if bye, ok := f.(frame.Goodbye); !ok || !strings.Contains(bye.Refusal.Reason, "kind 200") || !errors.Is(<-ends, frame.ErrMalformed) {
		t.Errorf("got %v, %v", f, err)
	}
}

func TestAnOldProgramIsToldToUpgrade(t *testing.T) {
	newer := listen(t, 100, func(stream *transport.Stream) {
		_ = stream.Write(frame.Append(nil, frame.Hello{Oldest: 7, Newest: 8}))
		_, _ = io.Copy(io.Discard, stream)
	})
	err := New(Config{Machine: puller(newer, 1, 512, 1), Client: newClient()}).Run(t.Context())
	if err == nil || !strings.Contains(err.Error(), "upgrade yours") {
		t.Errorf("dialling a newer peer gives %v", err)
	}

	_, peer := serve(t, 100, func(_ time.Time, event machine.Event, _ *machine.Effects) {
		if _, ok := event.(machine.Tick); !ok {
			t.Errorf("an older peer caused %v", event)
		}
	})
	hello := make([]byte, frame.Size(frame.Ours()))
	if _, err := io.ReadFull(raw(t, peer, frame.Hello{Oldest: 1, Newest: 1}, make([]byte, 1<<20)...), hello); !slices.Equal(hello, frame.Append(nil, frame.Ours())) {
		t.Errorf("an older peer hears %x, %v", hello, err)
	}
}

func TestTheLastFramesBeforeTheEndAreSent(t *testing.T) {
	heard := make(chan frame.Frame, 1)
	peer := listen(t, 100, func(stream *transport.Stream) {
		f, _ := hear(stream, new(frame.Decoder))
		heard <- f
	})
	err := New(Config{Client: newClient(), Machine: script(func(_ time.Time, event machine.Event, out *machine.Effects) {
		if _, ok := event.(machine.Tick); ok {
			out.Add(machine.Dial{Conn: 1, To: peer})
		} else {
			out.Add(machine.Send{Conn: 1, Frame: frame.Ping{Number: 1}})
			out.Add(machine.Finish{})
		}
	})}).Run(t.Context())
	if f := <-heard; err != nil || f != (frame.Ping{Number: 1}) {
		t.Errorf("the run gave %v, and the peer heard %v", err, f)
	}
}

func TestAfterASleepDialledConnectionsEnd(t *testing.T) {
	_, peer := source(t, 100)
	var h *Host
	h = New(Config{Client: newClient(), Machine: script(func(_ time.Time, event machine.Event, out *machine.Effects) {
		switch e := event.(type) {
		case machine.Tick:
			out.Add(machine.Dial{Conn: 1, To: peer})
		case machine.Opened:
			go h.round(true)
		case machine.Closed:
			out.Add(machine.Finish{Err: e.Err})
		}
	})})
	if err := h.Run(t.Context()); !errors.Is(err, ErrSlept) {
		t.Error(err)
	}
}
