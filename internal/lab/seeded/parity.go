package seeded

import (
	"errors"
	"time"

	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/lab/seeded/world"
	"baton/internal/lab/workload"
)

// notePuts sees the effects of each step of a user's machine.
func (d *Delivery) notePuts(effects []machine.Effect) {
	for _, effect := range effects {
		if send, is := effect.(machine.SendData); is {
			d.put[send.Range.Piece] += send.Range.Length
		}
	}
}

// noteWritten counts a piece that has come to a holder before the sender has put all of it.
func (d *Delivery) noteWritten(lot, row int) {
	if piece, bytes := (frame.Piece{Lot: d.lot(lot), Row: row}), d.Geometry.SealedBytes(); d.put[piece] < bytes {
		d.put[piece] = bytes
		d.built += int64(bytes)
	}
}

// spared returns the bytes of parity that relays have built for t.
func (t *Transfer) spared() int64 {
	if t.Sends() {
		return t.Of.built
	}
	return 0
}

func (t *Transfer) sparedShare() float64 {
	return float64(t.spared()) / float64(t.Of.Geometry.ContentBytes)
}

// withParity returns how many times its package t's lots are, without padding.
func (t *Transfer) withParity() float64 {
	return float64(t.Of.Geometry.Width()) / float64(t.Of.Geometry.Data)
}

// beyond returns the bytes that t has moved beyond its package and the parity that was left
// to it, as a share of the package. So what relays build hides no waste.
func (t *Transfer) beyond() float64 {
	o := t.Outcome()
	if !t.Sends() {
		return o.Beyond()
	}
	return o.Beyond() - (t.withParity() - 1) + t.sparedShare()
}

// aSlowSend is one delivery that needs two minutes on a line of 10 Mbit/s.
func aSlowSend(seed uint64) workload.Workload {
	line := workload.Line{Region: int(seed % 3), Mbit: 10}
	return plain(seed, 40, 3, single(120*line.PayloadRate(), line))
}

// uploads is the goal that the first send has at most a stretch, and moves at most so many
// times its package. No relay may be left with a buffer.
func uploads(stretch, times float64) func(*Network) error {
	return func(net *Network) error {
		o := net.Transfers[0].Outcome()
		moved := float64(o.Moved) / float64(o.Bytes)
		return errors.Join(slow(o.Stretch() <= stretch, "the send has a stretch of %.3f, not %.3f", o.Stretch(), stretch),
			miss(moved <= times, "it moves %.3f times its package, not %.3f", moved, times), net.settles())
	}
}

// A watched machine has see called with each event first.
type watched struct {
	machine.Machine
	see func(machine.Event)
}

func (w watched) Step(now time.Time, event machine.Event, out *machine.Effects) {
	w.see(event)
	w.Machine.Step(now, event, out)
}

// failingBuilders is a send whose first two builders are struck soon after their orders.
func failingBuilders(name, about string, strike func(*Relay), goals func(*Network) error) Scenario {
	return Scenario{
		Name: name, About: about, work: aSlowSend, goals: goals,
		prepare: func(net *Network) {
			struck := map[*world.Node]bool{}
			net.Wrap = func(n *world.Node, m machine.Machine) machine.Machine {
				return watched{m, func(event machine.Event) {
					got, _ := event.(machine.Got)
					if _, ordered := got.Frame.(frame.Build); ordered && len(struck) < 2 && !struck[n] {
						struck[n] = true
						net.After(time.Duration(net.Rand.Int64N(int64(300*time.Millisecond))), func() { strike(net.relays[n.ID]) })
					}
				}}
			}
		},
	}
}

// parityScenarios try the parity that relays build. With its own, a sender moves 1.1 times its package.
var parityScenarios = []Scenario{
	{Name: "parity-healthy", About: "relays build the parity of a send of two minutes", work: aSlowSend, goals: uploads(1.07, 1.045)},
	failingBuilders("parity-builders-die", "two builders die at their work", (*Relay).Kill, uploads(1.09, 1.05)),
	failingBuilders("parity-builders-freeze", "two builders freeze at their work", (*Relay).Freeze, uploads(1.09, 1.05)),
	failingBuilders("parity-builders-lie", "two builders make wrong parity", func(r *Relay) { r.Lie = Spoils }, uploads(1.09, 1.06)),
	{
		Name: "parity-all-shirk", About: "every relay takes orders to build and does nothing, which must cost little more than the parity",
		work: aSlowSend, prepare: func(net *Network) { net.lying(Shirks, 0, 1) }, goals: uploads(1.17, 1.13),
	},
	{
		Name: "parity-resumed", About: "the sender is killed three times while relays build its parity",
		work: aSlowSend,
		prepare: func(net *Network) {
			for _, share := range []float64{0.3, 0.6, 0.97} {
				net.Transfers[0].at(share, net.Transfers[0].Restart)
			}
		},
		goals: uploads(1.17, 1.095),
	},
	{
		Name: "parity-of-terabytes", About: "the first minute of a send that needs two days, in which relays build as in any other",
		work: func(seed uint64) workload.Workload {
			w := plain(seed, 60, 3, single(2e12, workload.Line{Mbit: 100}))
			for i := range w.Relays {
				w.Relays[i].DiskBytes = 1e12
			}
			return w
		},
		prepare: func(net *Network) { net.SetTimeScale(1) },
		limit:   time.Minute, mayFail: true,
		goals: func(net *Network) error {
			t := net.Transfers[0]
			built := float64(t.spared()) / float64(t.DataOut)
			return miss(built > (parity-1)/2, "relays build %.3f of what is put", built)
		},
	},
	{
		Name: "parity-slow-relays", About: "the relays' links are the limit, so the sender must put all the parity",
		work: func(seed uint64) workload.Workload {
			w := plain(seed, 18, 3, single(120e6, workload.Line{Mbit: 50}))
			for i := range w.Relays {
				w.Relays[i].Mbit = 20
			}
			return w
		},
		goals: func(net *Network) error {
			return miss(net.Deliveries[0].built == 0, "relays build %d bytes", net.Deliveries[0].built)
		},
	},
}
