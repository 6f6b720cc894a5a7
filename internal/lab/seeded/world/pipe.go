package world

import (
	"math"
	"time"
)

const (
	// A train is packets that travel as one. It is kept short beside the links' queues.
	mostTrainPackets = 96
	mostTrainTime    = 8 * time.Millisecond

	mostWindow     = 2000      // packets; Linux gives a socket 4 MB to send from
	receiveBytes   = 256 << 10 // what a socket takes while its process does not read, beyond one window
	firstTimeout   = time.Second
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = 2 * time.Minute
	mostTimeouts   = 15
)

// A pipe is one direction of a TCP connection. It counts its stream in bytes and
// its window in packets, as Linux does.
type pipe struct {
	from *socket
	path time.Duration // one way
	loss float64
	dead bool

	items  fifo[item]
	taken  int // the first item that the socket has not taken
	untold int // frames of data that it took, and for which no Sent was given
	// Places in the stream, in falling order.
	end, gate, next, arrived, read int64
	written                        bool

	spans    fifo[span]   // sent, and not yet arrived in order
	holes    []hole       // lost, which the sender does not yet know
	resend   fifo[hole]   // known to be lost
	acks     fifo[*train] // on their way back
	inFlight int
	trains   int64 // how many were sent
	toLoss   int   // packets before the next that is lost at random

	wakeAt, paceAt          time.Duration
	lastSent, lastAck       time.Duration
	lastArrival, lastAckDue time.Duration
	smoothed, spread        time.Duration // of round trips
	timeouts                int           // in a row; the first only sends a probe
	recoverAt               int64         // recovery ends once this place is acknowledged
	permitted               int64         // the place up to which the stream is within the program's limit

	window  float64
	control congestion
	sampler
}

// A span is the bytes of one train's first sending.
type span struct {
	sound, end int64 // the bytes before sound have arrived
	missing    int   // packets
}

// A hole is lost packets of one span.
type hole struct {
	span, packets, eachBytes int
	train                    int64 // an ack of this or a later train shows the loss
}

type train struct {
	pipe                     *pipe
	number                   int64
	span, packets, eachBytes int // packets counts those that are still under way
	sound                    int64
	sentAt, spread           time.Duration // the middle of its sending, and from first to last packet
	queued                   bool          // on the receiver's link
	ackAt                    time.Duration
	ackUpTo                  int64
	mark                     sampler
}

// A congestion is a kind of TCP's congestion control. It sets the pipe's window.
type congestion interface {
	acked(p *pipe, t *train, roundTrip time.Duration, lost int)
	// lost is called once for each recovery, and for each timeout.
	lost(p *pipe, acked int, timeout bool)
	// resume is called before a pipe with nothing in flight sends.
	resume(p *pipe, idle time.Duration)
	// pace returns packets a second, or zero.
	pace() float64
}

func (p *pipe) begin(from *socket, handshake ...itemKind) {
	a, b := from.node, from.peer.node
	*p = pipe{from: from, path: a.world.RoundTrip(a, b) / 2, wakeAt: never, window: 10, taken: len(handshake)}
	if p.control = new(bbr); a.link.Cubic {
		p.control = &cubic{threshold: mostWindow}
	}
	for _, kind := range handshake {
		p.end += handshakeBytes[kind]
		p.items.push(item{kind: kind, end: p.end})
	}
}

// release lets the next message of the handshake go.
func (p *pipe) release(kind itemKind) {
	p.gate += handshakeBytes[kind]
	p.pump()
}

func (p *pipe) write(it item, bytes int) {
	p.end += int64(bytes + (bytes+recordBytes-1)/recordBytes*recordExtra)
	it.end = p.end
	p.items.push(it)
}

// finish drops what the socket has not taken, and ends the stream.
func (p *pipe) finish() {
	p.take()
	p.items.tail, p.end = max(p.taken, p.items.head), p.next
	if !p.items.empty() {
		p.end = max(p.end, p.items.at(p.items.tail-1).end)
	}
	p.write(item{kind: fin}, 2)
	p.pump()
}

