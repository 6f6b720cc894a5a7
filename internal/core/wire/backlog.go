package wire

import "slices"

// A Backlog counts the lots that keepers know to be short of copies.
type Backlog struct {
	_          struct{} `cbor:",toarray"`
	Lots       int
	Endangered int // of those, the ones close to loss
	Lost       int // counted separately: lots that can be neither copied nor rebuilt just now

	// Each delivery is in one of these at most.
	EndangeredDeliveries, LostDeliveries int

	// These are Lost and LostDeliveries as the deliveries' second keepers report them.
	SecondLost, SecondLostDeliveries int

	// These count relays: those that keep a delivery, and those that find repair behind.
	Keeping, Behind int
}

func (b *Backlog) figures() []*int {
	return []*int{
		&b.Lots, &b.Endangered, &b.Lost, &b.EndangeredDeliveries, &b.LostDeliveries,
		&b.SecondLost, &b.SecondLostDeliveries, &b.Keeping, &b.Behind,
	}
}

// Plus returns b + other*times.
func (b Backlog) Plus(other Backlog, times int) Backlog {
	added := other.figures()
	for i, figure := range b.figures() {
		*figure += times * *added[i]
	}
	return b
}

// Each returns b with f applied to each figure.
func (b Backlog) Each(f func(int) int) Backlog {
	for _, figure := range b.figures() {
		*figure = f(*figure)
	}
	return b
}

// Worst returns b, a sum over all relays, with the losses that the first or the second keepers report, whichever
// are higher. So no single keeper can hide a loss.
func (b Backlog) Worst() Backlog {
	b.Lost, b.LostDeliveries = max(b.Lost, b.SecondLost), max(b.LostDeliveries, b.SecondLostDeliveries)
	return b
}

// MedianBacklog returns the median of each figure of one or more backlogs.
func MedianBacklog(backlogs []Backlog) (median Backlog) {
	for i, figure := range median.figures() {
		var values []int
		for _, b := range backlogs {
			values = append(values, *b.figures()[i])
		}
		slices.Sort(values)
		*figure = values[len(values)/2]
	}
	return median
}
