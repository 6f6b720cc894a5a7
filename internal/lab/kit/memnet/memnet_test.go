package memnet

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"baton/internal/connect/transport"
)

func connect(t *testing.T, from, to *Host) (near, far net.Conn) {
	t.Helper()
	listener, err := transport.Listen(t.Context(), to.Addr(0))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if near, err = transport.Sockets.Dial(from.NewProgram().Context(t.Context()), listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	return near, far
}

func TestAConnectionKeepsTheContractOfNetConn(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), _ error) {
		near, far = connect(t, NewHost(), NewHost())
		return near, far, func() { near.Close(); far.Close() }, nil
	})
}

func TestBytesTakeTheTimeOfTheSlowerLine(t *testing.T) {
	InFakeTime(t, func(t *testing.T) {
		a, b := NewHost(), NewHost()
		a.SetLine(Line{Delay: 10 * time.Millisecond, Up: 4 << 20})
		b.SetLine(Line{Delay: 30 * time.Millisecond, Down: 1 << 20})
		near, far := connect(t, a, b)
		began := time.Now()
		go func() { _, _ = near.Write(make([]byte, 3<<20)); near.Close() }()
		if n, err := io.Copy(io.Discard, far); n != 3<<20 || err != nil || time.Since(began) != 3040*time.Millisecond {
			t.Errorf("%d bytes in %s, %v", n, time.Since(began), err)
		}
	})
}

func TestAHostThatIsCutOffIsSilentAndLosesNothing(t *testing.T) {
	InFakeTime(t, func(t *testing.T) {
		a, b := NewHost(), NewHost()
		near, far := connect(t, a, b)
		b.CutOff()
		_, _ = near.Write([]byte("hello"))
		near.Close()
		_ = far.SetDeadline(time.Now().Add(time.Hour))
		if _, err := io.ReadAll(far); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read: %v", err)
		}
		ctx, cancel := context.WithTimeout(a.NewProgram().Context(t.Context()), time.Minute)
		defer cancel()
		if _, err := transport.Sockets.Dial(ctx, b.Addr(1)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a dial: %v", err)
		}
		_ = far.SetDeadline(time.Time{})
		time.AfterFunc(time.Hour, b.Reconnect)
		if got, err := io.ReadAll(far); string(got) != "hello" || err != nil {
			t.Errorf("afterwards: %q, %v", got, err)
		}
		if _, err := transport.Sockets.Dial(t.Context(), b.Addr(1)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a dial to a closed port: %v", err)
		}
	})
}

func TestAHostReachesNoRealSocket(t *testing.T) {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if _, err := transport.Sockets.Dial(NewHost().NewProgram().Context(t.Context()), listener.Addr().String()); !errors.Is(err, syscall.EHOSTUNREACH) {
		t.Errorf("a dial to a real port: %v", err)
	}
}

func TestAPausedProgramTakesCallsAndAKilledOneHangsUp(t *testing.T) {
	InFakeTime(t, func(t *testing.T) {
		host := NewHost()
		program := host.NewProgram()
		ctx := program.Context(t.Context())
		listener, err := transport.Listen(ctx, host.Addr(1))
		if err != nil {
			t.Fatal(err)
		}
		program.Pause()
		near, err := transport.Sockets.Dial(t.Context(), host.Addr(1))
		if err != nil {
			t.Fatal(err)
		}
		far, _ := listener.Accept()
		_, _ = far.Write([]byte("late"))
		began := time.Now()
		time.AfterFunc(time.Hour, program.Kill)
		if _, err := io.ReadAll(near); err != nil || time.Since(began) != time.Hour {
			t.Errorf("the connection ends after %s: %v", time.Since(began), err)
		}
		other := NewHost()
		if _, err := transport.Listen(t.Context(), other.Addr(1)); err != nil {
			t.Fatal(err)
		}
		if _, err := transport.Sockets.Dial(ctx, other.Addr(1)); err == nil {
			t.Error("the killed program has made a call")
		}
	})
}

func TestAFirewallJudgesEachCaller(t *testing.T) {
	InFakeTime(t, func(t *testing.T) {
		host, admitted, rejected, dropped := NewHost(), NewHost(), NewHost(), NewHost()
		host.SetFirewall(func(caller *Host) Verdict { return map[*Host]Verdict{rejected: Reject, dropped: Drop}[caller] })
		if _, err := transport.Listen(t.Context(), host.Addr(1)); err != nil {
			t.Fatal(err)
		}
		for caller, want := range map[*Host]error{admitted: nil, rejected: syscall.ECONNREFUSED, dropped: context.DeadlineExceeded} {
			ctx, cancel := context.WithTimeout(caller.NewProgram().Context(t.Context()), time.Minute)
			if _, err := transport.Sockets.Dial(ctx, host.Addr(1)); !errors.Is(err, want) {
				t.Errorf("a dial gives %v, want %v", err, want)
			}
			cancel()
		}
	})
}