// take moves items into the socket, as far as it has room.
func (p *pipe) take() {
	s, room := p.from, int64(unsentBytes)
	if s.node.link.Limit > 0 {
		room = 0
	}
	for ; s.open && p.taken < p.items.tail && p.items.at(p.taken).end <= p.next+room; p.taken++ {
		if it := p.items.at(p.taken); it.kind == dataFrame {
			s.node.DataOut += int64(it.data.Length)
			p.untold++
		}
	}
	if p.untold > 0 && !s.telling && !s.closed {
		s.telling = true
		s.node.world.agenda.add(s.node.world.now, s)
	}
}

// happen is the pipe's one timer.
func (p *pipe) happen() {
	if p.wakeAt == p.from.node.world.now {
		p.wakeAt = never
		p.pump()
	}
}

// pump takes the acks that are back, and sends what may be sent.
func (p *pipe) pump() {
	now := p.from.node.world.now
	for !p.acks.empty() && (*p.acks.first()).ackAt <= now {
		p.acked(p.acks.pop())
	}
	if len(p.holes) > 0 && now >= p.timeoutAt() {
		p.timedOut()
	}
	if p.dead {
		return
	}
	for now >= p.paceAt && p.sendTrain() {
	}
	p.take()
	p.arm()
}

// sendable returns the new bytes that the handshake and the receiver allow.
func (p *pipe) sendable() int64 {
	upTo := min(p.end, p.gate)
	if p.read < p.arrived {
		upTo = min(upTo, p.read+receiveBytes+int64(p.window)*payloadBytes)
	}
	return upTo - p.next
}

// arm sets the timer. Acks wake only a pipe that waits for them.
func (p *pipe) arm() {
	w, at := p.from.node.world, never
	waiting := p.sendable() > 0 || !p.resend.empty()
	if waiting && p.paceAt > w.now {
		at = p.paceAt
	} else if (waiting || len(p.holes) > 0) && !p.acks.empty() {
		at = (*p.acks.first()).ackAt
	}
	if len(p.holes) > 0 {
		at = min(at, p.timeoutAt())
	}
	if at = max(at, w.now); at < p.wakeAt {
		p.wakeAt = at
		w.agenda.add(at, p)
	}
}

func (p *pipe) trainPackets() int {
	a, b := p.from.node, p.from.peer.node
	most := float64(mostTrainTime) / packetBytes / max(a.up.perByte, b.down.perByte)
	if pace := p.control.pace(); pace > 0 {
		most = min(most, pace*max(p.path/4, mostTrainTime).Seconds())
	}
	if a.link.Limit > 0 {
		most = min(most, recordBytes/payloadBytes)
	}
	return min(max(int(most), 2), mostTrainPackets)
}

func (p *pipe) sendTrain() bool {
	n := p.from.node
	bytes := p.sendable()
	wanted := int(min((bytes+payloadBytes-1)/payloadBytes, mostTrainPackets))
	if !p.resend.empty() {
		wanted = p.resend.first().packets
	}
	if wanted <= 0 {
		if float64(p.inFlight) < p.window {
			p.starve()
		}
		return false
	}
	if p.inFlight == 0 {
		p.control.resume(p, n.world.now-p.lastSent)
		p.firstSentAt, p.deliveredAt = n.world.now, n.world.now
	}
	wanted = min(wanted, p.trainPackets())
	packets := min(wanted, int(p.window)-p.inFlight)
	if packets < wanted {
		p.fullAt = p.trains
		if packets <= 0 || packets < int(p.window)/3 && p.resend.empty() && p.inFlight > 0 {
			return false // as Linux defers a small burst
		}
	}
	if !p.resend.empty() {
		lost := p.resend.first()
		again := hole{span: lost.span, packets: packets, eachBytes: lost.eachBytes}
		if lost.packets -= packets; lost.packets == 0 {
			p.resend.pop()
		}
		p.launch(again, 0)
		return true
	}
	bytes = min(bytes, int64(packets)*payloadBytes)
	if n.link.Limit > 0 && p.permitted < p.next+bytes {
		p.paceAt = n.world.now + n.limitUp.Book(n.world, TimeFor(p.next+bytes-max(p.permitted, p.next), n.link.Limit))
		p.permitted = p.next + bytes
		p.starve()
		return false
	}
	n.StreamOut += bytes
	p.spans.push(span{sound: p.next, end: p.next + bytes, missing: packets})
	p.launch(hole{span: p.spans.tail - 1, packets: packets, eachBytes: int(bytes)/packets + headerBytes}, p.next)
	p.next += bytes
	return true
}

