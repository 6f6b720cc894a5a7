// Package repair decides which lots of a delivery need another copy, who orders
// it and when. It does no I/O and reads no clock.
//
// The rules are functions of one stripe: [Assess], [Turn] and those of [Policy].
// A [Duty] applies them to what one keeper learns of one delivery.
package repair

import (
	"cmp"
	"encoding/binary"
	"slices"

	"baton/internal/core/delivery"
	"baton/internal/core/geometry"
	"baton/internal/core/network"
	"baton/internal/core/placement"
	"baton/internal/core/roster"
)

// A State is how a relay stands to one lot.
type State uint8

// The states.
const (
	Held    State = iota // signed for, by a relay that passes its probes and audits
	Leaving              // held by a draining relay: a source, but no copy
	Filling              // on its way
	Away                 // held by a relay that has just gone, and may be rebooting
)

// A Copy is one relay's part in a lot.
type Copy struct {
	Volunteer string
	State     State
}

// A Gap is a lot for which copies are to be ordered.
type Gap struct {
	Lot        int
	Missing    int  // copies to order, beyond those on their way
	Sources    int  // relays to copy it from; with none it is rebuilt from its stripe
	Endangered bool // one more loss leaves no source, or none is left
	Leaving    bool // a draining holder explains it
	Patient    bool // it may wait out the grace for a holder that is away
}

// An Assessment is the health of one stripe. If too few lots are left to rebuild
// the others, only Lost and Unmendable are set.
type Assessment struct {
	Gaps       []Gap // those with the fewest sources first
	Short      []int // lots with too few copies, whether or not more are on their way
	Endangered []int // those of Short with one source or none
	Lost       int   // lots with no source
	Unmendable bool
}

// Danger orders stripes: the one with the highest is mended first.
func (a Assessment) Danger() int { return a.Lost*(geometry.MaxWidth+1) + len(a.Endangered) }

// Assess judges a stripe. columns has the copies of each of its lots, and share
// is the roster's [placement.Share].
func Assess(g geometry.Geometry, copies, share, stripe int, columns [][]Copy) (a Assessment) {
	filling := false
	for _, lot := range columns {
		if sources(lot) == 0 {
			a.Lost++
		}
		filling = filling || count(lot, Filling) > 0
	}
	if a.Unmendable = a.Lost > g.Parity; a.Unmendable {
		return a
	}
	held := placement.Credit(g, share, volunteers(columns, false))
	expected := held
	if filling {
		expected = placement.Credit(g, share, volunteers(columns, true))
	}
	for column, lot := range columns {
		gap := Gap{Lot: g.Lot(stripe, column), Missing: copies - expected[column], Sources: sources(lot)}
		gap.Endangered, gap.Leaving = gap.Sources <= 1, count(lot, Leaving) > 0
		if held[column] < copies {
			a.Short = append(a.Short, gap.Lot)
			if gap.Endangered {
				a.Endangered = append(a.Endangered, gap.Lot)
			}
		}
		if gap.Sources == 0 { // one relay rebuilds, and the others copy from it
			gap.Missing = 1 - count(lot, Filling)
		}
		gap.Patient = !gap.Endangered && held[column] == copies-1 && count(lot, Away) > 0
		if gap.Missing > 0 {
			a.Gaps = append(a.Gaps, gap)
		}
	}
	slices.SortStableFunc(a.Gaps, func(x, y Gap) int { return cmp.Compare(x.Sources, y.Sources) })
	return a
}

func sources(lot []Copy) int { return count(lot, Held) + count(lot, Leaving) }

func count(lot []Copy, state State) (n int) {
	for _, c := range lot {
		if c.State == state {
			n++
		}
	}
	return n
}

func volunteers(columns [][]Copy, withFilling bool) [][]string {
	names, all := make([][]string, len(columns)), make([]string, 0, 4*len(columns))
	for column, lot := range columns {
		start := len(all)
		for _, c := range lot {
			if c.State == Held || withFilling && c.State == Filling {
				all = append(all, c.Volunteer)
			}
		}
		names[column] = all[start:]
	}
	return names
}

// Turn returns how many of a delivery's keepers come before self for a lot.
// Each lot has its own order, and a keeper that comes or goes leaves the order
// of the others as it was.
func Turn(id delivery.ID, lot int, keepers []roster.Relay, self network.Serial) (ahead int) {
	binary.BigEndian.PutUint64(id[:], binary.BigEndian.Uint64(id[16:])+uint64(lot+1)*0x9e3779b97f4a7c15)
	own := roster.Rank(id, self)
	for i := range keepers {
		if roster.Rank(id, keepers[i].Serial) > own {
			ahead++
		}
	}
	return ahead
}
