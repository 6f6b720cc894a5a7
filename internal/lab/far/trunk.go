package far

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

	"baton/internal/lab/rig/hosted"
	"baton/internal/system/progress"
)

const (
	// A packet waits at most this long, and half of its delay, for others to share its write.
	longestGather = 20 * time.Millisecond
	// isPost stands where a packet has its delay.
	isPost = 1<<32 - 1
)

// A trunk joins this machine's fabric to another machine's. It carries packets,
// each with what is left of its delay, and the posts of the board.
type trunk struct {
	conn net.Conn

	mu      sync.Mutex
	waiting []*packet
	leaves  time.Duration // when the waiting packets are written
	timer   *time.Timer

	writing sync.Mutex
}

// joinMachines connects the machine at addrs[self] to each of the others. Its own place stays nil.
func joinMachines(ctx context.Context, addrs []string, self int) ([]*trunk, error) {
	trunks := make([]*trunk, len(addrs))
	if len(addrs) < 2 {
		return trunks, nil
	}
	_, ownPort, err := net.SplitHostPort(addrs[self])
	if err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", ":"+ownPort)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group errgroup.Group
	for other, addr := range addrs[:self] {
		group.Go(func() error {
			conn, err := dialUntilUp(ctx, addr)
			if err != nil {
				return err
			}
			trunks[other] = &trunk{conn: conn}
			return binary.Write(conn, binary.BigEndian, uint16(self))
		})
	}
	for range addrs[self+1:] {
		group.Go(func() error {
			var other uint16
			conn, err := listener.Accept()
			if err == nil {
				err = binary.Read(conn, binary.BigEndian, &other)
			}
			if err != nil || int(other) >= len(trunks) {
				return errors.Join(errors.New("a machine did not name itself"), err)
			}
			trunks[other] = &trunk{conn: conn}
			return nil
		})
	}
	return trunks, group.Wait()
}

func dialUntilUp(ctx context.Context, addr string) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil || progress.Sleep(ctx, time.Second) != nil {
			return conn, err
		}
	}
}

func appendItem(to []byte, delay uint32, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, delay), uint32(len(data))), data...)
}

func (t *trunk) write(data []byte) {
	_, _ = t.conn.Write(data) // the reader reports a broken trunk
}

func (t *trunk) post(key, text string) {
	t.writing.Lock()
	defer t.writing.Unlock()
	t.write(appendItem(appendItem(nil, isPost, []byte(key)), isPost, []byte(text)))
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
		batch = appendItem(batch, uint32(max(p.due-now(), 0).Microseconds()), p.data)
	}
	t.write(batch)
}

// receive passes on what the other machine sends, until the trunk ends.
func (t *trunk) receive(board *hosted.Board, arrive func(data []byte, delay time.Duration)) error {
	reader := bufio.NewReaderSize(t.conn, 256<<10)
	item := func() (delay uint32, data []byte, err error) {
		var header [8]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return 0, nil, err
		}
		data = make([]byte, binary.BigEndian.Uint32(header[4:]))
		_, err = io.ReadFull(reader, data)
		return binary.BigEndian.Uint32(header[:]), data, err
	}
	for {
		delay, data, err := item()
		if err != nil {
			return err
		} else if delay != isPost {
			arrive(data, time.Duration(delay)*time.Microsecond)
			continue
		}
		_, text, err := item()
		if err != nil {
			return err
		}
		board.Receive(string(data), string(text))
	}
}
