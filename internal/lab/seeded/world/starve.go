package world

import "time"

// Starve has the node's processes wait for a core again and again, as on a computer that is full. The waits and the
// runs between them are exponential, with these means. Unlike a frozen process, a starved one stays on the roster, and
// as a middle relay it only delays what it passes on.
func (n *Node) Starve(wait, run time.Duration) {
	draw := func(mean time.Duration) time.Duration {
		return time.Duration(n.world.chance.ExpFloat64() * float64(mean))
	}
	n.world.After(draw(run), func() {
		p, lasts := n.process, draw(wait)
		if p != nil && !p.frozen {
			p.frozen, p.starvedUntil = true, n.world.now+lasts
		}
		n.world.After(lasts, func() {
			if p != nil && p.alive() && p.starvedUntil > 0 {
				p.frozen, p.starvedUntil = false, 0
				p.catchUp()
			}
			n.Starve(wait, run)
		})
	})
}
