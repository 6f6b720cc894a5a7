package fault

import (
	"errors"
	"time"
)

// A Turn is a refused request's place in line. The zero value means that it is not in line.
type Turn struct {
	Place int           // 1 is the first
	Wait  time.Duration // a guess, or 0 if there is nothing to go by
}

type inLine struct {
	error
	turn Turn
}

func (e inLine) Unwrap() error { return e.error }

// WithTurn attaches a place in line to err.
func WithTurn(err error, turn Turn) error { return inLine{err, turn} }

// TurnOf returns the outermost turn in err's chain.
func TurnOf(err error) Turn {
	found, _ := errors.AsType[inLine](err)
	return found.turn
}
