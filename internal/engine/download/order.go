package download

import "baton/internal/engine/tuning"

// rank orders the pulls by bands of rows, so that the user's disk can be written in order.
func (m *Machine) rank(stripe, row int) int64 {
	bands := (m.g.StripeRows + tuning.BandRows - 1) / tuning.BandRows
	return int64(stripe*bands + row/tuning.BandRows)
}
