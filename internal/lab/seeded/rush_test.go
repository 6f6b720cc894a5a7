package seeded

import (
	"math"
	"testing"
	"time"

	"baton/internal/lab/kit/long"
	"baton/internal/lab/workload"
)

func smallRush(relays int, mbit, busy float64) Rush {
	r := UsualRush()
	r.Relays, r.Recipients, r.Bytes, r.Mbit, r.Lead, r.For = relays, 3, 20e9, mbit, workload.Gathering, 10*time.Second
	r.Plain = workload.Plain{Reachable: busy, OutboundOnly: busy}
	return r
}

func TestARushMeasuresWhatItsRecipientsGet(t *testing.T) {
	long.Only(t)
	t.Parallel()
	result := smallRush(100, 50, 0.2).Scenario().Run(1, nil)
	if result.Broken != nil {
		t.Fatal(result.Broken)
	}
	if w := result.Window; len(w.Receives) != 3 || w.Bound < 10 || w.Carried < w.Got {
		t.Errorf("the window is %+v", w)
	}
	for _, stretch := range result.Window.Receives {
		if math.Abs(stretch-1.05) > 0.06 {
			t.Errorf("a recipient among idle relays has a stretch of %.3f", stretch)
		}
	}
}

func TestARushBeyondItsBoundMissesItsGoal(t *testing.T) {
	long.Only(t)
	t.Parallel()
	result := smallRush(40, 100, 0.2).Scenario().Under(50).Run(1, nil)
	if result.Broken != nil || !isSlow(result.Missed) || result.Window.Bound > 0.6 {
		t.Errorf("broken: %v; missed: %v; the window is %+v", result.Broken, result.Missed, result.Window)
	}
}

func TestARushRefusesWhatItCannotMeasure(t *testing.T) {
	if err := UsualRush().Validate(); err != nil {
		t.Error(err)
	}
	for name, change := range map[string]func(*Rush){
		"no users":             func(r *Rush) { r.Packages = 0 },
		"too few relays":       func(r *Rush) { r.Relays = 2 },
		"a percentage":         func(r *Rush) { r.Punch = 70 },
		"a busy share of NaN":  func(r *Rush) { r.Plain.Reachable = math.NaN() },
		"an end in the window": func(r *Rush) { r.Bytes = 5e9 },
	} {
		r := UsualRush()
		if change(&r); r.Validate() == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

// The package is small, but its recipients are so many that it gets the widest pool.
func TestASendToMoreHoldersThanConnectionsKeepsToTheLimit(t *testing.T) {
	long.Only(t)
	t.Parallel()
	r := smallRush(1000, 500, 0.1)
	r.Packages, r.Sends, r.Recipients, r.Bytes, r.For = 0, 1, 1000, 4e9, 0
	for name, conns := range map[string]int{"the usual": 0, "256 open files": 106} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var d *Delivery
			result := r.Scenario().Run(1, func(net *Network) error {
				if d = net.Deliveries[0]; conns > 0 {
					d.Sender.systemConns, d.Sender.rollTakes = conns, 15*time.Second
				}
				return nil
			})
			if result.Broken != nil || besidesSpeed(result.Missed) != nil || len(d.rollCall) <= mostConns {
				t.Errorf("broken: %v; missed: %v; the roll call has %d holders", result.Broken, result.Missed, len(d.rollCall))
			}
			t.Logf("it has a stretch of %.3f, with %d connections", d.Sender.Outcome().Stretch(), d.Sender.PeakConns)
			if conns > 0 && d.Sender.PeakConns > conns*3/2 { // the rest is left for calls
				t.Errorf("it has %d connections", d.Sender.PeakConns)
			}
		})
	}
}
