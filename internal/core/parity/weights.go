package parity

import "github.com/klauspost/reedsolomon"

// A Weight is the factor by which an input piece is multiplied when another piece of its row is rebuilt.
type Weight byte

// Weights returns the weight of each input column in the wanted column. inputs must be Data distinct columns of a
// stripe that has width columns. With the weights, any column is rebuilt in a single buffer, whatever geometry a
// sender chose.
func (c *Code) Weights(width int, inputs []int, wanted int) ([]Weight, error) {
	// The code is linear, so rebuilding from unit vectors gives the weights.
	row := make([][]byte, width)
	for i, column := range inputs {
		row[column] = make([]byte, len(inputs))
		row[column][i] = 1
	}
	if err := c.rs.Reconstruct(row); err != nil {
		return nil, err
	}
	weights := make([]Weight, len(inputs))
	for i := range weights {
		weights[i] = Weight(row[wanted][i])
	}
	return weights, nil
}

// Add adds an input's share to sum, which starts as zeros of the same length.
func (w Weight) Add(sum, input []byte) {
	new(reedsolomon.LowLevel).GalMulSliceXor(byte(w), input, sum)
}
