package world

import (
	"math"
	"time"
)

// A train is packets of one pipe that travel as one, and then their ack.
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
	if p.middle != nil {
		last += t.cross()
	} else if !n.Reaches(to) {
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
		wait = n.limitIn.turn(n, upTo-before, p.end-p.read)
	}
	n.After(wait, func() {
		to.readUpTo(upTo)
		p.pump()
	})
}
