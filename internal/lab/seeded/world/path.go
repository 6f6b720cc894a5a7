package world

import "time"

// Lengthen adds to every round trip of n, also under open connections, as a change of route does.
func (n *Node) Lengthen(by time.Duration) {
	n.line.Delay += by
	for _, s := range n.process.sockets {
		s.out.path += by
	}
}
