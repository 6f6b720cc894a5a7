package parity

import "github.com/klauspost/reedsolomon"

// A Weight is what one input piece is multiplied by in a rebuilt one.
type Weight byte

// Weights returns, for each of Data distinct input columns of a stripe that is
// width wide, its weight in the wanted column. With them any column is rebuilt in
// one buffer, whatever geometry a sender chose.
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
