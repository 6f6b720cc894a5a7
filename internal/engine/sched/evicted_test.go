package sched_test

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/sched"
	"baton/internal/engine/tuning"
)

// limitsAmong keeps 100 peers warm, of which so many hang up at some seconds. It returns each new limit on connections.
func limitsAmong(hangingUp int, at func(second int) bool) (limits []int) {
	s := sched.New(sched.Config{Budget: new(machine.Budget), MaxConns: 400, TakesTurns: true})
	now, events, open := time.Unix(1e9, 0), []machine.Event{machine.Tick{}}, make([]machine.Conn, 100)
	for second := range int((tuning.Narrowed + 2*time.Minute) / time.Second) {
		for ; len(events) > 0; events = events[1:] {
			var out machine.Effects
			s.Step(now, events[0], &out)
			for i := 0; second == 0 && i < len(open); i++ {
				s.Warm(network.Peer{ID: identity.ID{byte(i), 1}, Addr: fmt.Sprintf("192.0.2.%d:1", i)})
			}
			for notice := range s.Run() {
				if limited, is := notice.(sched.Limited); is {
					limits = append(limits, limited.Conns)
				}
			}
			for _, effect := range out.List {
				switch e := effect.(type) {
				case machine.Dial:
					open[e.To.ID[0]], events = e.Conn, append(events, machine.Opened{Conn: e.Conn, RoundTrip: time.Millisecond})
				case machine.Send:
					events = append(events, machine.Got{Conn: e.Conn, Frame: frame.Pong{}})
				}
			}
		}
		now, events = now.Add(time.Second), append(events, machine.Tick{})
		for i := 0; at(second) && i < hangingUp; i++ {
			events = append(events, machine.Closed{Conn: open[i], Err: io.EOF})
		}
	}
	return limits
}

func TestOnlyManyPeersThatKeepHangingUpLowerTheConnections(t *testing.T) {
	once := func(second int) bool { return second == 5 }
	forAMinute := func(second int) bool { return second < 60 && second%5 == 4 }
	for name, c := range map[string]struct {
		peers int
		at    func(int) bool
		want  []int
	}{
		"all, but once":       {100, once, nil},
		"all, but seldom":     {100, func(second int) bool { return second%60 == 59 }, nil},
		"a tenth, very often": {10, forAMinute, nil},
		"a third, very often": {33, forAMinute, []int{44, 24, 400}}, // 88 are left when the twelfth hangs up
	} {
		if got := limitsAmong(c.peers, c.at); !slices.Equal(got, c.want) {
			t.Errorf("%s: the limits are %v, not %v", name, got, c.want)
		}
	}
}
