package checker

import (
	"slices"

	"baton/internal/lab/rig/history"
)

// checkRepaired wants a kept delivery to have all its copies again after the faults.
// The load asks until it has, or its timeout is over.
func (c *checker) checkRepaired(d *delivery) {
	asked := slices.DeleteFunc(d.runs(history.Custody, ""), func(run command) bool { return run.Interim })
	due := d.outlasts() && !c.overloaded && !c.unwatched
	if d.ruined || len(asked) == 0 && !due {
		return
	}
	answered := slices.DeleteFunc(slices.Clone(asked), func(run command) bool { return len(run.Results) == 0 })
	if len(answered) == 0 {
		c.broke(Unrepaired, "%.12s is kept, and none of %d questions about its copies was answered", d.id, len(asked))
		return
	}
	last := answered[len(answered)-1]
	if found := last.Results[0].MinCopies; found < d.Copies {
		c.broke(Unrepaired, "%s still found a lot with %d copies, in the last of %d tries", last, found, len(answered))
	} else if i := slices.IndexFunc(c.censuses, func(now census) bool { return now.start.After(last.end) }); i >= 0 {
		c.checkShares(d, last.Results[0].Holders, c.censuses[i])
	}
}

// checkShares wants the disks to give each lot its copies with no volunteer counted for
// more than its share of a stripe: 2.5 times an even one, and at least the parity. The
// holders that answered were on the roster, so the true share is at most the one among them.
func (c *checker) checkShares(d *delivery, holders []history.Holder, now census) {
	cut, volunteers := d.shape(), map[history.Holder]bool{}
	for _, holder := range holders {
		volunteers[holder] = true
	}
	if cut.parity == 0 || len(volunteers) == 0 {
		return
	}
	width, share := cut.width(), cut.share(d.Copies, len(volunteers))
	for first := 0; first < cut.lots; first += width {
		if share < width {
			c.Counts["stripes checked for fair shares"]++
		}
		deal := deal{share: share, holders: map[int][]string{}, counted: map[string][]int{}}
		for lot := first; lot < first+width; lot++ {
			for _, disk := range now.Disks {
				if disk.Lots[d.id][lot] != 0 {
					deal.holders[lot] = append(deal.holders[lot], volunteer(disk))
				}
			}
			for range d.Copies {
				if !deal.add(lot, map[string]bool{}) {
					c.broke(Share, "at %s lot %d of %.12s lacked %d copies within a share of %d of %d lots; its holders: %v",
						clock(now.start), lot, d.id, d.Copies, share, width, deal.holders[lot])
					return
				}
			}
		}
	}
}

func (s shape) width() int { return s.lots / s.stripes }

func (s shape) share(copies, volunteers int) int {
	return max(s.parity, (s.width()*copies*5/2+volunteers-1)/volunteers)
}

// A deal says for which lots of a stripe each volunteer counts.
type deal struct {
	share   int
	holders map[int][]string
	counted map[string][]int
}

// add counts one more volunteer for lot, if need be in place of another lot that can do without it.
func (d deal) add(lot int, tried map[string]bool) bool {
	for _, v := range d.holders[lot] {
		if tried[v] || slices.Contains(d.counted[v], lot) {
			continue
		}
		if tried[v] = true; len(d.counted[v]) < d.share {
			d.counted[v] = append(d.counted[v], lot)
			return true
		}
		for i, other := range d.counted[v] {
			if d.add(other, tried) {
				d.counted[v][i] = lot
				return true
			}
		}
	}
	return false
}