// starve notes that what is in flight says nothing of the path's rate.
func (p *pipe) starve() { p.starvedUntil = p.delivered + int64(max(p.inFlight, 1)) }

// launch sends some packets of a span. start is where they begin, on their first sending.
func (p *pipe) launch(what hole, start int64) {
	n, to, w := p.from.node, p.from.peer.node, p.from.node.world
	p.trains++
	p.inFlight += what.packets
	t := w.newTrain()
	*t = train{pipe: p, number: p.trains, span: what.span, packets: what.packets, eachBytes: what.eachBytes, mark: p.sampler}
	if start > 0 {
		t.sound = start + int64(what.packets*(what.eachBytes-headerBytes))
	}
	if pace := p.control.pace(); pace > 0 {
		each := float64(what.eachBytes) / packetBytes / pace * 1e9
		p.paceAt = w.now + time.Duration(each*float64(what.packets))
		t.spread = time.Duration(each * float64(max(what.packets-2, 0)))
	}
	t.sentAt, p.lastSent = w.now+t.spread/2, w.now

	first := max(n.up.freeAt, w.now)
	t.lose(n.up.carry(w.now, w.now, t.packets, t.eachBytes), true)
	last := max(n.up.freeAt, first+t.spread)
	t.spread = last - first
	if !n.Reaches(to) {
		t.lose(0, true)
	}
	p.loseAtRandom(t, n.link.Loss+to.link.Loss)
	if t.packets == 0 {
		w.spare = append(w.spare, t)
		return
	}
	p.lastArrival = max(p.lastArrival, last+p.path)
	w.agenda.add(p.lastArrival, t)
}

func (w *World) newTrain() *train {
	last := len(w.spare) - 1
	if last < 0 {
		return new(train)
	}
	t := w.spare[last]
	w.spare = w.spare[:last]
	return t
}

func (p *pipe) loseAtRandom(t *train, loss float64) {
	if loss == 0 {
		return
	}
	gap := func() int { return int(p.from.node.world.chance.ExpFloat64() / -math.Log1p(-min(loss, 0.999999))) }
	if loss != p.loss {
		p.loss, p.toLoss = loss, gap()
	}
	packets, first, lost, last := t.packets, p.toLoss, 0, 0
	for ; p.toLoss < packets; p.toLoss += 1 + gap() {
		lost, last = lost+1, p.toLoss
	}
	p.toLoss -= packets
	if lost > 0 {
		t.lose(packets-lost, last == packets-1)
		t.sound -= int64((packets - lost - first) * (t.eachBytes - headerBytes))
	}
}

// lose drops all but some packets. Only a later train can show that the tail is lost.
func (t *train) lose(kept int, tail bool) {
	if kept == t.packets {
		return
	}
	lost := hole{span: t.span, packets: t.packets - kept, eachBytes: t.eachBytes, train: t.number}
	if tail {
		lost.train++
	}
	t.pipe.holes = append(t.pipe.holes, lost)
	t.packets, t.sound = kept, t.sound-int64(lost.packets*(t.eachBytes-headerBytes))
}

// happen is the train's arrival at the receiver's link, and then at the receiver.
func (t *train) happen() {
	p, to := t.pipe, t.pipe.from.peer
	n, w := to.node, to.node.world
	if !t.queued {
		t.queued = true
		t.lose(n.down.carry(w.now-t.spread, w.now, t.packets, t.eachBytes), true)
		if t.packets > 0 && n.down.freeAt > w.now {
			w.agenda.add(n.down.freeAt, t)
			p.arm()
			return
		}
	}
	if t.packets == 0 || n.dark || !to.accepts() {
		t.lose(0, true)
		w.spare = append(w.spare, t)
		p.arm()
		return
	}
	back := n.up.backlog(w.now) + p.path + p.from.node.down.backlog(w.now)
	n.up.carry(w.now, w.now, (t.packets+1)/2, headerBytes)
	// One ack stands for those of all the packets, so it comes when the middle one would.
	p.lastAckDue = max(p.lastAckDue, w.now+back-min(t.spread/2, p.path))
	t.ackAt = p.lastAckDue
	p.acks.push(t)
	p.arm()

	s := p.spans.at(t.span)
	s.missing, s.sound = s.missing-t.packets, max(s.sound, t.sound)
	before := p.arrived
	for !p.spans.empty() && p.spans.first().missing == 0 {
		p.arrived = p.spans.pop().end
	}
	if !p.spans.empty() {
		p.arrived = p.spans.first().sound
	}
	if t.ackUpTo = p.arrived; p.arrived > before {
		p.deliver(before)
	}
}

