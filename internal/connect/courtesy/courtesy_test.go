package courtesy

import (
	"slices"
	"testing"
	"time"
)

// play runs a governor for two minutes on a line with a bottomless queue, which the
// household fills at a rate of its own. It returns repair's mean rate and the queue's p99.
func play(declared, line, household float64) (rate float64, queue time.Duration) {
	const steps, late = 1200, 2
	g, queues := newGovernor(declared), slices.Repeat([]time.Duration{0}, late)
	var backlog, moved, sum float64
	for range steps {
		moved = g.step(busyPace, rates{repair: moved}, queues[len(queues)-late], late*busyPace)
		backlog = max(0, backlog+(moved+household-line)*busyPace.Seconds())
		queues, sum = append(queues, time.Duration(backlog/line*float64(time.Second))), sum+moved
	}
	settled := queues[steps/10:]
	slices.Sort(settled)
	return sum / steps, settled[len(settled)*99/100]
}

func TestRepairTakesWhatIsSpareAndKeepsTheQueueShort(t *testing.T) {
	const line = 1e7
	for name, c := range map[string]struct{ declared, household, least float64 }{
		"an idle link":            {line, 0, 0.79 * line},
		"a call beside it":        {line, 0.5 * line, 0.4 * line},
		"a link that is far less": {3 * line, 0, 0.8 * line},
	} {
		if rate, queue := play(c.declared, line, c.household); rate < c.least || queue > 50*time.Millisecond {
			t.Errorf("%s: %.2f of the link, and a queue of %s", name, rate/line, queue)
		}
	}
}

func TestRepairIsNeverStarved(t *testing.T) {
	const line = 1e7
	g := newGovernor(line)
	rate := g.rate
	for range 1000 {
		rate = g.step(busyPace, rates{repair: rate}, time.Second, busyPace)
	}
	if busy := g.step(busyPace, rates{rate, line / 2}, time.Second, busyPace); rate < line/leastPart || rate > line/8 || busy < line/4 {
		t.Errorf("behind a full queue it gets %.2f of the link, and %.2f if deliveries fill that", rate/line, busy/line)
	}
}

func TestAGaugeTellsTheTwoDirectionsApartWhateverThePeersClock(t *testing.T) {
	const ms = time.Millisecond
	var g gauge
	now := time.Unix(1e9, 0)
	probe := func(up, down, offset time.Duration) reading {
		now = now.Add(100 * ms)
		return g.read(now, now.Add(40*ms+up+offset), now.Add(80*ms+up+down))
	}
	for _, offset := range []time.Duration{time.Hour, -time.Minute} {
		probe(0, 0, offset)
		probe(0, 0, offset)
		if r := probe(30*ms, 5*ms, offset); r.up.Round(ms) != 30*ms || r.down.Round(ms) != 5*ms || r.roundTrip.Round(ms) != 80*ms {
			t.Errorf("with an offset of %s: %+v", offset, r)
		}
	}
}

func TestRepairKeepsItsPartOfALineThatRecipientsFill(t *testing.T) {
	const line = 1e7
	for left, want := range map[float64]float64{0.95 * line: 0.8, 0.5 * line: 1.0 / 3} { // by the household
		g, rate := newGovernor(line), 0.0
		for range 1000 {
			rate = min(left, g.step(busyPace, rates{rate, left - rate}, 100*time.Millisecond, busyPace))
		}
		if got := rate / left; got < want-0.05 || got > want+0.05 {
			t.Errorf("of %.2f of the line, repair gets %.2f, want %.2f", left/line, got, want)
		}
	}
}

func TestBurstsOfAFullLineCostRepairNothing(t *testing.T) {
	const line, steps = 1e7, 1000
	g := newGovernor(line)
	var rate, sum float64
	for i := range steps {
		taken := line * []float64{0.7, 1.2}[i/rateSteps%2] // by the sockets
		rate = g.step(busyPace, rates{rate, taken - rate}, 100*time.Millisecond, busyPace)
		sum += rate
	}
	if got := sum / steps / line; got < 0.7 || got > mostShare {
		t.Errorf("repair gets %.2f of the line", got)
	}
}

func TestRepairThatFillsTheLineAloneGivesWayAtOnce(t *testing.T) {
	const line = 1e7
	g := newGovernor(line)
	lately := rates{g.rate, line / 100}
	for range 1000 {
		g.step(busyPace, lately, 0, busyPace)
	}
	if rate := g.step(busyPace, lately, time.Second, busyPace); rate > line/2 {
		t.Errorf("behind the household's queue it keeps %.2f of the line", rate/line)
	}
}
