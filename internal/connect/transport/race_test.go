package transport

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

type namedConn struct {
	net.Conn
	name   string
	closed chan struct{}
}

func (c namedConn) Close() error { close(c.closed); return nil }

// Each address says how it behaves.
func TestEveryAddressIsTriedAndNoDeadOneIsWaitedOut(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for _, c := range []struct {
		list, want string
		took       time.Duration
		tried      int
	}{
		{"good,dead", "good", 2 * roundTrip, 1},
		{"dead,good", "good", headStart + 2*roundTrip, 2},
		{"unroutable,good", "good", 2 * roundTrip, 2},
		{"impostor,good", "good", 4 * roundTrip, 2},
		{"slow,good", "good", headStart + 2*roundTrip, 2},
		{"slow,unroutable", "slow", 10 * roundTrip, 2},
		{"unroutable,impostor", "", 2 * roundTrip, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			tries, opened := make(chan string, 2), make(chan namedConn, 2)
			began := time.Now()
			open := func(ctx context.Context, addr string, accepted func()) (net.Conn, error) {
				tries <- addr
				step := roundTrip
				switch addr {
				case "dead":
					<-ctx.Done()
					return nil, ctx.Err()
				case "unroutable":
					return nil, errors.New(addr)
				case "slow":
					step *= 5
				}
				time.Sleep(step)
				accepted()
				if time.Sleep(step); addr == "impostor" {
					return nil, ErrWrongKey
				}
				conn := namedConn{name: addr, closed: make(chan struct{})}
				opened <- conn
				return conn, nil
			}
			var ways []way
			for addr := range strings.SplitSeq(c.list, ",") {
				ways = append(ways, way{func(ctx context.Context, accepted func()) (net.Conn, error) { return open(ctx, addr, accepted) }, headStart})
			}
			conn, err := race(t.Context(), ways)
			got, _ := conn.(namedConn)
			if took := time.Since(began); got.name != c.want || took != c.took || len(tries) != c.tried {
				t.Errorf("%s: got %q after %s and %d tries (%v)", c.list, got.name, took, len(tries), err)
			}
			if c.want == "" && (!errors.Is(err, ErrWrongKey) || !strings.Contains(err.Error(), "unroutable")) {
				t.Errorf("%s: the error lacks a cause: %v", c.list, err)
			}
			time.Sleep(time.Minute)
			for range len(opened) {
				if loser := <-opened; loser.name != got.name {
					<-loser.closed
				}
			}
		})
	}
}
