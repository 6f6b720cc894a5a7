package hold_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/core/wire"
	"baton/internal/engine/hold"
	"baton/internal/lab/kit/long"
	"baton/internal/lab/seeded/world"
)

// A crowd is relays that copy from one holder, and recipients that download from it.
type crowd struct {
	*rig
	holder           *relay
	parcel           *parcel
	repairers, users []*user
}

// newCrowd returns a holder that declares one rate and has another, in Mbit/s. Repair has a real relay's pace.
func newCrowd(t *testing.T, declared, line float64) *crowd {
	c := &crowd{rig: newRig(t)}
	c.parcel = c.rig.parcel(1, 1, 1, 1<<20)
	c.holder = c.relay(mbit(declared), c.parcel.lot(0))
	c.setLine(line)
	return c
}

func (c *crowd) setLine(line float64) {
	c.holder.SetLine(mbit(line))
	c.holder.Tell(hold.Spare{Up: 0.8 * world.PayloadRate(line*1e6)})
}

func (c *crowd) addRepairers(count int, line world.Line) {
	for range count {
		u := c.asRelay()
		u.SetLine(line)
		u.drain(c.holder, c.parcel, 2, wire.Repair)
		c.repairers = append(c.repairers, u)
	}
}

func (c *crowd) addUsers(count, conns int, line world.Line) {
	for range count {
		u := c.user(line)
		u.drain(c.holder, c.parcel, conns, wire.Receiving, c.parcel.ticket())
		c.users = append(c.users, u)
	}
}

// shares returns what repair and users get of the holder's line, once they have had some time to settle.
func (c *crowd) shares() (repair, users float64) {
	c.run(20 * time.Second)
	rates, line := c.rates(slices.Concat(c.repairers, c.users)...), c.holder.Line().Up/100e6
	return sum(rates[:len(c.repairers)]) / line, sum(rates[len(c.repairers):]) / line
}

func TestRepairGetsTwoThirdsOfACrowdedLineWhateverWasDeclared(t *testing.T) {
	for seed := range long.Or[uint64](40, 15) {
		random := rand.New(rand.NewPCG(seed, 0))
		line, wrong := 20+80*random.Float64(), []float64{4, 2, 1, 0.5, 0.25}[seed%5]
		repairers, users, conns := 2+random.IntN(11), 5+random.IntN(26), 1+random.IntN(3)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newCrowd(t, wrong*line, line)
			c.addUsers(users, conns, mbit(1000))
			c.run(time.Duration(random.IntN(2)) * 10 * time.Second)
			c.addRepairers(repairers, mbit(1000))
			repair, others := c.shares()
			if repair < 2.0/3 || others < 1.0/8 || repair+others < 0.9 {
				t.Errorf("%.0f Mbit/s, declared as %.0f: %d relays got %.2f, and %d recipients with %d connections each %.2f",
					line, wrong*line, repairers, repair, users, conns, others)
			}
		})
	}
}

func TestUsersYieldOnlyWhatRepairTakes(t *testing.T) {
	for name, c := range map[string]struct{ declared, userLine, repairLine, least float64 }{
		"a full line":                {100, 1000, 2, 0.95},
		"a line that is not full":    {100, 5, 2, 0.49},
		"a full line, declared low":  {25, 1000, 2, 0.95},
		"a full line, declared high": {400, 1000, 2, 0.95},
		"repair that takes a third":  {400, 1000, 33, 0.93},
	} {
		crowd := newCrowd(t, c.declared, 100)
		crowd.addUsers(10, 2, mbit(c.userLine))
		crowd.addRepairers(1, mbit(c.repairLine))
		var repair, users float64
		for range 4 {
			r, u := crowd.shares()
			repair, users = repair+r/4, users+u/4
		}
		if repair+users < c.least || repair < 0.8*c.repairLine/100 {
			t.Errorf("%s: repair got %.3f of the line, and users %.3f", name, repair, users)
		}
	}
}