// deliver passes on the bytes that have arrived since before.
func (p *pipe) deliver(before int64) {
	to, upTo := p.from.peer, p.arrived
	n := to.node
	if cut := max(n.link.CutAfter, p.from.node.link.CutAfter); cut > 0 && upTo+to.out.arrived > cut {
		to.readUpTo(max(before, cut-to.out.arrived))
		to.reset(ErrReset)
		to.broke(ErrReset)
		return
	}
	if before == 0 && to.dialled {
		to.out.release(clientHello)
	} else if before == 0 {
		to.out.release(synAck)
	}
	if n.link.Limit == 0 && !to.process.frozen && p.read == before {
		to.readUpTo(upTo)
		return
	}
	var wait time.Duration
	if n.link.Limit > 0 {
		wait = n.limitIn.Book(n.world, TimeFor(upTo-before, n.link.Limit))
	}
	n.After(wait, func() {
		to.readUpTo(upTo)
		p.pump()
	})
}

func (p *pipe) acked(t *train) {
	w := p.from.node.world
	roundTrip := max(t.ackAt-t.sentAt, 2*p.path) + time.Duration(w.chance.Uint32()>>15) // real ones differ a little
	if p.smoothed == 0 {
		p.smoothed, p.spread = roundTrip, roundTrip/2
	}
	weight := time.Duration(min(t.packets+1, 8) / 2)
	p.spread += ((roundTrip - p.smoothed).Abs() - p.spread) * weight / 8
	p.smoothed += (roundTrip - p.smoothed) * weight / 8
	p.inFlight -= t.packets
	p.lastAck, p.timeouts = t.ackAt, 0
	p.delivered += int64(t.packets)
	p.deliveredAt, p.firstSentAt = t.ackAt, t.sentAt
	if t.ackUpTo >= p.recoverAt {
		p.recoverAt = 0
	}
	lost := p.markLost(t.number)
	p.control.acked(p, t, roundTrip, lost)
	if lost > 0 && p.recoverAt == 0 {
		p.recoverAt = p.next
		p.control.lost(p, t.packets, false)
	}
	p.window = min(p.window, mostWindow)
	w.spare = append(w.spare, t)
}

// markLost queues the holes that an ack of a train shows, and counts their packets.
func (p *pipe) markLost(train int64) (packets int) {
	unknown := p.holes[:0]
	for _, h := range p.holes {
		if h.train > train {
			unknown = append(unknown, h)
			continue
		}
		packets += h.packets
		p.resend.push(h)
	}
	p.holes = unknown
	p.inFlight -= packets
	return packets
}

func (p *pipe) retransmitAfter() time.Duration {
	if p.smoothed == 0 {
		return firstTimeout
	}
	return p.smoothed + max(4*p.spread, leastTimeout)
}

func (p *pipe) probes() bool { return p.timeouts == 0 && p.smoothed > 0 && p.recoverAt == 0 }

func (p *pipe) timeoutAt() time.Duration {
	wait := min(p.retransmitAfter()<<max(p.timeouts-1, 0), longestTimeout)
	if p.probes() && p.inFlight > 1 {
		wait = min(wait, 2*p.smoothed+2*time.Millisecond)
	}
	return max(p.lastSent, p.lastAck) + wait
}

func (p *pipe) timedOut() {
	if p.dead {
		p.holes = nil
		return
	}
	if p.probes() {
		p.timeouts++
		probe := p.holes[len(p.holes)-1]
		if p.holes[len(p.holes)-1].packets--; probe.packets == 1 {
			p.holes = p.holes[:len(p.holes)-1]
		}
		probe.packets = 1
		p.inFlight--
		p.launch(probe, 0)
		return
	}
	if p.timeouts = max(p.timeouts, 1) + 1; p.timeouts > mostTimeouts {
		p.dead = true
		p.from.node.world.After(0, func() { p.from.broke(ErrTimeout) })
		return
	}
	p.markLost(math.MaxInt64)
	p.control.lost(p, 0, true)
	p.recoverAt, p.window, p.paceAt = p.next, float64(p.inFlight+1), 0
}
