package seeded

import (
	"cmp"
	"errors"
	"time"

	"baton/internal/lab/workload"
)

// A Rush is crowds of recipients, with the real machines of all relays and users, in true bytes.
type Rush struct {
	workload.Crowds
	// Punch is the share of the pairs of a recipient and an outbound-only relay between which a hole can be punched.
	Punch float64
	// For is how long the transfers are measured, once they have had the time of [Settling]. A whole one
	// of 6 TB would take days of a core. If it is zero they are played to their ends, and judged whole.
	For time.Duration
}

// Settling is the time from the first user's start until a [Rush] is measured.
const Settling = workload.Gathering + 15*time.Second

// UsualRush returns a minute of one crowd.
func UsualRush() Rush { return Rush{Crowds: workload.Premiere(), For: time.Minute} }

// Validate reports whether r can be played.
func (r Rush) Validate() error {
	if !(r.Punch >= 0 && r.Punch <= 1) {
		return errors.New("the share of punches that work must be from 0 to 1")
	}
	if err := r.Crowds.Validate(); err != nil {
		return err
	}
	if r.For < 0 || r.For > 0 && r.needs() <= Settling+r.For {
		return errors.New("the transfers must last beyond the time that is measured; a time of 0 measures them whole")
	}
	return nil
}

func (r Rush) needs() time.Duration { return workload.Line{Mbit: r.Mbit}.Needs(r.Bytes) }

// Scenario returns the scenario named "rush".
func (r Rush) Scenario() Scenario {
	lasts := Settling + cmp.Or(r.For, 10*r.needs())
	s := Scenario{
		Name: "rush", About: "crowds of recipients among 2,000 relays that come and go, in true bytes; it has options of its own",
		work: func(seed uint64) workload.Workload { return r.Draw(seed, lasts) },
		prepare: func(net *Network) {
			net.PunchShare = r.Punch
			for _, d := range net.Deliveries[:r.Packages] {
				d.skipSend()
			}
		},
		limit: r.Lead + lasts,
		goals: func(net *Network) error {
			return net.rushGoals(func(t *Transfer) float64 { return t.Outcome().Stretch() })
		},
	}
	if r.For > 0 {
		s.limit, s.mayFail = r.Lead+Settling, true
		s.goals = func(net *Network) error { return net.rushGoals(net.watch(r.For)) }
	}
	return s
}

func (net *Network) rushGoals(stretch func(*Transfer) float64) error {
	sends := net.p99(func(t *Transfer) (float64, bool) { return stretch(t), t.Sends() })
	receives := net.p99(func(t *Transfer) (float64, bool) { return stretch(t), !t.Sends() })
	conns := 0
	for _, t := range net.Transfers {
		conns = max(conns, t.PeakConns)
	}
	return errors.Join(slow(sends <= missionSends, "sends have a p99 of %.4f, not %.3f", sends, missionSends),
		slow(receives <= missionReceives, "receives have a p99 of %.4f, not %.2f", receives, missionReceives),
		miss(conns <= mostConns, "a user has %d connections, not %d", conns, mostConns))
}
