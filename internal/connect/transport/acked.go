package transport

import "sync"

// An ackCount adds up the bytes that the peers of a line's sockets have acknowledged.
type ackCount struct {
	mu     sync.Mutex
	open   map[*socket]struct{}
	closed int64 // by the peers of all other sockets
}

func (a *ackCount) add(s *socket) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[*socket]struct{}{}
	}
	a.open[s] = struct{}{}
}

// remove must be called while the kernel still knows the socket.
func (a *ackCount) remove(s *socket) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, s)
	a.closed += s.acked()
}

// Acked returns the bytes that have crossed the line so far. It takes a system call for each open socket. Only Linux
// tells what peers have acknowledged. Elsewhere this is [Line.Sent], which runs ahead by what the sockets hold.
func (l *Line) Acked() int64 {
	a := &l.acks
	a.mu.Lock()
	defer a.mu.Unlock()
	total := a.closed
	for s := range a.open {
		total += s.acked()
	}
	return total
}

// A SocketID tells one socket of a line from the others.
type SocketID struct{ socket *socket }

// Socket returns the socket that carries s.
func (s *Stream) Socket() SocketID { return SocketID{s.conn.socket} }

// AckedBySocket is like [Line.Acked], for each socket that is open.
func (l *Line) AckedBySocket() map[SocketID]int64 {
	a := &l.acks
	a.mu.Lock()
	defer a.mu.Unlock()
	acked := make(map[SocketID]int64, len(a.open))
	for s := range a.open {
		acked[SocketID{s}] = s.acked()
	}
	return acked
}

func (s *socket) acked() int64 {
	if acked, known := kernelAcked(s.Conn); known {
		return acked
	}
	return s.written.Load()
}
