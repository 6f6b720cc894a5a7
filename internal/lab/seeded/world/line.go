package world

import "time"

// Packets are of 1,500 bytes, with IPv4 and TCP timestamps.
const (
	headerBytes  = 52
	payloadBytes = 1448
	packetBytes  = headerBytes + payloadBytes
)

// A Line joins a node to a network that has delay and no other limit.
type Line struct {
	Region      int
	Delay       time.Duration // that it adds to every round trip
	Up, Down    float64       // bits a second, headers included
	Queue       time.Duration // what each direction holds before it drops packets; 50 ms if zero
	Loss        float64       // the share of packets that is lost at random, each way
	Cubic       bool          // the node's sockets have CUBIC, and not BBR
	Limit       float64       // bytes a second that the program lets itself move each way; no limit if zero
	MaxConns    int           // beyond which its router drops the connections that it dials; no limit if zero
	MaxAccepted int           // beyond which the node closes an idle connection of a caller, or a splice; no limit if zero
	CutAfter    int64         // bytes after which a proxy resets each connection that the node dials; never if zero
}

// PayloadRate returns the bytes a second that TCP carries on a line of so many bits a second.
func PayloadRate(bits float64) float64 { return bits / 8 * payloadBytes / packetBytes }

// A direction is one direction of a line: a queue that drops what does not fit.
type direction struct {
	perByte float64 // nanoseconds
	depth   time.Duration
	freeAt  time.Duration
	carried int64
}

// set lets a line that has become faster work off its queue at the new rate.
func (l *direction) set(now time.Duration, bits float64, depth time.Duration) {
	before := l.perByte
	if l.perByte = 8e9 / bits; l.perByte < before && l.freeAt > now {
		l.freeAt = now + time.Duration(float64(l.freeAt-now)*l.perByte/before)
	}
	l.depth = max(depth, l.time(4*packetBytes))
}

func (l *direction) time(bytes int) time.Duration { return time.Duration(float64(bytes) * l.perByte) }

func (l *direction) backlog(now time.Duration) time.Duration { return max(l.freeAt-now, 0) }

// carry queues packets that came between since and now, and returns how many fitted.
func (l *direction) carry(since, now time.Duration, packets, eachBytes int) int {
	start := max(l.freeAt, since)
	if room := now + l.depth - start; l.time(packets*eachBytes) > room {
		packets = max(0, int(float64(room)/l.perByte)/eachBytes)
	}
	l.freeAt = start + l.time(packets*eachBytes)
	l.carried += int64(packets * eachBytes)
	return packets
}

// A Worker does one thing at a time, in the order of asking: a disk, a core or a rate limit.
type Worker struct{ freeAt time.Duration }

// Book adds work, and returns how long it is from now until that is done.
func (k *Worker) Book(n *Node, work time.Duration) time.Duration {
	k.freeAt = max(k.freeAt, n.lane.now) + work
	return k.freeAt - n.lane.now
}

// A limiter is one direction of a program's limit.
type limiter struct{ Worker }

// turn returns how long some bytes wait. A socket with little to move goes ahead, as in package transport.
func (l *limiter) turn(n *Node, bytes, pending int64) time.Duration {
	const expressBytes = 2048
	if wait := l.Book(n, TimeFor(bytes, n.line.Limit)); pending > expressBytes {
		return wait
	}
	return 0
}

// TimeFor returns how long bytes take at a rate in bytes a second.
func TimeFor[N int | int64](bytes N, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * 1e9)
}
