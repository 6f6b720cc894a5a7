package checker

import (
	"slices"
)

// A holding is the lots of a delivery that a relay's disk had signed for, from some moment of its span until the next holding.
type holding struct {
	span
	lots []int
}

// holders has, for each lot of a delivery, some relays.
type holders [][]string

// canCount reports whether the history says what the disks held of d.
func (c *checker) canCount(d *delivery) bool { return c.looked && d.shape().lots > 0 }

// during returns all that a relay may have held in s. The first is empty if it may have had nothing yet.
func during(all []holding, s span) (states [][]int) {
	if len(all) == 0 || all[0].end.After(s.start) {
		states = append(states, nil)
	}
	for i, h := range all {
		if !h.start.After(s.end) && (i+1 == len(all) || !all[i+1].end.Before(s.start)) {
			states = append(states, h.lots)
		}
	}
	return states
}

// mostHolders returns the relays that had each lot at any time in s, or lied about what they held.
// No release that comes before s excuses a missing copy, or takes one away.
func (c *checker) mostHolders(d *delivery, s span) holders {
	s.start = earlier(s.start, d.releasable())
	return c.holdersDuring(d.holdings, d.shape().lots, s)
}

func (c *checker) holdersDuring(holdings map[string][]holding, lots int, s span) holders {
	found := make(holders, lots)
	var liars []string
	for _, f := range c.faultsIn(s) {
		if f.Liar != "" && f.Loses && isRelay(f.Nodes[0]) {
			liars = append(liars, f.Nodes[0])
		}
	}
	for lot := range found {
		found[lot] = slices.Clone(liars)
	}
	for relay, all := range holdings {
		for _, lot := range slices.Concat(during(all, s)...) {
			if lot < lots && !slices.Contains(found[lot], relay) {
				found[lot] = append(found[lot], relay)
			}
		}
	}
	return found
}

// sureHolders returns the relays that had each lot throughout s, can be called directly,
// have lost no data since the send began, and that none of faults struck.
func (c *checker) sureHolders(d *delivery, s span, faults []fault) holders {
	doubtful := slices.Concat(c.indirect, c.losers(began(d.sends), s.end))
	for _, f := range faults {
		doubtful = append(doubtful, f.Nodes...)
	}
	found := make(holders, d.shape().lots)
	for relay, all := range d.holdings {
		states := during(all, s)
		for lot := range found {
			if !slices.Contains(doubtful, relay) && !slices.ContainsFunc(states, func(lots []int) bool { return !slices.Contains(lots, lot) }) {
				found[lot] = append(found[lot], relay)
			}
		}
	}
	return found
}

// fewest returns the copies of the worst lot.
func (h holders) fewest() int {
	return len(slices.MinFunc(h, func(a, b []string) int { return len(a) - len(b) }))
}

// readable reports whether no stripe lacks more lots than it has parity.
func (h holders) readable(cut shape) bool {
	for stripe := range slices.Chunk(h, cut.width()) {
		if len(slices.DeleteFunc(slices.Clone(stripe), func(relays []string) bool { return len(relays) > 0 })) > cut.parity {
			return false
		}
	}
	return true
}

// whole reports whether every lot has its copies within the shares among so many volunteers.
func (h holders) whole(cut shape, copies, volunteers int) bool {
	for stripe := range slices.Chunk(h, cut.width()) {
		deal := deal{share: cut.share(copies, volunteers), holders: map[int][]string{}, counted: map[string][]int{}}
		for lot, relays := range stripe {
			deal.holders[lot] = relays
			for range copies {
				if !deal.add(lot, map[string]bool{}) {
					return false
				}
			}
		}
	}
	return true
}