func TestTheSharesFollowALineThatChanges(t *testing.T) {
	c := newCrowd(t, 50, 50)
	c.addUsers(20, 2, mbit(1000))
	c.addRepairers(6, mbit(1000))
	for _, line := range []float64{50, 100, 40, 60} {
		c.setLine(line)
		if repair, users := c.shares(); repair < 2.0/3 || users < 1.0/8 {
			t.Errorf("of %.0f Mbit/s, repair got %.2f and users %.2f", line, repair, users)
		}
		c.run(20 * time.Second)
		if got := c.holder.machine.MeasuredUplink() / world.PayloadRate(line*1e6); got < 0.95 || got > 1.05 {
			t.Errorf("of %.0f Mbit/s, it has measured %.2f", line, got)
		}
	}
}

func TestALineThatWasAllButDownIsUsedAgain(t *testing.T) {
	for _, before := range []time.Duration{0, 20 * time.Second} {
		c := newCrowd(t, 50, 50)
		c.addUsers(5, 2, mbit(1000))
		c.addRepairers(3, mbit(1000))
		c.run(200*time.Millisecond + before)
		c.holder.SetLine(mbit(0.01))
		c.run(15 * time.Second)
		c.setLine(50)
		c.run(20 * time.Second)
		if repair, users := c.shares(); repair < 2.0/3 || users < 1.0/8 {
			t.Errorf("with an outage after %s, repair got %.2f and users %.2f", before, repair, users)
		}
	}
}

func TestRepairKeepsItsPartWhenACrowdArrives(t *testing.T) {
	for seed := range long.Or[uint64](40, 10) {
		random := rand.New(rand.NewPCG(seed, 1))
		line := 10 + 20*random.Float64()
		c := newCrowd(t, 2*line, line)
		c.addRepairers(2+random.IntN(11), mbit(1000))
		c.run(time.Duration((3 + random.Float64()) * float64(time.Second)))
		c.addUsers(5+random.IntN(10), 2, mbit(1000))
		// The line falters for a moment while the gate is on trial.
		c.run(time.Duration((1 + 5*random.Float64()) * float64(time.Second)))
		c.falter(line, time.Duration((0.5+1.5*random.Float64())*float64(time.Second)))
		if repair, users := c.shares(); repair < 2.0/3 || users < 1.0/8 {
			t.Errorf("seed %d: repair got %.2f, and users %.2f", seed, repair, users)
		}
	}
}

// falter halves the line for a while.
func (c *crowd) falter(line float64, d time.Duration) {
	c.holder.SetLine(mbit(line / 2))
	c.run(d)
	c.holder.SetLine(mbit(line))
}

func TestALineThatFaltersIsSoonFilledAgain(t *testing.T) {
	for pause := 0 * time.Second; pause < 16*time.Second; pause += 3 * time.Second {
		c := newCrowd(t, 40, 20)
		c.addUsers(10, 2, mbit(1000))
		c.addRepairers(6, mbit(1000))
		c.run(25*time.Second + pause)
		c.falter(20, 3*time.Second)
		c.run(5 * time.Second)
		if used := sum(c.rates(slices.Concat(c.repairers, c.users)...)) / 0.2; used < 0.9 {
			t.Errorf("after %s, the holder uses %.2f of its line", pause, used)
		}
	}
}

// A peer in the same house makes a line look fast, too.
func TestRepairGetsItsPartOfALineThatWasOnceFaster(t *testing.T) {
	c := newCrowd(t, 80, 80)
	c.addUsers(10, 2, mbit(1000))
	c.run(10 * time.Second)
	c.setLine(20)
	c.addRepairers(3, mbit(1000))
	c.run(time.Minute)
	if repair, users := c.shares(); repair < 2.0/3 || users < 1.0/8 {
		t.Errorf("repair got %.2f, and users %.2f", repair, users)
	}
}

func TestFarPeersDoNotThrottleACrowdedLine(t *testing.T) {
	for trip, least := range map[int]float64{200: 0.9, 350: 0.85, 500: 0.6} {
		for _, declared := range []float64{15, 30, 60} {
			c, far := newCrowd(t, declared, 30), mbit(1000)
			far.Delay = time.Duration(trip) * time.Millisecond
			c.addUsers(10, 2, far)
			c.addRepairers(8, far)
			c.run(time.Minute)
			if repair, users := c.shares(); repair+users < least || repair < 2*users {
				t.Errorf("%s away, with %.0f Mbit/s declared, repair got %.2f and users %.2f", far.Delay, declared, repair, users)
			}
		}
	}
}
