package admission

import (
	"time"

	"baton/internal/core/fault"
)

// paceSamples is how many admissions the line's pace is taken from.
const paceSamples = 8

// noteTurn notes that an offer which stood in line was admitted.
func (g *Gate) noteTurn(now time.Time) {
	g.turns = append(g.turns[max(0, len(g.turns)+1-paceSamples):], now)
}

// turn adds an offer's place in line and its expected wait to the error why. The estimate goes by how fast the
// line has moved so far, so it grows while the line stands still. least is a known lower bound on the wait.
func (g *Gate) turn(why error, ahead int, least time.Duration, now time.Time) error {
	t := fault.Turn{Place: ahead + 1, Wait: least}
	if len(g.turns) > 1 {
		t.Wait = max(least, now.Sub(g.turns[0])/time.Duration(len(g.turns))*time.Duration(t.Place))
	}
	return fault.WithTurn(why, t)
}
