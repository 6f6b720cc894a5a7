package seeded

import (
	"errors"

	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// shapeLines gives the relays' and users' lines the workload's rate in each direction.
func (net *Network) shapeLines() {
	shape := func(n *world.Node, receives bool) {
		line := n.Line()
		line.Up, line.Down = net.Work.Directions(line.Up, receives)
		n.SetLine(line)
	}
	for _, r := range net.Relays {
		shape(r.Node, false)
	}
	for _, t := range net.Transfers {
		shape(t.Node, !t.Sends())
	}
}

// longGoals are those of the main job, for the transfers that need half an hour.
func longGoals(net *Network) error {
	p99 := func(sends bool, figure func(workload.Outcome) float64) float64 {
		return net.p99(func(t *Transfer) (float64, bool) {
			o := t.Outcome()
			return figure(o), o.Sends() == sends && o.Needs() >= workload.MainJob
		})
	}
	senders, recipients := p99(true, workload.Outcome.Stretch), p99(false, workload.Outcome.Stretch)
	beyond := p99(true, workload.Outcome.Beyond)
	return errors.Join(miss(senders <= 1.015, "sends have a p99 of %.3f, not 1.015", senders),
		miss(recipients <= 1.01, "receives have a p99 of %.3f, not 1.01", recipients),
		miss(beyond <= 0.01, "senders move %.1f%% beyond their packages at p99, not 1%%", 100*beyond))
}
