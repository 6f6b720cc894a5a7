package seeded

import (
	"time"

	"baton/internal/engine/hold"
	"baton/internal/lab/workload"
)

// behindRouter is a transfer that needs five minutes, whose user's router drops all connections beyond 32.
func behindRouter(name, about string, sends bool, then func(*Transfer)) Scenario {
	const mostConns, mostStretch = 32, 1.5
	user := func(net *Network) *Transfer {
		if sends {
			return net.Transfers[0]
		}
		return net.Transfers[1]
	}
	return Scenario{
		Name: name, About: about, limit: 10 * time.Minute,
		work: func(seed uint64) workload.Workload {
			slow, fast := workload.Line{Region: int(seed % 3), Mbit: 10}, workload.Line{Mbit: 200}
			if sends {
				return plain(seed, 200, 3, single(300*slow.PayloadRate(), slow))
			}
			return plain(seed, 200, 3, single(300*slow.PayloadRate(), fast, slow))
		},
		prepare: func(net *Network) {
			net.SetTimeScale(1)
			t := user(net)
			line := t.Line()
			line.MaxConns, t.rollTakes = mostConns, 15*time.Second
			t.SetLine(line)
			then(t)
		},
		goals: func(net *Network) error {
			stretch := user(net).Outcome().Stretch()
			return slow(stretch <= mostStretch, "it has a stretch of %.3f, not %.1f", stretch, mostStretch)
		},
	}
}

var routerScenarios = []Scenario{
	behindRouter("receive-small-router", "the recipient's router drops all connections beyond 32, and a holder dies", false, func(t *Transfer) {
		t.at(0.3, func() { t.Of.holders(hold.Signed)[0].Vanish() })
	}),
	behindRouter("resend-small-router", "behind such a router a sender is killed at 60%, and run again", true, func(t *Transfer) {
		t.at(0.6, t.Restart)
	}),
	{
		Name: "receive-fast-small-router", About: "behind such a router a fast recipient soon has all that its open connections can give", limit: 10 * time.Minute,
		work: func(seed uint64) workload.Workload {
			fast := workload.Line{Mbit: 1000}
			return plain(seed, 80, 3, single(34_000_000, fast, fast))
		},
		prepare: func(net *Network) {
			net.SetTimeScale(1)
			line := net.Transfers[1].Line()
			line.MaxConns = 32
			net.Transfers[1].SetLine(line)
		},
		goals: func(net *Network) error {
			stretch := net.Transfers[1].Outcome().Stretch()
			return slow(stretch <= 1, "it has a stretch of %.1f, not 1", stretch)
		},
	},
}
