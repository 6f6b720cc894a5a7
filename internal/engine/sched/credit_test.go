package sched_test

import (
	"testing"
	"time"

	"baton/internal/core/delivery"
	"baton/internal/core/identity"
	"baton/internal/core/network"
	"baton/internal/engine/frame"
	"baton/internal/engine/machine"
	"baton/internal/engine/sched"
)

// A sender gives a doubted holder only what it is already putting there. A piece that
// dropped out of that too early would be put to another holder as well.
func TestAPutLastsUntilBothItsAckAndItsHave(t *testing.T) {
	const bytes = 1000
	row := delivery.OneRow(0)
	ack, have := frame.Ack{Bytes: bytes}, frame.Have{Rows: row}
	for _, answers := range [][2]frame.Frame{{ack, have}, {have, ack}} {
		s, holder := sched.New(sched.Config{Budget: &machine.Budget{}}), network.Peer{ID: identity.ID{1}}
		step := func(event machine.Event) delivery.RowSet {
			s.Step(time.Unix(1, 0), event, &machine.Effects{})
			for range s.Run() {
			}
			return s.Putting(frame.Lot{}, holder.ID)
		}
		step(machine.Tick{})
		s.Offer(frame.Lot{}, sched.Source{Peer: holder, Rows: row})
		s.Push(sched.Push{From: 1, Bytes: bytes})
		step(machine.Tick{})
		if step(machine.Opened{Conn: 1, RoundTrip: time.Millisecond}) != row {
			t.Fatal("the put has not begun")
		}
		if step(machine.Got{Conn: 1, Frame: answers[0]}) != row {
			t.Errorf("a %T alone ended the put", answers[0])
		}
		if step(machine.Got{Conn: 1, Frame: answers[1]}) == row {
			t.Errorf("the put outlasts a %T and a %T", answers[0], answers[1])
		}
	}
}
