package lines

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton/internal/system/wait"
)

// A packet waits at most this long, and half of its delay, for others to share its write.
const longestGather = 20 * time.Millisecond

// A trunk carries packets to another machine, each with what is left of its delay.
type trunk struct {
	conn net.Conn

	mu      sync.Mutex
	waiting []*packet
	leaves  time.Duration // when the waiting packets are written
	timer   *time.Timer

	writing sync.Mutex
}

// joinMachines calls the later machines and is called by the earlier, which leaves the first one's port to the rendezvous.
func (n *Net) joinMachines(ctx context.Context) error {
	if n.trunks = make([]*trunk, len(n.Machines)); len(n.Machines) < 2 {
		return nil
	}
	var group errgroup.Group
	for other := n.Self + 1; other < len(n.Machines); other++ {
		group.Go(func() error {
			conn, err := dialUntilUp(ctx, n.Machines[other])
			if err != nil {
				return err
			}
			n.addTrunk(other, conn)
			return binary.Write(conn, binary.BigEndian, uint16(n.Self))
		})
	}
	if n.Self > 0 {
		group.Go(func() error { return n.acceptEarlier(ctx) })
	}
	return group.Wait()
}

func (n *Net) acceptEarlier(ctx context.Context) error {
	_, port, err := net.SplitHostPort(n.Machines[n.Self])
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ":"+port)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for range n.Self {
		var other uint16
		conn, err := listener.Accept()
		if err == nil {
			err = binary.Read(conn, binary.BigEndian, &other)
		}
		if err != nil || int(other) >= n.Self {
			return errors.Join(errors.New("a machine did not name itself"), err)
		}
		n.addTrunk(int(other), conn)
	}
	return nil
}

// addTrunk takes what another machine sends. The rendezvous tells if that one is lost.
func (n *Net) addTrunk(machine int, conn net.Conn) {
	n.trunks[machine] = &trunk{conn: conn}
	go func() {
		reader := bufio.NewReaderSize(conn, 256<<10)
		for header := make([]byte, 8); ; {
			if _, err := io.ReadFull(reader, header); err != nil {
				return
			}
			delay, data := time.Duration(binary.BigEndian.Uint32(header))*time.Microsecond, make([]byte, binary.BigEndian.Uint32(header[4:]))
			if _, err := io.ReadFull(reader, data); err != nil {
				return
			}
			n.addressee(data).expect(&packet{data: data, due: n.now() + delay})
		}
	}()
}

func dialUntilUp(ctx context.Context, addr string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil || wait.Sleep(ctx, time.Second) != nil {
			return conn, err
		}
	}
}

func (t *trunk) carry(p *packet, now func() time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	wait := min((p.due-now())/2, longestGather)
	if t.waiting = append(t.waiting, p); t.timer == nil {
		t.leaves, t.timer = now()+wait, time.AfterFunc(wait, func() { t.flush(now) })
	} else if len(t.waiting) == 1 || now()+wait < t.leaves {
		t.leaves = now() + wait
		t.timer.Reset(wait)
	}
}

func (t *trunk) flush(now func() time.Duration) {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.mu.Lock()
	waiting := t.waiting
	t.waiting = nil
	t.mu.Unlock()
	var batch []byte
	for _, p := range waiting {
		batch = binary.BigEndian.AppendUint32(batch, uint32(max(p.due-now(), 0).Microseconds()))
		batch = append(binary.BigEndian.AppendUint32(batch, uint32(len(p.data))), p.data...)
	}
	_, _ = t.conn.Write(batch) // packets may be lost
}
