package host

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"time"

	"baton/internal/connect/transport"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
)

const pieceBytes = 1 << 20

type script func(now time.Time, event machine.Event, out *machine.Effects)

func (s script) Step(now time.Time, event machine.Event, out *machine.Effects) { s(now, event, out) }

func newClient() *transport.Client {
	return transport.NewClient(identity.NewKey(), new(transport.Line))
}

// listen runs a server for streams until the test ends.
func listen(t testing.TB, maxConns int, streams func(*transport.Stream)) network.Peer {
	key := identity.NewKey()
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.Server{Key: key, Line: new(transport.Line), Handler: http.NewServeMux(), Streams: streams, MaxConns: maxConns, Log: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return network.Peer{ID: key.ID(), Addr: listener.Addr().String()}
}

// serve runs m on a listening host until the test ends.
func serve(t testing.TB, maxConns int, m script) (*Host, network.Peer) {
	h := New(Config{Machine: m, BufferBytes: 8 * pieceBytes})
	var running sync.WaitGroup
	running.Go(func() { _ = h.Run(t.Context()) })
	t.Cleanup(running.Wait)
	<-h.started
	return h, listen(t, maxConns, h.Accept)
}

// source answers pings, and wants from one piece of random bytes.
func source(t testing.TB, maxConns int) (piece []byte, _ network.Peer) {
	h, peer := serve(t, maxConns, answer)
	h.Inspect(func() { piece = h.Bytes(1); rand.Read(piece) })
	return piece, peer
}

func answer(_ time.Time, event machine.Event, out *machine.Effects) {
	switch e := event.(type) {
	case machine.Tick:
		out.Add(machine.Lend{Buffer: 1, Bytes: pieceBytes})
	case machine.Got:
		switch f := e.Frame.(type) {
		case frame.Want:
			out.Add(machine.SendData{Conn: e.Conn, Range: f.Range, From: 1, At: f.Range.Offset})
		case frame.Ping:
			out.Add(machine.Send{Conn: e.Conn, Frame: frame.Pong(f)})
		}
	}
}

// puller fetches a piece over and over, in ranges, on several flows.
func puller(from network.Peer, flows, rangeBytes, ranges int) script {
	asked, left := 0, ranges*rangeBytes
	ask := func(conn machine.Conn, out *machine.Effects) {
		if asked < ranges {
			out.Add(machine.Send{Conn: conn, Frame: frame.Want{Range: frame.Range{Offset: asked * rangeBytes % pieceBytes, Length: rangeBytes}}})
			asked++
		}
	}
	return func(_ time.Time, event machine.Event, out *machine.Effects) {
		switch e := event.(type) {
		case machine.Tick:
			out.Add(machine.Lend{Buffer: 1, Bytes: pieceBytes})
			for conn := range machine.Conn(flows) {
				out.Add(machine.Dial{Conn: conn + 1, To: from})
				for range 4 {
					ask(conn+1, out)
				}
			}
		case machine.Got:
			r := e.Frame.(frame.Data).Range
			out.Add(machine.Keep{Length: r.Length, Into: 1, At: r.Offset})
			if left -= r.Length; left == 0 {
				out.Add(machine.Finish{})
			} else if r.End()%rangeBytes == 0 {
				ask(e.Conn, out)
			}
		case machine.Closed:
			out.Add(machine.Finish{Err: e.Err})
		}
	}
}

func TestAPieceArrivesWholeInRangesOfAnySize(t *testing.T) {
	piece, peer := source(t, 100)
	for _, rangeBytes := range []int{512, 64 << 10, pieceBytes} {
		h := New(Config{Machine: puller(peer, 3, rangeBytes, pieceBytes/rangeBytes), Client: newClient(), AlignedAt: 24})
		if err := h.Run(t.Context()); err != nil || !bytes.Equal(h.Bytes(1), piece) {
			t.Errorf("in ranges of %d: other bytes, or %v", rangeBytes, err)
		}
	}
}

func TestAJobSeesAllThatWasKeptBeforeItInOrder(t *testing.T) {
	piece, peer := source(t, 100)
	pull, kept := puller(peer, 1, 512, 1), 0
	var seen []byte
	var h *Host
	h = New(Config{
		Client: newClient(), Lane: func(machine.Job) int { return AtOnce },
		Do: func(context.Context, machine.Job) machine.Event {
			seen = bytes.Clone(h.Bytes(1)[:512])
			return nil
		},
		Machine: script(func(now time.Time, event machine.Event, out *machine.Effects) {
			if got, ok := event.(machine.Got); ok {
				r := got.Frame.(frame.Data).Range
				out.Add(machine.Keep{Skip: r.Length / 2, Length: r.Length, Into: 1, At: r.Offset}) // wrong, and then replaced
				out.Add(machine.Keep{Length: r.Length, Into: 1, At: r.Offset})
				if kept += r.Length; kept == 512 {
					out.Add(machine.Work{})
				}
			}
			pull(now, event, out)
		}),
	})
	if err := h.Run(t.Context()); err != nil || !bytes.Equal(seen, piece[:512]) {
		t.Errorf("other bytes, or %v", err)
	}
}

func TestAFailedDialSaysWhy(t *testing.T) {
	_, impostor := source(t, 100)
	impostor.ID = identity.NewKey().ID()
	for want, peer := range map[error]network.Peer{transport.ErrWrongKey: impostor, transport.ErrNoStreams: listen(t, 100, nil)} {
		if err := New(Config{Machine: puller(peer, 1, 512, 1), Client: newClient()}).Run(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

type (
	count struct {
		machine.Work
		n int
	}
	counted struct {
		machine.News
		n int
	}
)

func TestJobsOfALaneRunInOrderAndEndWithTheRun(t *testing.T) {
	const last = 100
	next, stuck, freed := 1, make(chan struct{}), false
	h := New(Config{
		Workers: []int{1, 1},
		Lane:    func(job machine.Job) int { return min(job.(count).n, 1) },
		Do: func(ctx context.Context, job machine.Job) machine.Event {
			if job.(count).n == 0 {
				close(stuck)
				<-ctx.Done()
				freed = true
			}
			<-stuck
			return counted{n: job.(count).n}
		},
		Machine: script(func(_ time.Time, event machine.Event, out *machine.Effects) {
			switch e, ok := event.(counted); {
			case !ok:
				for n := range last + 1 {
					out.Add(count{n: n})
				}
			case e.n != next:
				out.Add(machine.Finish{Err: errors.New("out of order")})
			case e.n == last:
				out.Add(machine.Finish{})
			default:
				next++
			}
		}),
	})
	if err := h.Run(t.Context()); err != nil || !freed {
		t.Errorf("got %v; the stuck job had ended: %v", err, freed)
	}
}

func BenchmarkPull(b *testing.B) {
	_, peer := source(b, 100)
	for name, rangeBytes := range map[string]int{"4K": 4 << 10, "64K": 64 << 10, "256K": 256 << 10, "1M": pieceBytes} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(rangeBytes))
			b.ReportAllocs()
			if err := New(Config{Machine: puller(peer, 4, rangeBytes, b.N), Client: newClient()}).Run(b.Context()); err != nil {
				b.Fatal(err)
			}
		})
	}
}

func TestAnEventMayBePostedUnderALockThatAJobTakes(t *testing.T) {
	var mu sync.Mutex
	h := New(Config{
		Lane: func(machine.Job) int { return AtOnce },
		Do: func(context.Context, machine.Job) machine.Event {
			mu.Lock()
			defer mu.Unlock()
			return counted{n: 2}
		},
		Machine: script(func(_ time.Time, event machine.Event, out *machine.Effects) {
			switch event {
			case counted{n: 1}:
				out.Add(count{})
			case counted{n: 2}:
				out.Add(machine.Finish{})
			}
		}),
	})
	go func() {
		<-h.started
		mu.Lock()
		defer mu.Unlock()
		h.Post(counted{n: 1})
	}()
	if err := h.Run(t.Context()); err != nil {
		t.Error(err)
	}
}
