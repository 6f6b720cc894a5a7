package front

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
)

// OnMiddle has pass carry what the node sends as a middle relay, in place of a plain copy.
func (f *Front) OnMiddle(pass func(to io.Writer, from io.Reader)) { f.middle = pass }

func passAll(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) } // either end may hang up

// A sorter gives its server the connections that begin with TLS, and the others to the node.
type sorter struct {
	net.Listener
	conns chan net.Conn
}

func (f *Front) sort(ctx context.Context) net.Listener {
	s := sorter{f.listener, make(chan net.Conn)}
	go func() {
		var sorting sync.WaitGroup
		defer close(s.conns)
		defer sorting.Wait()
		for {
			conn, err := f.listener.Accept()
			if err != nil {
				return
			}
			sorting.Go(func() { f.sortOne(ctx, peeked{conn, bufio.NewReader(conn)}, s.conns) })
		}
	}()
	return s
}

func (f *Front) sortOne(ctx context.Context, conn peeked, secure chan<- net.Conn) {
	const tlsHandshake = 22
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer stop()
	if first, err := conn.reader.Peek(1); err == nil && first[0] == tlsHandshake {
		select {
		case secure <- conn:
			return
		case <-ctx.Done():
		}
	}
	defer conn.Close()
	node, err := new(net.Dialer).DialContext(ctx, "tcp", f.Node.Addr)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, conn)
	}()
	f.middle(conn, node)
}

func (s sorter) Accept() (net.Conn, error) {
	if conn, open := <-s.conns; open {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type peeked struct {
	net.Conn
	reader *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.reader.Read(b) }
