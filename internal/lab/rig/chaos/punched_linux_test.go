package chaos

import (
	"context"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/libp2p/go-reuseport"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/rig/hosted"
)

// punchBetween returns the two ends of a punched connection, by party. The party first dials before the other.
func punchBetween(t *testing.T, middle string, ports map[int]int, first, second int) map[int]net.Conn {
	dial := func(ctx context.Context, party int, to string) (conn net.Conn, err error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		if err = unix.Setfsgid(party); err == nil {
			defer unix.Setfsgid(0) //nolint:errcheck // it has just worked
			conn, err = (&net.Dialer{Control: reuseport.Control, LocalAddr: &net.TCPAddr{Port: ports[party]}}).DialContext(ctx, "tcp", to)
		}
		return conn, err
	}
	addrOf := func(party int) string { return (&net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: ports[party]}).String() }
	foothold, err := dial(t.Context(), clients, middle)
	must(t, err)
	defer foothold.Close()
	_, err = foothold.Write([]byte{0xb9, 0, 1, 0, 0})
	must(t, err)

	var ends [2]net.Conn
	var both errgroup.Group
	both.Go(func() (err error) { ends[0], err = dial(t.Context(), first, addrOf(second)); return err })
	time.Sleep(100 * time.Millisecond) // either order must pass
	both.Go(func() (err error) { ends[1], err = dial(t.Context(), second, addrOf(first)); return err })
	must(t, both.Wait())
	return map[int]net.Conn{first: ends[0], second: ends[1]}
}

func TestFaultsStrikePunchedConnections(t *testing.T) {
	long.Only(t)
	if !hosted.InIsolation(t) {
		return
	}
	ctx := t.Context()
	must(t, run(ctx, "", "ip", "link", "set", "lo", "up"))
	l, err := newShaper(ctx)
	if err != nil {
		t.Skip(err)
	}
	const relay = 5001
	middle, err := net.Listen("tcp", "127.0.0.1:5000")
	must(t, err, l.enrol(ctx, relay))
	defer middle.Close()
	orders := [][2]int{{clients, relay}, {relay, clients}}
	for i, order := range orders {
		ends := punchBetween(t, middle.Addr().String(), map[int]int{clients: 6000 + i, relay: 7000 + i}, order[0], order[1])
		for _, way := range orders {
			arrives := func(within time.Duration) bool {
				must(t, ends[way[1]].SetReadDeadline(time.Now().Add(within)))
				_, err := ends[way[1]].Read(make([]byte, 1))
				return err == nil
			}
			undo, err := l.drop(ctx, 100, flow{way[:1], way[1:]})
			must(t, err)
			_, err = ends[way[0]].Write([]byte{1})
			if must(t, err); arrives(100 * time.Millisecond) {
				t.Errorf("with %d first, a cut from %d to %d lets bytes pass", order[0], way[0], way[1])
			}
			if must(t, undo()); !arrives(time.Minute) {
				t.Errorf("with %d first, a cut from %d to %d outlasts its end", order[0], way[0], way[1])
			}
		}
	}
	if bytes, err := l.punchedBytes(ctx); bytes == 0 {
		t.Errorf("no punched bytes were counted: %v", err)
	}
}
