package transport

import (
	"context"
	"net"
	"sync"
)

// firstPayments is more calls of a line's Toll than a handshake and a small call make.
const firstPayments = 32

// A tab records a socket's first payments of its line's toll, so that [Waive] can refund them.
type tab struct {
	mu     sync.Mutex
	paid   []int
	waived bool
}

func (l *Line) pay(s *socket, bytes int) error {
	if l.Toll == nil || bytes == 0 {
		return nil
	}
	s.tab.mu.Lock()
	defer s.tab.mu.Unlock()
	if s.tab.waived {
		return nil
	}
	err := l.Toll(bytes)
	if err == nil && len(s.tab.paid) < firstPayments {
		s.tab.paid = append(s.tab.paid, bytes)
	}
	return err
}

// Waive frees the connection of a [Server]'s request from the toll, and refunds its handshake, if it comes from this machine.
func Waive(ctx context.Context) {
	s := ctx.Value(connKey{}).(*secureConn).socket
	if s.line.Refund == nil || !IsLocal(s) {
		return
	}
	s.tab.mu.Lock()
	defer s.tab.mu.Unlock()
	for _, bytes := range s.tab.paid {
		s.line.Refund(bytes)
	}
	s.tab.paid, s.tab.waived = nil, true
}

// IsLocal reports whether both ends of conn have one IP address.
func IsLocal(conn net.Conn) bool {
	remote, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	local, _ := conn.LocalAddr().(*net.TCPAddr)
	return isTCP && local != nil && remote.IP.Equal(local.IP)
}
