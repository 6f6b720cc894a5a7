package world

import "time"

// The flows of a coarse run are few, and each stands for many true ones. Those together fill a line
// at once and lose little, which one flow of TCP does not. So these take turns, and no queue drops.
const (
	// A turn is kept short enough that all who want a line have one within roundTime.
	roundTime = 100 * time.Millisecond
	// mostTurn is a turn on a line that nobody else wants.
	mostTurn     = 40 * time.Millisecond
	coarseWindow = 8 * mostWindow
)

// turns is the congestion control of a coarse run.
type turns struct{}

func (turns) acked(p *pipe, _ *train, _ time.Duration, _ int) { p.window = coarseWindow }
func (turns) lost(*pipe, int, bool)                           {}
func (turns) resume(*pipe, time.Duration)                     {}
func (turns) pace() float64                                   { return 0 }

// turnPackets returns what p may send in one turn.
func (p *pipe) turnPackets() int {
	fits := func(l *direction) float64 {
		turn := min(max(roundTime-l.backlog(p.lane.now), mostTurn/8), mostTurn)
		return float64(turn) / packetBytes / l.perByte
	}
	return max(int(min(fits(&p.node.up), fits(&p.to.booked))), 2)
}

// awaitTurn holds p back until the lines on its way have carried a train that it has just sent.
func (p *pipe) awaitTurn(packets, eachBytes int) {
	if now := p.lane.now; packets > 1 {
		p.to.booked.carry(now, now, packets, eachBytes)
		if p.paceAt = max(p.node.up.freeAt, p.to.booked.freeAt); p.middle != nil {
			p.paceAt = max(p.paceAt, p.middle.splices.freeAt, p.middle.up.freeAt)
		}
	}
}

// goesAhead reports whether t passes the queues, as a single packet does in a coarse run. Behind whole turns,
// pings would find every line full, and the machines would keep too few flows to hide a slow holder.
func (t *train) goesAhead() bool { return t.packets == 1 && t.from.world.coarse() }
